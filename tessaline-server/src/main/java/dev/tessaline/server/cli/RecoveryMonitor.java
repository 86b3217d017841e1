package dev.tessaline.server.cli;

import dev.tessaline.core.health.OperatorText;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.server.admin.StatusDocument;
import dev.tessaline.server.admin.StatusDocument.NodeRow;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows a recovery. Nodes forget the request when they restart, so it is repeated while ranges are unavailable and none recovers.
 * A request accepts every loss before it, so none follows a restart in which a node may have lost its copy.
 */
final class RecoveryMonitor {
    private static final Duration REPEAT_INTERVAL = Duration.ofSeconds(2);
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);
    private static final Set<String> EXPLAINING_KINDS =
            Set.of(ProblemKind.DISK_REFUSES_WRITES.name(), ProblemKind.RESTORE_UNFINISHED.name());

    private final Runnable requestSender;
    private final Map<String, NodeRow> lastAnswersByName = new HashMap<>();
    private final Set<String> staleNames = new TreeSet<>();
    private Duration lastRequestTime;
    private Duration lastWorkTime;

    /**
     * @param initialStatus a status that precedes the first request
     * @param requestTime when that request was sent, on the clock of {@link #describeRemainingWork}
     */
    RecoveryMonitor(Runnable requestSender, StatusDocument initialStatus, Duration requestTime) {
        initialStatus.nodes().forEach(node -> lastAnswersByName.put(node.name(), node));
        this.requestSender = requestSender;
        this.lastRequestTime = requestTime;
        this.lastWorkTime = requestTime;
    }

    /** Returns the members that did not answer. One of them may hold the newest copy. */
    static List<String> listSilentNames(StatusDocument status) {
        return status.nodes().stream()
                .filter(node -> node.tokenMapDigest() == null)
                .map(NodeRow::name)
                .toList();
    }

    /** Returns empty once every range is available and rebuilt, and fails if nothing works towards that. */
    Optional<String> describeRemainingWork(StatusDocument status, Duration time) {
        recordRestarts(status);
        Optional<String> unreadyNodes = StatusFormatter.describeUnreadyNodes(status, _ -> true);
        if (!status.initialized() || status.unavailableRanges() == 0) {
            lastWorkTime = time;
            return unreadyNodes;
        }
        boolean requestNeeded = listSilentNames(status).isEmpty()
                && status.moves().stream().noneMatch(move -> move.kind().equals(MoveKind.RECOVERY.name()));
        if (!requestNeeded || status.moves().stream().anyMatch(move -> !move.blocked())) {
            lastWorkTime = time;
        } else if (time.minus(lastWorkTime).compareTo(IDLE_TIMEOUT) >= 0) {
            throw new CliException("%d ranges stay unavailable, and no node has a range to recover; %s"
                    .formatted(status.unavailableRanges(), describeCauses(status)));
        }
        if (requestNeeded && staleNames.isEmpty() && time.minus(lastRequestTime).compareTo(REPEAT_INTERVAL) >= 0) {
            lastRequestTime = time;
            requestSender.run();
        }
        return unreadyNodes.or(
                () -> Optional.of("%d ranges are still unavailable".formatted(status.unavailableRanges())));
    }

    private void recordRestarts(StatusDocument status) {
        for (NodeRow node : status.nodes()) {
            NodeRow previous = node.tokenMapDigest() == null ? null : lastAnswersByName.replace(node.name(), node);
            if (previous != null && !hasKeptDirectory(previous, node)) {
                staleNames.add(node.name());
            }
        }
    }

    /** Nothing is known of a process between the two answers, or of one of an earlier release. Gossip can report a generation late. */
    private static boolean hasKeptDirectory(NodeRow previous, NodeRow current) {
        long restartCount = current.generation() - previous.generation();
        return Boolean.FALSE.equals(current.startedStale())
                ? restartCount <= 1
                : restartCount == 0 && Objects.equals(previous.startedStale(), current.startedStale());
    }

    private String describeCauses(StatusDocument status) {
        if (!staleNames.isEmpty()) {
            return ("%s restarted after this command began, and may have lost records; check that each has its volume, and run"
                            + " `recover` again, which accepts that loss")
                    .formatted(OperatorText.formatNames(List.copyOf(staleNames)));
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
