package dev.tessaline.server.cli;

import dev.tessaline.core.health.OperatorText;
import dev.tessaline.server.admin.AdminOperation;
import dev.tessaline.server.admin.Json;
import dev.tessaline.server.admin.RangeListDocument;
import dev.tessaline.server.admin.StatusDocument;
import dev.tessaline.server.client.ClientException;
import dev.tessaline.server.client.NodeClient;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "recover", description = "Bring back ranges that lost two racks, from whatever copies remain.")
final class RecoverCommand extends ClientCommand {
    @Option(
            names = "--accept-data-loss",
            description = "Confirm that acknowledged writes and deletes in these ranges may be lost.")
    private boolean dataLossAccepted;

    @Option(names = "--dry-run", description = "Show how much is unavailable, and change nothing.")
    private boolean dryRun;

    @Mixin
    private final ProgressWaiter waiter = new ProgressWaiter();

    @Override
    void runCommand(NodeClient client) throws InterruptedException {
        AdminClient admin = new AdminClient(client);
        RecoveryScope scope = createScope(admin);
        StatusDocument status = admin.fetchStatus();
        checkEveryNodeAnswers(status);
        if (status.unavailableRanges() == 0) {
            System.out.println("No range is unavailable, so there is nothing to recover.");
            return;
        }
        System.out.printf(
                "%d ranges with %s of all keys are unavailable.%n",
                status.unavailableRanges(), TextTable.formatPercentage(status.unavailableFraction()));
        if (dryRun) {
            return;
        }
        if (!dataLossAccepted) {
            throw new CliException(
                    "recovery may lose acknowledged writes in these ranges; add --accept-data-loss to proceed");
        }
        if (scope == null) {
            // This request names no ranges, so a repetition could accept a later loss.
            admin.executeOperation(AdminOperation.RECOVER);
        } else {
            scope.dropAvailableRanges();
            scope.requestRecovery();
        }
        RecoveryMonitor monitor =
                new RecoveryMonitor(scope == null ? () -> {} : scope::requestRecovery, status, waiter.getElapsedTime());
        waiter.waitUntilDone(() -> {
            if (scope != null) {
                scope.dropAvailableRanges();
            }
            return monitor.describeRemainingWork(admin.fetchStatus(), waiter.getElapsedTime());
        });
        System.out.println("Every range is available again.");
    }

    /** Returns null if the node runs an earlier release. */
    private static @Nullable RecoveryScope createScope(AdminClient admin) {
        try {
            return new RecoveryScope(
                    () -> Json.decodeDocument(
                                    admin.executeOperation(AdminOperation.PLAN_RECOVER), RangeListDocument.class)
                            .decodeRanges(),
                    ranges -> admin.executeOperation(
                            AdminOperation.RECOVER_RANGES,
                            RangeListDocument.of(ranges).ranges()));
        } catch (ClientException failure) {
            if (!String.valueOf(failure.getMessage()).contains("unknown subcommand")) {
                throw failure;
            }
            return null;
        }
    }

    /** A node that does not answer may hold the newest copy, so the operator must first decide that it is lost. */
    private static void checkEveryNodeAnswers(StatusDocument status) {
        if (!status.initialized()) {
            throw new CliException("%s has not joined a cluster yet".formatted(status.name()));
        }
        List<String> unreachableNames = RecoveryMonitor.listSilentNames(status);
        if (!unreachableNames.isEmpty()) {
            throw new CliException(
                    ("no answer from %s; restart each such node first. If its disk is lost, start it with an empty data directory and"
                                    + " the same --name, or `tessaline remove` it. --replace waits until the ranges are available")
                            .formatted(OperatorText.formatNames(unreachableNames)));
        }
    }
}
