package dev.tessaline.server.admin;

import dev.tessaline.core.health.HealthReport;
import dev.tessaline.core.health.Measure;
import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.Severity;
import dev.tessaline.core.node.status.Availability;
import dev.tessaline.core.node.status.ClusterStatus;
import dev.tessaline.core.node.status.ClusterStatus.MemberReport;
import dev.tessaline.core.node.status.ClusterStatus.MemberStatus;
import dev.tessaline.core.node.status.HealingSummary;
import dev.tessaline.core.node.status.Load;
import dev.tessaline.core.node.status.MoveProgress;
import dev.tessaline.core.node.status.ProblemFinder;
import dev.tessaline.core.ownership.status.MoveStatus;
import dev.tessaline.core.proxy.ProxyReport;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenSets;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The JSON of {@code GET /status} and {@code status --json}. Outside scripts depend on the field names.
 *
 * @param name the node that reports
 * @param healing null before the node is a member, and from a release before 0.7.0
 * @param moves the most urgent moves: blocked ones first, then the oldest
 * @param blankNodes the nodes that a node without a cluster has found, itself included; empty once it knows its cluster
 * @param proxies null in the status of a release before 0.7.0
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
        int featureLevel,
        @Nullable Load load,
        @Nullable HealingSummary healing,
        List<ProblemRow> problems,
        List<NodeRow> nodes,
        List<MoveRow> moves,
        List<BlankNodeRow> blankNodes,
        @Nullable List<ProxyRow> proxies) {
    private static final int MAX_MOVE_ROW_COUNT = 100;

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
     * @param startedStale whether its process started on a blank, corrupt or outdated data directory; null if it did not say
     * @param ownership the fraction of all keys that it should hold
     * @param groups the indexes of its token sets; null with independent tokens
     * @param notVoting whether some range lacks a working replica because of it
     * @param mustStayUp whether it serves a range that has no replica to spare
     * @param tokenMapDigest its own digest, or null if it did not answer
     */
    public record NodeRow(
            String name,
            String rack,
            String address,
            NodeState state,
            Liveness liveness,
            long generation,
            @Nullable Boolean startedStale,
            double ownership,
            @Nullable List<Integer> groups,
            boolean ready,
            boolean notVoting,
            boolean mustStayUp,
            boolean diskRefusesWrites,
            int moveCount,
            @Nullable String tokenMapDigest,
            @Nullable String release,
            @Nullable Load load,
            @Nullable HostRow host,
            @Nullable MoveProgress progress) {
        public boolean isUp() {
            return liveness == Liveness.UP;
        }
    }

    /** What a node measures of its machine. A field is null if the node has no recent measurement. */
    public record HostRow(
            long diskFreeBytes,
            long diskSizeBytes,
            @Nullable Double syncMillis,
            double pausedFraction,
            @Nullable Double roundTripMillis,
            long clockOffsetMillis) {
        static @Nullable HostRow of(HealthReport health) {
            if (health.findMeasure(Measure.DISK_SIZE_BYTES) == null) {
                return null;
            }
            return new HostRow(
                    health.getMeasureOrZero(Measure.DISK_FREE_BYTES),
                    health.getMeasureOrZero(Measure.DISK_SIZE_BYTES),
                    convertToMillis(health.findMeasure(Measure.SYNC_MICROS)),
                    health.getMeasureOrZero(Measure.PAUSED_PERMILLE) / 1e3,
                    convertToMillis(health.findMeasure(Measure.ROUND_TRIP_MICROS)),
                    health.getMeasureOrZero(Measure.CLOCK_OFFSET_MILLIS));
        }

        private static @Nullable Double convertToMillis(@Nullable Long micros) {
            return micros == null ? null : micros / 1e3;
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

    /** A proxy that has followed a member in the last seconds. */
    public record ProxyRow(String name, @Nullable String rack, String release, Load load) {
        static ProxyRow of(ProxyReport proxy) {
            return new ProxyRow(
                    proxy.name(),
                    proxy.rackName().isEmpty() ? null : proxy.rackName(),
                    proxy.health().release(),
                    Load.ofProxy(proxy));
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
                status.featureLevel().getNumber(),
                Load.ofCluster(status),
                status.healing() == null || status.cluster() == null
                        ? null
                        : HealingSummary.of(status.healing(), status.cluster().rackNames()),
                ProblemFinder.findProblems(status).stream().map(ProblemRow::of).toList(),
                createNodeRows(status),
                createMoveRows(status),
                status.candidates().stream()
                        .map(node -> new BlankNodeRow(
                                node.name(), node.rackName(), node.address().toString()))
                        .toList(),
                status.proxies().stream().map(ProxyRow::of).toList());
    }

    public Optional<NodeRow> findNode(String nodeName) {
        return nodes.stream().filter(node -> node.name().equals(nodeName)).findFirst();
    }

    private static List<NodeRow> createNodeRows(ClusterStatus status) {
        Set<NodeId> requiredIds = status.availability().findRequiredNodes();
        Set<NodeId> blockedIds = status.nodes().stream()
                .flatMap(node -> node.getMoves().stream()
                        .filter(MoveStatus::blocked)
                        .flatMap(move -> Stream.of(node.member().id(), move.peer())))
                .collect(Collectors.toSet());
        return status.nodes().stream()
                .map(node -> createNodeRow(node, status.availability(), requiredIds, blockedIds))
                .toList();
    }

    private static NodeRow createNodeRow(
            MemberStatus status, Availability availability, Set<NodeId> requiredIds, Set<NodeId> blockedIds) {
        MoveProgress progress = MoveProgress.of(status.getHealth());
        Member member = status.member();
        MemberReport report = status.report();
        Long startedStale = status.getHealth().findMeasure(Measure.STARTED_STALE);
        return new NodeRow(
                member.name(),
                status.rackName(),
                member.address().toString(),
                member.state(),
                Liveness.of(status.up()),
                member.generation(),
                startedStale == null ? null : startedStale != 0,
                status.ownership(),
                member.tokens() instanceof TokenSets sets ? sets.indexes() : null,
                report != null && report.ready(),
                !availability.findRangesAwaiting(member).isEmpty(),
                requiredIds.contains(member.id()),
                report != null && !report.diskWritable(),
                report == null ? 0 : report.moveCount(),
                report == null ? null : formatDigest(report.tokenMapDigest()),
                report == null ? null : report.health().release(),
                Load.ofNode(status.getHealth()),
                HostRow.of(status.getHealth()),
                progress != null && blockedIds.contains(member.id()) ? progress.withoutTimeLeft() : progress);
    }

    private static List<MoveRow> createMoveRows(ClusterStatus status) {
        Map<NodeId, String> namesById = status.getNamesById();
        return status.nodes().stream()
                .flatMap(node -> node.getMoves().stream()
                        .map(move -> Map.entry(node.member().name(), move)))
                .sorted(Map.Entry.comparingByValue(MoveStatus.MOST_URGENT_FIRST))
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

    private static String formatDigest(long digest) {
        return HexFormat.of().toHexDigits(digest);
    }
}
