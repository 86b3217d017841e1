package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.TIMEOUT;
import static dev.tessaline.bench.operations.ProgramResult.formatHostFlag;
import static dev.tessaline.bench.operations.ProgramResult.runTessaline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Spares replace all founders under load, with no command. */
@Tag("slow")
class HealingIT {
    private static final int KEY_COUNT = 4000;

    private final List<String> expectedLines = IntStream.range(0, KEY_COUNT)
            .mapToObj("{\"key\":\"vehicle:%d\",\"value\":\"%<01000d\"}"::formatted)
            .toList();

    @Test
    void sparesReplaceEveryFounderAndOneThatReturnsBecomesASpare(@TempDir Path directory) throws Exception {
        ClusterSettings settings = ClusterSettings.createSmall(directory).withStartArguments("--heal-delay-ms=2000");
        try (LocalCluster cluster = LocalCluster.start(settings, 3)) {
            List<NodeProcess> founders = List.copyOf(cluster.getNodes());
            runTessaline(
                            "import",
                            Files.write(directory.resolve("keys.jsonl"), expectedLines),
                            formatHostFlag(founders.getFirst()))
                    .assertSuccess();
            List<NodeProcess> spares = new ArrayList<>();
            for (String rack : LocalCluster.RACKS) {
                spares.add(cluster.addSpare(rack));
                spares.getLast().start();
            }
            cluster.waitUntilSettled(TIMEOUT);
            NodeProcess contact = spares.getLast();

            try (StockClient client = new JedisClient(contact.getAddress(), StockClient.Mode.PLAIN)) {
                ClientSession session = new ClientSession("healing", StockClient.Mode.PLAIN, client);
                assertThat(ClientSession.collectErrorsDuring(List.of(session), () -> {
                            for (int index = 0; index < founders.size(); index++) {
                                founders.get(index).kill();
                                waitUntilState(contact, spares.get(index), "NORMAL");
                                waitUntilState(contact, founders.get(index), "OUT");
                            }
                            founders.getFirst().start();
                            waitUntilState(contact, founders.getFirst(), "SPARE");
                        }))
                        .isEmpty();
                session.checkAcknowledgedKeys();
            }

            assertThat(runTessaline("export", formatHostFlag(contact))
                            .assertSuccess()
                            .lines()
                            .collect(Collectors.toSet()))
                    .containsAll(expectedLines);
        }
    }

    @Test
    void replacedNodeIsRemovedAndExitsWhenItReturns(@TempDir Path directory) throws Exception {
        ClusterSettings settings = ClusterSettings.createSmall(directory)
                .withStartArguments("--heal-delay-ms=1000", "--heal-remove-delay-ms=1000");
        try (LocalCluster cluster = LocalCluster.start(settings, 3)) {
            NodeProcess node = cluster.getNode(0);
            NodeProcess spare = cluster.addSpare(node.getRack());
            spare.start();
            cluster.waitUntilSettled(TIMEOUT);

            node.kill();
            Polling.waitUntil(
                    node + " is removed",
                    TIMEOUT,
                    () -> NodeHttp.fetchStatus(spare.getAddress())
                            .filter(status -> status.findNode(node.getName()).isEmpty())
                            .isPresent());
            waitUntilState(spare, spare, "NORMAL");
            node.start();

            node.awaitExit(TIMEOUT);
            assertThat(node.getLogFile()).content().contains("was removed from the cluster");
        }
    }

    private static void waitUntilState(NodeProcess observer, NodeProcess node, String state)
            throws IOException, InterruptedException {
        Polling.waitUntil(
                node + " is " + state,
                TIMEOUT,
                () -> NodeHttp.fetchStatus(observer.getAddress())
                        .flatMap(status -> status.findNode(node.getName()))
                        .filter(member -> member.state().equals(state))
                        .isPresent());
    }
}
