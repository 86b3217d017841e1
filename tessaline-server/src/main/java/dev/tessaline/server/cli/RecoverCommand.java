package dev.tessaline.server.cli;

import dev.tessaline.core.health.OperatorText;
import dev.tessaline.core.node.status.RecoveryPlan;
import dev.tessaline.core.node.status.RecoveryPlan.MemberCopies;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.server.admin.AdminOperation;
import dev.tessaline.server.admin.EncodedDocument;
import dev.tessaline.server.admin.Json;
import dev.tessaline.server.admin.StatusDocument;
import dev.tessaline.server.client.ClientException;
import dev.tessaline.server.client.NodeClient;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "recover", description = "Bring back ranges that lost two racks, from whatever copies remain.")
final class RecoverCommand extends ClientCommand {
    @Option(
            names = "--accept-data-loss",
            description = "Confirm that acknowledged writes and deletes in these ranges may be lost.")
    private boolean dataLossAccepted;

    @Option(
            names = "--accept-unidentified-copies",
            description = "Confirm that the copies whose volumes name no cluster are of this cluster.")
    private boolean unidentifiedCopiesAccepted;

    @Option(names = "--dry-run", description = "Show how much is unavailable, and change nothing.")
    private boolean dryRun;

    @Mixin
    private final ProgressWaiter waiter = new ProgressWaiter();

    @Override
    void runCommand(NodeClient client) throws InterruptedException {
        AdminClient admin = new AdminClient(client);
        StatusDocument status = admin.fetchStatus();
        if (!status.initialized()) {
            throw new CliException("%s has not joined a cluster yet".formatted(status.name()));
        }
        RecoveryPlan plan = fetchPlan(admin);
        checkEveryNodeAnswers(status, plan);
        RangeSet ranges = plan.unavailableRanges();
        if (ranges.isEmpty()) {
            System.out.println("No range is unavailable, so there is nothing to recover.");
            return;
        }
        System.out.printf(
                "%d ranges with %s of all keys are unavailable.%n",
                ranges.getRanges().size(), TextTable.formatPercentage(ranges.getRingFraction()));
        if (dryRun) {
            describeUnidentifiedCopies(plan).ifPresent(System.out::println);
            return;
        }
        if (!dataLossAccepted) {
            throw new CliException(
                    "recovery may lose acknowledged writes in these ranges; add --accept-data-loss to proceed");
        }
        checkCopiesAreIdentified(plan);
        RecoveryScope scope = new RecoveryScope(request -> admin.executeOperation(
                AdminOperation.START_RECOVERY, EncodedDocument.of(request).base64()));
        scope.applyPlan(plan);
        scope.requestRecovery();
        RecoveryMonitor monitor = new RecoveryMonitor(scope, waiter.getElapsedTime());
        waiter.waitUntilDone(() -> {
            StatusDocument latestStatus = admin.fetchStatus();
            RecoveryPlan latestPlan = fetchPlan(admin);
            checkCopiesAreIdentified(latestPlan);
            return monitor.describeRemainingWork(latestStatus, latestPlan, waiter.getElapsedTime());
        });
        System.out.println("Every range is available again.");
    }

    private static RecoveryPlan fetchPlan(AdminClient admin) {
        try {
            return Json.decodeDocument(admin.executeOperation(AdminOperation.PLAN_RECOVERY), EncodedDocument.class)
                    .decodeValue(RecoveryPlan::decode);
        } catch (ClientException failure) {
            if (String.valueOf(failure.getMessage()).contains("unknown subcommand")) {
                throw new CliException("that node runs an earlier release; pass an upgraded node as --host");
            }
            throw failure;
        }
    }

    /** A node that does not answer may hold the newest copy, so the operator must first decide that it is lost. */
    private static void checkEveryNodeAnswers(StatusDocument status, RecoveryPlan plan) {
        List<String> unreachableNames = RecoveryMonitor.listSilentNames(status, plan);
        if (!unreachableNames.isEmpty()) {
            throw new CliException(
                    ("no answer from %s; restart each such node first. If its disk is lost, start it with an empty data directory and"
                                    + " the same --name, or `tessaline remove` it. --replace waits until the ranges are available")
                            .formatted(OperatorText.formatNames(unreachableNames)));
        }
    }

    private void checkCopiesAreIdentified(RecoveryPlan plan) {
        Optional<String> problem = describeUnidentifiedCopies(plan);
        if (problem.isPresent()) {
            throw new CliException(problem.get());
        }
    }

    private Optional<String> describeUnidentifiedCopies(RecoveryPlan plan) {
        List<String> names = RecoveryScope.listNames(plan, MemberCopies::isUnidentified);
        return unidentifiedCopiesAccepted || names.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        ("the records of %s name no cluster, because they predate feature level 5; if they are of this cluster, add"
                                        + " --accept-unidentified-copies, and otherwise restart those nodes with an empty records/")
                                .formatted(OperatorText.formatNames(names)));
    }
}
