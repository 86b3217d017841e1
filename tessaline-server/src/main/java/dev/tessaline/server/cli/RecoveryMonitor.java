package dev.tessaline.server.cli;

import dev.tessaline.core.health.OperatorText;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.node.status.RecoveryPlan;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.server.admin.StatusDocument;
import dev.tessaline.server.admin.StatusDocument.NodeRow;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows a recovery. Nodes drop the request when they or their sources restart, so it is repeated while ranges are unavailable and none recovers.
 * A request accepts every loss before it, so none follows a restart without a proof.
 */
final class RecoveryMonitor {
    private static final Duration REPEAT_INTERVAL = Duration.ofSeconds(2);
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);
    private static final Set<String> EXPLAINING_KINDS =
            Set.of(ProblemKind.DISK_REFUSES_WRITES.name(), ProblemKind.RESTORE_UNFINISHED.name());

    private final RecoveryScope scope;
    private Duration lastRequestTime;
    private Duration lastWorkTime;

    /** @param requestTime when the first request was sent, on the clock of {@link #describeRemainingWork} */
    RecoveryMonitor(RecoveryScope scope, Duration requestTime) {
        this.scope = scope;
        this.lastRequestTime = requestTime;
        this.lastWorkTime = requestTime;
    }

    /** Returns the members of {@code status} that did not answer for it or for {@code plan}. One of them may hold the newest copy. */
    static List<String> listSilentNames(StatusDocument status, RecoveryPlan plan) {
        Set<String> answeringNames = Set.copyOf(RecoveryScope.listNames(plan, _ -> true));
        return status.nodes().stream()
                .filter(node -> node.tokenMapDigest() == null || !answeringNames.contains(node.name()))
                .map(NodeRow::name)
                .toList();
    }

    /**
     * Returns empty once every range is available and rebuilt, and fails if nothing works towards that.
     *
     * @param plan one that is later than {@code status}, so that it shows every restart before the end of the recovery
     */
    Optional<String> describeRemainingWork(StatusDocument status, RecoveryPlan plan, Duration time) {
        scope.applyPlan(plan);
        List<String> silentNames = listSilentNames(status, plan);
        Optional<String> unreadyNodes = StatusFormatter.describeUnreadyNodes(status, _ -> true);
        if (!status.initialized() || status.unavailableRanges() == 0) {
            lastWorkTime = time;
            return unreadyNodes.or(() -> silentNames.isEmpty()
                    ? Optional.empty()
                    : Optional.of("no answer from " + OperatorText.formatNames(silentNames)));
        }
        boolean requestNeeded = silentNames.isEmpty()
                && status.moves().stream().noneMatch(move -> move.kind().equals(MoveKind.RECOVERY.name()));
        if (!requestNeeded || status.moves().stream().anyMatch(move -> !move.blocked())) {
            lastWorkTime = time;
        } else if (time.minus(lastWorkTime).compareTo(IDLE_TIMEOUT) >= 0) {
            throw new CliException("%d ranges stay unavailable, and no node has a range to recover; %s"
                    .formatted(status.unavailableRanges(), describeCauses(status)));
        }
        if (requestNeeded
                && !scope.hasUnprovedRestart()
                && time.minus(lastRequestTime).compareTo(REPEAT_INTERVAL) >= 0) {
            lastRequestTime = time;
            scope.requestRecovery();
        }
        return unreadyNodes.or(
                () -> Optional.of("%d ranges are still unavailable".formatted(status.unavailableRanges())));
    }

    private String describeCauses(StatusDocument status) {
        if (scope.hasUnprovedRestart()) {
            return scope.describeRestarts();
        }
        return Stream.concat(
                        status.problems().stream()
                                .filter(problem -> EXPLAINING_KINDS.contains(problem.kind()))
                                .map(problem -> problem.advice() == null
                                        ? problem.cause()
                                        : problem.cause() + ": " + problem.advice()),
                        Stream.of(
                                "see `tessaline status`",
                                "ranges that failed after this command began need their nodes or disks back, or another `recover`"))
                .collect(Collectors.joining("; "));
    }
}
