package dev.tessaline.core.node.status;

import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.node.status.ClusterStatus.MemberReport;
import dev.tessaline.core.node.status.ClusterStatus.MemberStatus;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Derives the one list of problems that every operator interface shows. A pure function of a {@link ClusterStatus}. */
public final class ProblemFinder {
    private static final List<Function<ClusterStatus, Stream<Problem>>> RULES =
            List.of(status -> status.nodes().stream().flatMap(ProblemFinder::findMemberProblems));

    private ProblemFinder() {}

    /** Returns the most urgent problem first. */
    public static List<Problem> findProblems(ClusterStatus status) {
        return RULES.stream()
                .flatMap(rule -> rule.apply(status))
                .sorted(Problem.MOST_URGENT_FIRST)
                .toList();
    }

    private static Stream<Problem> findMemberProblems(MemberStatus node) {
        String name = node.member().name();
        MemberReport report = node.report();
        if (report != null) {
            return report.health().problems().stream();
        }
        return Stream.of(
                node.up()
                        ? new Problem(
                                ProblemKind.NODE_UNREACHABLE,
                                name,
                                name + " is UP but did not answer the status poll",
                                "if this persists, check its host and its network")
                        : new Problem(
                                ProblemKind.NODE_DOWN,
                                name,
                                name + " is DOWN",
                                "restart it, or if it is lost, replace it or run `tessaline remove %s`"
                                        .formatted(name)));
    }
}
