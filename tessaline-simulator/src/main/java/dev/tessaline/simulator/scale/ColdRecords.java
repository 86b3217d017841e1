package dev.tessaline.simulator.scale;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Records that no client reads or writes, so only moves can copy them. */
final class ColdRecords {
    private static final VersionedValue VALUE = new VersionedValue(
            new Version(SimulatedHost.START_WALL_TIME_MICROS, 1), new byte[512], VersionedValue.NO_EXPIRY);

    /** The first repair of a new node streams all records that appear at its peer after it has found its own copy empty. */
    private static final Duration FIRST_REPAIR_TIME = Duration.ofSeconds(5);

    private final NodeRegistry nodes;
    private final List<KeyedValue> records;

    /** Puts {@code recordCount} records directly on their replicas' disks. The cluster must be settled. */
    ColdRecords(NodeRegistry nodes, int recordCount) {
        this.nodes = nodes;
        this.records = IntStream.range(0, recordCount)
                .mapToObj(index -> new KeyedValue(Key.of("cold-" + index), VALUE))
                .toList();
        nodes.getSimulation().runFor(FIRST_REPAIR_TIME);
        forEachCopy((record, target) -> target.getDisk().mergeRecord(record));
    }

    /** Returns the size of the copies whose target differs from that in {@code oldMap}. */
    double countMovedBytes(TokenMap oldMap) {
        long[] movedBytes = {0};
        forEachCopy((record, target) -> {
            NodeId oldTarget = oldMap.getTarget(record.key().getToken(), target.getRack());
            movedBytes[0] += oldTarget.equals(target.getId()) ? 0 : record.getSizeBytes();
        });
        return (double) movedBytes[0];
    }

    /** Counts the copies that are not on the disk of their target. */
    Measurement measureMissingCopies() {
        int[] missingCount = {0};
        forEachCopy((record, target) -> missingCount[0] += VALUE.equals(target.getStoredValue(record.key())) ? 0 : 1);
        return new Measurement("missing_copies", missingCount[0], 0);
    }

    private void forEachCopy(BiConsumer<KeyedValue, SimulatedNode> action) {
        List<SimulatedNode> members = nodes.getRunningMembers();
        Map<NodeId, SimulatedNode> membersById =
                members.stream().collect(Collectors.toMap(SimulatedNode::getId, node -> node));
        TokenMap map = members.getFirst().getView().getTokenMap();
        for (KeyedValue record : records) {
            for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
                NodeId target = map.getTarget(record.key().getToken(), rack);
                action.accept(record, Objects.requireNonNull(membersById.get(target)));
            }
        }
    }
}
