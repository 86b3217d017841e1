package dev.tessaline.core.node.status;

import dev.tessaline.core.health.OperatorText;
import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.ownership.status.MoveStatus;
import dev.tessaline.core.ownership.status.WaitCause;
import dev.tessaline.core.ring.NodeId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reports the oldest blocked move of each node. The nodes that wait for the same thing, as a whole rack may, share a problem. */
final class BlockedMoveFinder {
    private record Wait(
            @Nullable String peerName,
            String cause,
            @Nullable String advice) {}

    private BlockedMoveFinder() {}

    static Stream<Problem> findBlockedMoves(ClusterStatus status) {
        Map<NodeId, String> namesById = status.getNamesById();
        Map<Wait, List<String>> namesByWait = new LinkedHashMap<>();
        for (ClusterStatus.MemberStatus node : status.nodes()) {
            node.getMoves().stream()
                    .filter(MoveStatus::blocked)
                    .min(MoveStatus.MOST_URGENT_FIRST)
                    .map(move -> new Wait(namesById.get(move.peer()), move.getCauseWithoutAdvice(), move.getAdvice()))
                    .ifPresent(wait -> namesByWait
                            .computeIfAbsent(wait, _ -> new ArrayList<>())
                            .add(node.member().name()));
        }
        List<String> awaitedNames = status.findAwaitedNames(status.unavailableRanges());
        return namesByWait.entrySet().stream()
                .map(entry -> createProblem(entry.getKey(), entry.getValue(), awaitedNames));
    }

    /** The usual advice may be to remove the peer, which would discard a copy that unavailable keys wait for. */
    private static Problem createProblem(Wait wait, List<String> names, List<String> awaitedNames) {
        return new Problem(
                ProblemKind.MOVE_BLOCKED,
                names.getFirst(),
                "moves of %s are blocked%s: %s"
                        .formatted(
                                OperatorText.formatNames(names),
                                wait.peerName == null ? "" : " by " + wait.peerName,
                                wait.cause),
                wait.peerName != null
                                && awaitedNames.contains(wait.peerName)
                                && WaitCause.OWNER.formatDescription("").startsWith(wait.cause)
                        ? "restart it, and keep its disk"
                        : wait.advice);
    }
}
