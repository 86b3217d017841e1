package dev.tessaline.server.cli;

import dev.tessaline.core.health.OperatorText;
import dev.tessaline.core.node.status.RebalanceEstimate;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.server.admin.AdminOperation;
import dev.tessaline.server.admin.StatusDocument;
import dev.tessaline.server.client.NodeClient;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "rebalance",
        description = "Move the data into complete replica groups, one rack at a time, and wait until it has moved.")
final class RebalanceCommand extends ClientCommand {
    @Option(
            names = "--dry-run",
            description = "Show what would move and the disk space that it needs, and change nothing.")
    private boolean dryRun;

    @Option(
            names = "--ignore-disk-space",
            description = "Proceed even if a node would receive more than its free disk space.")
    private boolean ignoreDiskSpace;

    @Mixin
    private final ProgressWaiter waiter = new ProgressWaiter();

    @Override
    void runCommand(NodeClient client) throws InterruptedException {
        AdminClient admin = new AdminClient(client);
        if (dryRun) {
            System.out.println(formatPlan(admin.fetchRebalancePlan()));
            return;
        }
        waiter.waitUntilDone(() -> advanceRebalance(admin));
        System.out.println("The cluster is balanced, and every rack has replica groups.");
    }

    /** Starts the next rack once nothing moves, and describes the remaining work. */
    private Optional<String> advanceRebalance(AdminClient admin) {
        // The status must be the newer of the two, or it could miss the moves of a rack that the plan no longer lists.
        List<RebalanceEstimate> plan = admin.fetchRebalancePlan();
        Optional<String> unfinishedMoves = describeUnsettledNodes(admin.fetchStatus());
        if (unfinishedMoves.isPresent() || plan.isEmpty()) {
            long rackCount =
                    plan.stream().map(RebalanceEstimate::rackName).distinct().count();
            return unfinishedMoves.map(moves -> "racks not started: %d; %s".formatted(rackCount, moves));
        }
        List<String> fullNames = listNodesWithoutSpace(plan);
        if (!ignoreDiskSpace && !fullNames.isEmpty()) {
            throw new CliException(
                    "%s could run out of disk space, as --dry-run shows; add nodes or space, or pass --ignore-disk-space"
                            .formatted(OperatorText.formatNames(fullNames)));
        }
        admin.executeOperation(AdminOperation.REBALANCE, plan.getFirst().rackName());
        return Optional.of("starting rack " + plan.getFirst().rackName());
    }

    private static Optional<String> describeUnsettledNodes(StatusDocument status) {
        return StatusFormatter.describeAwaitedNodes(
                        status, node -> !node.isUp() && !node.state().isStandby())
                .map(nodes -> nodes + "; a node that stays DOWN must be replaced or removed")
                .or(() -> StatusFormatter.describeAwaitedNodes(
                        status,
                        node -> node.moveCount() > 0
                                || (node.state() != NodeState.NORMAL
                                        && !node.state().isStandby())))
                .or(() -> StatusFormatter.describeUnreadyNodes(
                        status, node -> !node.state().isStandby()));
    }

    private static List<String> listNodesWithoutSpace(List<RebalanceEstimate> plan) {
        return plan.stream()
                .filter(RebalanceEstimate::exceedsFreeSpace)
                .map(RebalanceEstimate::name)
                .toList();
    }

    private static String formatPlan(List<RebalanceEstimate> plan) {
        if (plan.isEmpty()) {
            return "Dry run: every node has its final tokens. Nothing was changed.";
        }
        TextTable table = new TextTable("NAME", "RACK", "SENDS", "RECEIVES", "EXTRA DISK AT MOST", "FREE DISK");
        plan.forEach(share -> table.addRow(
                share.name(),
                share.rackName(),
                TextTable.formatPercentage(share.sentFraction()),
                TextTable.formatPercentage(share.receivedFraction()),
                OperatorText.formatBytes(share.receivedBytes()),
                share.freeDiskBytes() == null
                        ? "unknown"
                        : OperatorText.formatBytes(share.freeDiskBytes())
                                + (share.exceedsFreeSpace() ? " (TOO LITTLE)" : "")));
        return table
                + "\n\nDry run: shares are of all keys, and sizes are estimates. Racks would move one at a time. Nothing was changed.";
    }
}
