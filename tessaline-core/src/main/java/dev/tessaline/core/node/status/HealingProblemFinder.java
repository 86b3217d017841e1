package dev.tessaline.core.node.status;

import static dev.tessaline.core.health.OperatorText.formatNames;

import dev.tessaline.core.healing.HealingStatus;
import dev.tessaline.core.healing.HealingWait;
import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.ring.NodeState;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reports what keeps healing from working, and the standby members that are DOWN. */
final class HealingProblemFinder {
    private HealingProblemFinder() {}

    static Stream<Problem> findProblems(ClusterStatus status) {
        HealingStatus healing = Objects.requireNonNull(status.healing());
        List<Problem> problems = new ArrayList<>(findBlockedOutages(healing));
        for (String name : findDownNames(status, NodeState.SPARE)) {
            problems.add(new Problem(
                    ProblemKind.SPARE_DOWN,
                    name,
                    "the spare %s is DOWN".formatted(name),
                    "restart it, or run `tessaline remove %s`".formatted(name)));
        }
        List<String> excludedNames = findDownNames(status, NodeState.OUT);
        if (!excludedNames.isEmpty()) {
            problems.add(new Problem(
                    ProblemKind.NODE_EXCLUDED,
                    null,
                    "healing has excluded " + formatNames(excludedNames),
                    status.underReplicatedRanges().isEmpty()
                            ? "restart such a node to make it a spare; otherwise healing removes it after --heal-remove-delay-ms, or `tessaline remove NAME` does at once"
                            : "keep the disk of such a node until every range has three replicas again"));
        }
        if (healing.paused()) {
            problems.add(new Problem(
                    ProblemKind.HEALING_PAUSED,
                    null,
                    "healing is paused",
                    "run `tessaline healing resume` when the maintenance has ended"));
        }
        return problems.stream();
    }

    /** The members that wait for the same reason, as a whole rack may, share a problem. */
    private static List<Problem> findBlockedOutages(HealingStatus healing) {
        Map<HealingWait, List<String>> namesByReason = new EnumMap<>(HealingWait.class);
        for (HealingStatus.Outage outage : healing.outages()) {
            if (healing.dailyLimit() > 0 && isOverdue(outage) && findAdvice(outage.reason()) != null) {
                namesByReason
                        .computeIfAbsent(outage.reason(), _ -> new ArrayList<>())
                        .add(outage.member().name());
            }
        }
        List<Problem> problems = new ArrayList<>();
        namesByReason.forEach((reason, names) -> {
            names.sort(null);
            problems.add(new Problem(
                    ProblemKind.HEALING_BLOCKED,
                    names.getFirst(),
                    "healing does not replace %s, because %s".formatted(formatNames(names), reason.describe()),
                    findAdvice(reason)));
        });
        return problems;
    }

    /** While healing is suspended, the remaining delay is the whole one. */
    private static boolean isOverdue(HealingStatus.Outage outage) {
        boolean suspended = outage.reason() == HealingWait.PAUSED || outage.reason() == HealingWait.MANY_NODES_DOWN;
        return suspended
                ? outage.downDuration().compareTo(outage.remainingDelay()) >= 0
                : outage.remainingDelay().isZero();
    }

    /** Returns null for a wait that ends by itself. The node that asks for consent reports a lasting refusal. */
    private static @Nullable String findAdvice(HealingWait reason) {
        return switch (reason) {
            case PAUSED -> "run `tessaline healing resume`";
            case MANY_NODES_DOWN -> "restart those nodes, or replace them with `--replace`";
            case DAILY_LIMIT -> "find out why so many nodes fail; replace it with `--replace`";
            case NO_SUCCESSOR -> "start a node with `--spare` in its rack";
            case FEATURE_LEVEL -> "restart it, or replace it with `--replace`";
            default -> null;
        };
    }

    private static List<String> findDownNames(ClusterStatus status, NodeState state) {
        return status.nodes().stream()
                .filter(node -> !node.up() && node.member().state() == state)
                .map(node -> node.member().name())
                .toList();
    }
}
