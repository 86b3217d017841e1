package dev.tessaline.simulator.check;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.simulator.node.NodeRegistry;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a simulation until the cluster reaches a required state, and throws {@link CheckFailure} if it does not. */
public final class LivenessChecker {
    private static final Duration TOKEN_MAP_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    /** What several transfers and comparisons of one small record are charged. */
    private static final int THROTTLED_BYTES_PER_RECORD = 1000;

    private static final Condition TOKEN_MAP =
            new Condition(Check.P5_TOKEN_MAP_AGREEMENT, MembershipConditions::findTokenMapDisagreement);
    private static final List<Condition> SETTLED = List.of(
            TOKEN_MAP,
            new Condition(Check.P4_PROCESS_IDENTITY, ProcessIdentityChecker::findOutdatedView),
            new Condition(Check.MOVES_FINISHED, ReplicaConditions::findUnfinishedMove),
            new Condition(Check.MEMBERSHIP_SETTLED, MembershipConditions::findUnsettledMember),
            new Condition(Check.MEMBERSHIP_SETTLED, MembershipConditions::findMemberWithoutTime),
            new Condition(Check.UNIQUE_NAMES, MembershipConditions::findDuplicateName));
    private static final List<Condition> CONVERGED = List.of(
            new Condition(Check.REPLICA_CONVERGENCE, ReplicaConditions::findDivergentRecord),
            new Condition(Check.CLEANUP, ReplicaConditions::findLeftoverRecord));

    private final NodeRegistry nodes;
    private final PermanentTombstones permanentTombstones;

    private record Condition(Check check, Function<NodeRegistry, @Nullable String> defectFinder) {}

    public LivenessChecker(NodeRegistry nodes) {
        this.nodes = nodes;
        this.permanentTombstones = new PermanentTombstones();
        nodes.addObserver(permanentTombstones);
    }

    public void awaitTokenMapAgreement() {
        awaitConditions(List.of(TOKEN_MAP), TOKEN_MAP_TIMEOUT);
    }

    /** Waits until every active node is NORMAL and UP everywhere, and exactly the targets of each range vote on it. */
    public void awaitSettled() {
        awaitConditions(SETTLED, SETTLE_TIMEOUT.plus(estimateStreamingDuration()));
    }

    /** Waits until every member has raised its feature level to that of this release. */
    public void awaitLatestFeatureLevel() {
        awaitConditions(
                List.of(new Condition(Check.FEATURE_LEVEL, LivenessChecker::findMemberBelowLatestLevel)),
                TOKEN_MAP_TIMEOUT);
    }

    private static @Nullable String findMemberBelowLatestLevel(NodeRegistry nodes) {
        return nodes.getRunningMembers().stream()
                .filter(node -> !node.getHost().getProcess().getLocalProcess().isActive(FeatureLevel.LATEST))
                .map(node -> "%s is below %s".formatted(node, FeatureLevel.LATEST))
                .findFirst()
                .orElse(null);
    }

    /** Waits until each record is on its three replicas and nowhere else. */
    public void awaitReplicasConverged() {
        awaitConditions(CONVERGED, REPAIR_TIMEOUT);
    }

    /** Waits until no promise is open, and only permanent tombstones remain. */
    public void awaitTombstonesPurged() {
        var purged = new Condition(
                Check.TOMBSTONES_PURGED, _ -> ReplicaConditions.findUnpurgedRecord(nodes, permanentTombstones));
        awaitConditions(
                List.of(new Condition(Check.PROMISES_CLOSED, ReplicaConditions::findOpenPromise), purged),
                REPAIR_TIMEOUT);
    }

    /** Returns the time that the streaming throttle alone may impose. It is zero unless the rate is very low. */
    private Duration estimateStreamingDuration() {
        long byteCount = nodes.getActiveNodes().stream()
                .map(node -> node.getDisk().getImage())
                .mapToLong(image ->
                        (long) image.getRecords().size() * THROTTLED_BYTES_PER_RECORD + image.estimateChangeLogBytes())
                .sum();
        return Duration.ofSeconds(
                byteCount / nodes.getSettings().protocol().repair().streaming().bytesPerSecond());
    }

    private void awaitConditions(List<Condition> conditions, Duration timeout) {
        BooleanSupplier areMet =
                () -> conditions.stream().allMatch(condition -> condition.defectFinder.apply(nodes) == null);
        if (nodes.getSimulation().getScheduler().runUntil(areMet, timeout, POLL_INTERVAL)) {
            return;
        }
        for (Condition condition : conditions) {
            String defect = condition.defectFinder.apply(nodes);
            if (defect != null) {
                throw new CheckFailure(condition.check, "after %s, %s".formatted(timeout, defect));
            }
        }
    }
}
