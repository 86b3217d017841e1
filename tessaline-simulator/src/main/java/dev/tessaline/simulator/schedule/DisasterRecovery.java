package dev.tessaline.simulator.schedule;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The optional last phase of a run. It damages two or three racks at once, which exceeds the product's limits, and
 * requires that {@code recover} brings every range back, with each record that an undamaged rack held or a later one
 * from a restored copy.
 */
final class DisasterRecovery {
    private static final Duration RECOVER_INTERVAL = Duration.ofSeconds(15);
    private static final double METADATA_DAMAGE_PROBABILITY = 0.3;
    private static final String NEW_KEY = "after-recovery";

    private final FaultContext context;
    private final SimulatedCluster cluster;
    private final DiskDamage disks;

    /** The records on the damaged disks when the recovery begins. */
    private final Map<Key, List<VersionedValue>> restoredRecords = new TreeMap<>();

    DisasterRecovery(FaultContext context, DiskDamage disks) {
        this.context = context;
        this.cluster = context.cluster;
        this.disks = disks;
    }

    void damageAndRecover() {
        cluster.getLiveness().awaitReplicasConverged();

        // An index of RACK_COUNT spares no rack.
        List<SimulatedNode> sparedNodes = context.nodes.getActiveNodes(context.random.drawInt(0, Member.RACK_COUNT));
        Map<Key, VersionedValue> sparedRecords = new TreeMap<>();
        sparedNodes.forEach(
                node -> sparedRecords.putAll(node.getDisk().getImage().getRecords()));
        double wipeProbability = context.random.drawElement(List.of(0.0, 0.5, 1.0));
        List<SimulatedNode> damagedNodes = context.nodes.getActiveNodes().stream()
                .filter(node -> !sparedNodes.contains(node))
                .toList();
        damagedNodes.forEach(SimulatedNode::crash);
        cluster.acceptDataLoss();
        for (SimulatedNode node : damagedNodes) {
            damageDisk(node, !sparedNodes.isEmpty(), wipeProbability);
            node.getDisk()
                    .getImage()
                    .getRecords()
                    .forEach((key, value) -> restoredRecords
                            .computeIfAbsent(key, _ -> new ArrayList<>())
                            .add(value));
            node.start();
        }
        context.scheduler.schedule(context.random.drawMillis(500, 15_000), this::repeatRecover);
        cluster.awaitSettled();
        cluster.getLiveness().awaitReplicasConverged();
        sparedRecords.forEach(this::checkRecordSurvives);
        // A node whose restored copy dates from a leave has left by now.
        SimulatedNode coordinator = damagedNodes.stream()
                .filter(node -> !node.isRetired())
                .findFirst()
                .orElseThrow();
        if (!cluster.set(coordinator.getName(), NEW_KEY).isSuccessful()) {
            throw new CheckFailure(Check.AVAILABILITY, "a write failed after the recovery");
        }
        cluster.verifyFinalState();
    }

    /** Without a spared rack the copies must be recent, or they would name members that no longer exist. */
    private void damageDisk(SimulatedNode node, boolean hasSparedRack, double wipeProbability) {
        if (hasSparedRack && context.random.drawBoolean(wipeProbability)) {
            context.log("disaster: wipe the disk of " + node);
            node.getDisk().wipe();
            return;
        }
        if (hasSparedRack && context.random.drawBoolean(METADATA_DAMAGE_PROBABILITY)) {
            context.log("disaster: corrupt the metadata of " + node);
            node.getDisk().corruptMetadata();
            return;
        }
        DiskDamage.Snapshot snapshot = hasSparedRack ? disks.drawSnapshot(node) : null;
        context.log("disaster: restore the copy of %s to the disk of %s"
                .formatted(snapshot == null ? "now" : snapshot.time(), node));
        node.getDisk().restoreCopy(snapshot == null ? node.getDisk().getImage() : snapshot.image());
    }

    private void repeatRecover() {
        List<SimulatedNode> members = context.nodes.getRunningMembers();
        if (!members.isEmpty()) {
            context.tryCommand(
                    context.random.drawElement(members), "recover", admin -> admin.recoverUnavailableRanges(_ -> {}));
        }
        context.scheduler.schedule(RECOVER_INTERVAL, this::repeatRecover);
    }

    /** A value that expires during the recovery becomes a tombstone of its own version, whose purge may have begun. */
    private boolean holdsRecord(SimulatedNode node, Key key, VersionedValue value) {
        boolean expired = value.expiresAtMillis() != VersionedValue.NO_EXPIRY
                && value.expiresAtMillis() <= node.getHost().getWallTimeMicros() / 1000;
        VersionedValue stored = node.getStoredValue(key);
        return (stored != null
                        && isSameWrite(stored, value)
                        && Arrays.equals(stored.value(), value.value())
                        && stored.expiresAtMillis() == value.expiresAtMillis())
                || ((expired || value.isTombstone())
                        && !value.version().hasReportHistory()
                        && !hasValueOnAnyMember(key))
                || (expired && stored != null && stored.isTombstone() && isSameWrite(stored, value));
    }

    /** A restored copy may add its promise to a record. If that is open, a proposal without a change then closes it. */
    private static boolean isSameWrite(VersionedValue stored, VersionedValue value) {
        Version version = stored.version();
        return stored.getWriteInfo().equals(value.getWriteInfo())
                && (version.equals(value.version())
                        || (stored.extension().history() != null
                                && version.compareTo(value.version()) > 0
                                && version.hasReportHistory() == value.version().hasReportHistory()));
    }

    private boolean hasValueOnAnyMember(Key key) {
        return context.nodes.getRunningMembers().stream()
                .map(node -> node.getStoredValue(key))
                .anyMatch(stored -> stored != null && !stored.isTombstone());
    }

    /**
     * Returns what merges with the restored copies can make of {@code spared}. A later record, such as an uncertain write that one
     * node had, replaces it, and the winner takes the report history of an earlier one.
     */
    private Stream<VersionedValue> listMergeResults(Key key, VersionedValue spared) {
        List<VersionedValue> records = Stream.concat(
                        Stream.of(spared), restoredRecords.getOrDefault(key, List.of()).stream())
                .toList();
        return records.stream()
                .filter(record -> record.equals(spared) || record.supersedes(spared))
                .flatMap(winner -> records.stream()
                        .filter(other -> !other.supersedes(winner))
                        .map(other -> winner.inheritReportHistory(other.version())));
    }

    private void checkRecordSurvives(Key key, VersionedValue value) {
        if (listMergeResults(key, value)
                .noneMatch(record ->
                        context.nodes.getRunningMembers().stream().anyMatch(node -> holdsRecord(node, key, record)))) {
            throw new CheckFailure(
                    Check.P1_DURABLE_WRITE,
                    "the recovery lost %s of key %s, which an undamaged rack held".formatted(value, key));
        }
    }
}
