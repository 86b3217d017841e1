package dev.tessaline.server.cli;

import dev.tessaline.core.health.OperatorText;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.node.status.InitProgress;
import dev.tessaline.server.admin.AdminOperation;
import dev.tessaline.server.admin.StatusDocument;
import dev.tessaline.server.client.NodeClient;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Create a cluster from running blank nodes, and wait until it serves.")
final class InitCommand extends ClientCommand {
    private static final long CONNECT_TIMEOUT_SECONDS = 10;

    @Option(
            names = "--expect",
            paramLabel = "NODE_COUNT",
            required = true,
            description = "Number of founding nodes; they must be in exactly three racks.")
    private int expectedCount;

    // A rebuild then has about 80 sources instead of 2. It is off because messages batch worse and most pairs of
    // failures
    // take a quorum; turn it on where the time of a removal matters more. See journal/replica-groups.md.
    @Option(
            names = "--independent-tokens",
            description =
                    "Give each node --tokens tokens of its own, 256 by default, instead of forming replica groups.")
    private boolean independentTokens;

    @Mixin
    private final ProgressWaiter waiter = new ProgressWaiter();

    @Override
    void runCommand(NodeClient client) throws InterruptedException {
        AdminClient admin = new AdminClient(client);
        // Scripts run init right after they launch the nodes, so the first connection may need several attempts.
        waiter.waitUntilDone(() ->
                admin.tryFetchStatus().isPresent() || waiter.getElapsedTime().toSeconds() >= CONNECT_TIMEOUT_SECONDS
                        ? Optional.empty()
                        : Optional.of("waiting for the node to accept connections"));
        AdminOperation operation = independentTokens ? AdminOperation.INIT_INDEPENDENT : AdminOperation.INIT;
        waiter.waitUntilDone(() -> describeProgress(admin.advanceInitialization(operation, expectedCount)));
        waiter.waitUntilDone(
                () -> StatusFormatter.describeUnreadyNodes(admin.fetchStatus(), StatusDocument.NodeRow::isUp));
        waiter.waitUntilDone(() -> describeWarmUp(admin.fetchStatus()));
        System.out.printf(
                "The cluster of %d nodes is ready.%n",
                admin.fetchStatus().nodes().stream()
                        .filter(node -> !node.state().isStandby())
                        .count());
    }

    private static Optional<String> describeWarmUp(StatusDocument status) {
        return status.problems().stream()
                .filter(problem -> problem.kind().equals(ProblemKind.WARMING_UP.name()))
                .findAny()
                .map(_ -> "the cluster serves; waiting for its nodes to warm up, which --max-warm-up-ms limits");
    }

    private Optional<String> describeProgress(InitProgress progress) {
        return switch (progress.phase()) {
            case DISCOVERING ->
                Optional.of("found %d of %d nodes; nodes find each other through --seeds"
                        .formatted(progress.foundCount(), expectedCount));
            case DISTRIBUTING -> Optional.of("waiting for " + OperatorText.formatNames(progress.awaitedNames()));
            case DONE -> Optional.empty();
            case ALREADY_INITIALIZED ->
                throw new CliException("the node already belongs to a cluster; to add a node, start it with --seeds");
        };
    }
}
