package dev.tessaline.server.cli;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.server.admin.Json;
import dev.tessaline.server.admin.StatusDocument.NodeRow;
import dev.tessaline.server.client.NodeClient;
import dev.tessaline.server.config.NodeOptions;
import dev.tessaline.server.resp.TopKeysCommand;
import dev.tessaline.server.resp.diagnostics.KeyRates;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "top", description = "Measure which keys of the cluster are read and written most.")
final class TopCommand extends ClientCommand {
    /** The time that a node gets beyond the measurement, to connect and to reply. */
    private static final int TIMEOUT_MARGIN_SECONDS = 6;

    @Option(
            names = "--seconds",
            paramLabel = "SECONDS",
            description = "How long to measure. Default: ${DEFAULT-VALUE}.")
    private int durationSeconds = 2;

    @Option(names = "--count", paramLabel = "COUNT", description = "Number of keys to show. Default: ${DEFAULT-VALUE}.")
    private int keyCount = 20;

    @Option(names = "--json", description = "Print JSON.")
    private boolean jsonOutput;

    @Override
    void runCommand(NodeClient client) throws InterruptedException {
        NodeOptions.checkRange("--seconds", durationSeconds, 1, TopKeysCommand.MAX_DURATION.toSeconds());
        NodeOptions.checkRange("--count", keyCount, 1, TopKeysCommand.MAX_KEY_COUNT);
        List<NodeRow> nodes = new AdminClient(client)
                .fetchStatus().nodes().stream()
                        .filter(node -> !node.state().isDeparted())
                        .toList();
        if (nodes.isEmpty()) {
            throw new CliException("the node at --host belongs to no cluster yet");
        }
        TopDocument document = measureCluster(nodes);
        document.missingNodes()
                .forEach(node ->
                        System.err.printf("warning: requests to %s are not counted: %s%n", node.name(), node.cause()));
        if (document.measuredNodeCount() == 0) {
            throw new CliException("no node returned a measurement");
        }
        System.out.println(jsonOutput ? Json.encodeDocument(document) : document.formatText());
    }

    private TopDocument measureCluster(List<NodeRow> nodes) throws InterruptedException {
        int timeoutSeconds = durationSeconds + TIMEOUT_MARGIN_SECONDS;
        List<Future<KeyRates>> results;
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            results = executor.invokeAll(
                    nodes.stream()
                            .<Callable<KeyRates>>map(node -> () -> measureNode(node))
                            .toList(),
                    timeoutSeconds,
                    TimeUnit.SECONDS);
        }
        List<KeyRates> rates = new ArrayList<>();
        List<TopDocument.MissingNode> missingNodes = new ArrayList<>();
        for (int index = 0; index < nodes.size(); index++) {
            Future<KeyRates> result = results.get(index);
            if (result.state() == Future.State.SUCCESS) {
                rates.add(result.resultNow());
            } else {
                String cause = result.isCancelled()
                        ? "no reply within %d s".formatted(timeoutSeconds)
                        : String.valueOf(result.exceptionNow().getMessage());
                missingNodes.add(new TopDocument.MissingNode(nodes.get(index).name(), cause));
            }
        }
        return TopDocument.of(durationSeconds, rates, missingNodes, keyCount);
    }

    private KeyRates measureNode(NodeRow node) {
        if (!node.isUp()) {
            throw new CliException("the node is DOWN");
        }
        try (NodeClient client = createClient(NodeAddress.parse(node.address()))) {
            Object reply = client.executeCommand(TopKeysCommand.NAME, TimeUnit.SECONDS.toMillis(durationSeconds));
            return KeyRates.parseReply((List<?>) Objects.requireNonNull(reply));
        }
    }
}
