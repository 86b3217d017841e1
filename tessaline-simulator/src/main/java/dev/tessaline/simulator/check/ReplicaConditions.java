package dev.tessaline.simulator.check;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What ranges and records must reach once faults stop. Each method describes an unmet condition, or returns null. */
final class ReplicaConditions {
    private ReplicaConditions() {}

    static @Nullable String findUnfinishedMove(NodeRegistry nodes) {
        for (SimulatedNode node : nodes.getRunningMembers()) {
            TokenMap tokenMap = node.getView().getTokenMap();
            RangeSet missing = tokenMap.getTargetRanges(node.getId())
                    .subtract(node.getStates().findRanges(ReplicaState::voting));
            if (!missing.isEmpty()) {
                return "%s does not vote on %s".formatted(node, missing);
            }
            for (Interval<ReplicaState> interval : node.getStates().getIntervals(TokenRange.ALL)) {
                if (interval.value().role() != Role.NONE && !isSettled(interval, tokenMap)) {
                    return "%s has %s for %s".formatted(node, interval.value(), interval.range());
                }
            }
        }
        return null;
    }

    private static boolean isSettled(Interval<ReplicaState> interval, TokenMap tokenMap) {
        RangeDescriptor descriptor = interval.value().descriptor();
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            Set<NodeId> targets = new HashSet<>();
            tokenMap.forEachTarget(interval.range(), rack, (_, target) -> targets.add(target));
            Entry entry = descriptor.getEntry(rack);
            if (entry.pending() != null || !targets.equals(Set.of(entry.owner()))) {
                return false;
            }
        }
        return interval.value().voting() && descriptor.claims().isEmpty();
    }

    static @Nullable String findDivergentRecord(NodeRegistry nodes) {
        Map<NodeId, SimulatedNode> membersById =
                nodes.getRunningMembers().stream().collect(Collectors.toMap(SimulatedNode::getId, Function.identity()));
        return findRecord(
                nodes,
                "a replica differs",
                (node, record) -> node.getState(record.key().getToken()).voting()
                        && IntStream.range(0, Member.RACK_COUNT).anyMatch(rack -> {
                            SimulatedNode replica = membersById.get(node.getView()
                                    .getTokenMap()
                                    .getTarget(record.key().getToken(), rack));
                            return replica == null || !record.value().equals(replica.getStoredValue(record.key()));
                        }));
    }

    static @Nullable String findLeftoverRecord(NodeRegistry nodes) {
        return findRecord(
                nodes,
                "it has no role",
                (node, record) -> node.getState(record.key().getToken()).role() == Role.NONE);
    }

    /** Only a key that {@code permanentTombstones} allows may keep a tombstone, and only one that the product no longer tries to purge. */
    static @Nullable String findUnpurgedRecord(NodeRegistry nodes, PermanentTombstones permanentTombstones) {
        return findRecord(nodes, "it is deleted or expired", (node, record) -> {
            long expiresAtMillis = record.value().expiresAtMillis();
            return (record.value().isTombstone()
                            && !(permanentTombstones.isAllowed(record.key())
                                    && record.getHeader().isPermanentTombstone()))
                    || (expiresAtMillis != VersionedValue.NO_EXPIRY
                            && expiresAtMillis <= node.getHost().getWallTimeMicros() / 1000);
        });
    }

    static @Nullable String findOpenPromise(NodeRegistry nodes) {
        return findRecord(nodes, "no proposal is in progress", (_, record) -> {
            VersionedValue value = record.value();
            return value.isPlaceholder()
                    || value.extension().promise().compareTo(value.version().withoutFlags()) > 0;
        });
    }

    private static @Nullable String findRecord(
            NodeRegistry nodes, String defect, BiPredicate<SimulatedNode, KeyedValue> hasDefect) {
        for (SimulatedNode node : nodes.getRunningMembers()) {
            for (Map.Entry<Key, VersionedValue> record :
                    node.getDisk().getImage().getRecords().entrySet()) {
                if (hasDefect.test(node, new KeyedValue(record.getKey(), record.getValue()))) {
                    return "%s holds %s for key %s (token %d), but %s"
                            .formatted(
                                    node,
                                    record.getValue(),
                                    record.getKey(),
                                    record.getKey().getToken(),
                                    defect);
                }
            }
        }
        return null;
    }
}
