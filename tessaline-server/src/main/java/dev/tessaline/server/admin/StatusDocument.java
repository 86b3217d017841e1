package dev.tessaline.server.admin;

import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.Severity;
import dev.tessaline.core.node.status.ClusterStatus;
import dev.tessaline.core.node.status.ClusterStatus.MemberReport;
import dev.tessaline.core.node.status.ClusterStatus.MemberStatus;
import dev.tessaline.core.node.status.ProblemFinder;
import dev.tessaline.core.ownership.status.MoveStatus;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The JSON of {@code GET /status} and {@code status --json}. Outside scripts depend on the field names.
 *
 * @param name the node that reports
 * @param moves the most urgent moves: blocked ones first, then the oldest
 * @param blankNodes the nodes that a node without a cluster has found, itself included; empty once it knows its cluster
 */
public record StatusDocument(
        String name,
        @Nullable String clusterName,
        @Nullable String clusterId,
        boolean initialized,
        @Nullable String joinWaitCause,
        String tokenMapDigest,
        String pendingRangesDigest,
        int unavailableRanges,
        double unavailableFraction,
        int underReplicatedRanges,
        double underReplicatedFraction,
        List<ProblemRow> problems,
        List<NodeRow> nodes,
        List<MoveRow> moves,
        List<BlankNodeRow> blankNodes) {
    private static final int MAX_MOVE_ROW_COUNT = 100;

    /** A node of release 0.3.0 sends no {@code problems}. */
    public StatusDocument {
        problems = Objects.requireNonNullElse(problems, List.of());
    }

    /** The failure detector's verdict. */
    public enum Liveness {
        UP,
        DOWN;

        static Liveness of(boolean up) {
            return up ? UP : DOWN;
        }
    }

    /**
     * One member.
     *
     * @param ownership the fraction of all keys that it should hold
     * @param tokenMapDigest its own digest, or null if it did not answer
     */
    public record NodeRow(
            String name,
            String rack,
            String address,
            NodeState state,
            Liveness liveness,
            long generation,
            double ownership,
            boolean ready,
            boolean diskRefusesWrites,
            int moveCount,
            @Nullable String tokenMapDigest) {
        public boolean isUp() {
            return liveness == Liveness.UP;
        }
    }

    /** Unfinished work of {@code node} on one range; {@code peer} is the node that it waits for, if any. */
    public record MoveRow(
            String node,
            String kind,
            String range,
            @Nullable String peer,
            long ageSeconds,
            boolean blocked,
            String cause) {}

    /** A {@link Problem}. */
    public record ProblemRow(
            String kind,
            Severity severity,
            @Nullable String node,
            String cause,
            @Nullable String advice) {
        static ProblemRow of(Problem problem) {
            return new ProblemRow(
                    problem.kind().name(), problem.getSeverity(), problem.node(), problem.cause(), problem.advice());
        }
    }

    /** A running node that belongs to no cluster. */
    public record BlankNodeRow(String name, String rack, String address) {}

    static StatusDocument of(ClusterStatus status) {
        return new StatusDocument(
                status.localName(),
                status.clusterName().isSet() ? status.clusterName().text() : null,
                status.cluster() == null ? null : formatDigest(status.cluster().clusterId()),
                status.cluster() != null,
                status.joinWaitCause(),
                formatDigest(status.tokenMapDigest()),
                formatDigest(status.pendingRangesDigest()),
                status.unavailableRanges().getRanges().size(),
                status.unavailableRanges().getRingFraction(),
                status.underReplicatedRanges().getRanges().size(),
                status.underReplicatedRanges().getRingFraction(),
                ProblemFinder.findProblems(status).stream().map(ProblemRow::of).toList(),
                status.nodes().stream().map(StatusDocument::createNodeRow).toList(),
                createMoveRows(status.nodes()),
                status.candidates().stream()
                        .map(node -> new BlankNodeRow(
                                node.name(), node.rackName(), node.address().toString()))
                        .toList());
    }

    public Optional<NodeRow> findNode(String nodeName) {
        return nodes.stream().filter(node -> node.name().equals(nodeName)).findFirst();
    }

    public int countMoves() {
        return nodes.stream().mapToInt(NodeRow::moveCount).sum();
    }

    private static NodeRow createNodeRow(MemberStatus status) {
        Member member = status.member();
        MemberReport report = status.report();
        return new NodeRow(
                member.name(),
                status.rackName(),
                member.address().toString(),
                member.state(),
                Liveness.of(status.up()),
                member.generation(),
                status.ownership(),
                report != null && report.ready(),
                report != null && !report.diskWritable(),
                getMoves(status).size(),
                report == null ? null : formatDigest(report.tokenMapDigest()));
    }

    private static List<MoveRow> createMoveRows(List<MemberStatus> nodes) {
        Map<NodeId, String> namesById =
                nodes.stream().map(MemberStatus::member).collect(Collectors.toMap(Member::id, Member::name));
        Comparator<MoveStatus> priority =
                Comparator.comparing(MoveStatus::blocked).thenComparingLong(MoveStatus::ageMillis);
        return nodes.stream()
                .flatMap(node -> getMoves(node).stream()
                        .map(move -> Map.entry(node.member().name(), move)))
                .sorted(Map.Entry.comparingByValue(priority.reversed()))
                .limit(MAX_MOVE_ROW_COUNT)
                .map(entry -> createMoveRow(entry.getKey(), entry.getValue(), namesById))
                .toList();
    }

    private static MoveRow createMoveRow(String nodeName, MoveStatus move, Map<NodeId, String> namesById) {
        return new MoveRow(
                nodeName,
                move.kind().name(),
                move.range().toString(),
                namesById.get(move.peer()),
                TimeUnit.MILLISECONDS.toSeconds(move.ageMillis()),
                move.blocked(),
                move.cause());
    }

    private static List<MoveStatus> getMoves(MemberStatus status) {
        return status.report() == null ? List.of() : status.report().moves();
    }

    private static String formatDigest(long digest) {
        return HexFormat.of().toHexDigits(digest);
    }
}
