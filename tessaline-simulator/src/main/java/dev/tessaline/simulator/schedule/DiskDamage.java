package dev.tessaline.simulator.schedule;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.DiskFreshness;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replaces, clones or corrupts disks, within the {@link DamageLimit}. Each method returns whether it did. */
final class DiskDamage {
    /** Longer than a starting node waits for peers to report its earlier progress. */
    private static final Duration UNDETECTED_START_DURATION = Duration.ofMillis(1100);

    private final FaultContext context;
    private final DamageLimit limit;
    private final NetworkFaults networkFaults;
    private final ProcessFaults processFaults;
    private final Map<NodeId, List<Snapshot>> snapshots = new HashMap<>();

    record Snapshot(Duration time, DiskImage image) {}

    DiskDamage(FaultContext context, DamageLimit limit, NetworkFaults networkFaults, ProcessFaults processFaults) {
        this.context = context;
        this.limit = limit;
        this.networkFaults = networkFaults;
        this.processFaults = processFaults;
    }

    /** Keeps the present contents of the disk of {@code node} for a later rollback. */
    void takeSnapshot(SimulatedNode node) {
        if (node.isMember() && node.getDisk().inspect().condition() == DiskCondition.INTACT) {
            snapshots
                    .computeIfAbsent(node.getId(), _ -> new ArrayList<>())
                    .add(new Snapshot(
                            context.scheduler.getTime(),
                            node.getDisk().getImage().copy()));
        }
    }

    boolean wipeDisk(SimulatedNode node) {
        return damageDisk(node, "wipe", SimulatedDisk::wipe);
    }

    boolean corruptDisk(SimulatedNode node) {
        if (context.random.drawBoolean(0.4)) {
            int firstSlot = context.random.drawInt(0, KeyTokens.SLOT_COUNT - 1);
            int lastSlot = context.random.drawInt(firstSlot, KeyTokens.SLOT_COUNT - 1);
            var range = new TokenRange(
                    KeyTokens.getSlotRange(firstSlot).first(),
                    KeyTokens.getSlotRange(lastSlot).last());
            return damageDisk(
                    node, "lose %s to a bad block on".formatted(range), disk -> disk.loseRanges(RangeSet.of(range)));
        }
        return context.random.drawBoolean(0.5)
                ? damageDisk(node, "corrupt", SimulatedDisk::corrupt)
                : damageDisk(node, "corrupt the metadata on", SimulatedDisk::corruptMetadata);
    }

    boolean restoreCopy(SimulatedNode node) {
        Snapshot snapshot = drawSnapshot(node);
        return snapshot != null
                && damageDisk(
                        node,
                        "restore the copy of %s to".formatted(snapshot.time),
                        disk -> disk.restoreCopy(snapshot.image));
    }

    boolean rollBackDisk(SimulatedNode node) {
        Snapshot snapshot = drawSnapshot(node);
        return snapshot != null
                && damageDisk(node, "roll back to " + snapshot.time, disk -> disk.rollBack(snapshot.image));
    }

    /** Rolls back writes that one other rack missed, and then lets only that rack answer. */
    boolean rollBackBesideLaggingRack(SimulatedNode node) {
        takeSnapshot(node);
        int laggingRack = drawOtherRack(node);
        List<SimulatedNode> laggingNodes = context.nodes.getActiveNodes(laggingRack);
        laggingNodes.forEach(processFaults::crashNode);
        context.cluster.runFor(context.random.drawMillis(100, 3000));
        if (node.isRetired() || !rollBackDisk(node)) {
            return false;
        }
        context.nodes.getActiveNodes().stream()
                .filter(other -> other.getRack() != laggingRack)
                .forEach(processFaults::crashNode);
        laggingNodes.forEach(ProcessFaults::startIfStopped);
        return true;
    }

    /** Lets the disk of {@code node} acknowledge writes on another machine that one rack misses, and then starts its old snapshot. */
    boolean moveDiskAndRollBack(SimulatedNode node, DiskOperator operator) {
        if (!node.isReady() || node.hasActiveDuplicate() || node.getDisk().isRestored()) {
            return false;
        }
        List<SimulatedNode> laggingNodes = context.nodes.getActiveNodes(drawOtherRack(node));
        NetworkRule partition = context.cluster.partition(
                laggingNodes.stream().map(SimulatedNode::getName).toArray(String[]::new));
        context.log("move the disk of %s to another machine, while %s are cut off".formatted(node, laggingNodes));
        node.crash();
        Runnable restoreOnFirstMachine = node.getDisk().moveToOtherMachine();
        node.start();
        context.scheduler.runUntil(node::hasPublishedRanges, DiskFreshness.PROOF_LIFETIME);
        var _ = operator.confirmDiskThrough(node, node);
        context.scheduler.runUntil(node::isReady, context.random.drawMillis(1000, 60_000), Duration.ofMillis(200));
        context.cluster.runFor(context.random.drawMillis(100, 3000));
        boolean rolledBack =
                !node.isRetired() && damageDisk(node, "restore on its first machine", _ -> restoreOnFirstMachine.run());
        context.nodes.getActiveNodes().stream()
                .filter(other -> !laggingNodes.contains(other))
                .forEach(processFaults::crashNode);
        partition.remove();
        return rolledBack;
    }

    /** Starts a snapshot of {@code node} on another host, often beside a rack that the original cannot reach. */
    boolean startClone(SimulatedNode node) {
        takeSnapshot(node);
        Snapshot snapshot = drawSnapshot(node);
        if (snapshot == null || node.hasActiveDuplicate() || !limit.tryDamageRack(node.getRack())) {
            return false;
        }
        SimulatedNode clone = context.nodes.addClone(node, snapshot.image);
        context.log("start %s on the disk that %s had at %s".formatted(clone, node, snapshot.time));
        List<SimulatedNode> side = context.random.drawBoolean(0.5)
                ? context.nodes.getActiveNodes(drawOtherRack(node))
                : networkFaults.drawNodes();
        if (context.random.drawBoolean(0.2)) {
            networkFaults.cutLink(clone, List.of(node));
        } else {
            networkFaults.partitionNodes(
                    Stream.concat(side.stream(), Stream.of(clone)).toList());
        }
        clone.start();
        limit.trackDuplicates();
        return true;
    }

    int drawOtherRack(SimulatedNode node) {
        return (node.getRack() + context.random.drawInt(1, Member.RACK_COUNT - 1)) % Member.RACK_COUNT;
    }

    private boolean damageDisk(SimulatedNode node, String description, Consumer<SimulatedDisk> damage) {
        if (!limit.tryDamageRack(node.getRack())) {
            return false;
        }
        context.beginFault("%s the disk of %s".formatted(description, node), context.random.drawMillis(1, 2000), () -> {
            if (context.random.drawBoolean(0.5)) {
                networkFaults.isolateNode(node, UNDETECTED_START_DURATION);
            }
            ProcessFaults.startIfStopped(node);
        });
        node.crash();
        damage.accept(node.getDisk());
        return true;
    }

    /** Prefers recent snapshots, whose epochs are the likeliest to be reused. */
    @Nullable
    Snapshot drawSnapshot(SimulatedNode node) {
        List<Snapshot> candidates = snapshots.get(node.getId());
        if (candidates == null) {
            return null;
        }
        int maxAge = Math.min(candidates.size(), context.random.drawElement(List.of(3, 8, Integer.MAX_VALUE)));
        return candidates.get(candidates.size() - context.random.drawInt(1, maxAge));
    }
}
