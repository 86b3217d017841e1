package dev.tessaline.simulator.schedule;

import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkConditions;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Replaces or corrupts the disks of nodes, within the {@link DamageLimit}. Each method returns whether it did. */
final class DiskDamage {
    /** Longer than a starting node waits for peers to report its earlier progress. */
    private static final Duration UNDETECTED_START_DURATION = Duration.ofMillis(1100);
    /** Long enough for every node to start, and to hear from its peers. */
    private static final Duration QUIET_DURATION = Duration.ofSeconds(4);

    private final FaultContext context;
    private final DamageLimit limit;
    private final NetworkFaults networkFaults;
    private final Map<NodeId, List<Snapshot>> snapshots = new HashMap<>();

    record Snapshot(Duration time, DiskImage image) {}

    DiskDamage(FaultContext context, DamageLimit limit, NetworkFaults networkFaults) {
        this.context = context;
        this.limit = limit;
        this.networkFaults = networkFaults;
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
        return damageDisk(node, "corrupt", SimulatedDisk::corrupt);
    }

    boolean restoreCopy(SimulatedNode node) {
        Snapshot snapshot = drawSnapshot(node);
        return snapshot != null
                && damageDisk(
                        node,
                        "restore the copy of %s to".formatted(snapshot.time),
                        disk -> disk.restoreCopy(snapshot.image));
    }

    /** Unless the node waits for both witnesses, a rollback is within the limits only while peers can detect it. */
    boolean rollBackDisk(SimulatedNode node) {
        Snapshot snapshot = drawSnapshot(node);
        if (snapshot == null) {
            return false;
        }
        if (context.random.drawBoolean(0.15)) {
            return rollBackInQuietCluster(node, snapshot);
        }
        return damageDisk(node, "roll back to " + snapshot.time, disk -> {
            disk.rollBack(snapshot.image);
            node.setRequireBothWitnesses(true);
        });
    }

    private boolean rollBackInQuietCluster(SimulatedNode node, Snapshot snapshot) {
        NodeId id = node.getId();
        context.endAllFaults();
        context.cluster.getNetwork().setConditions(NetworkConditions.RELIABLE);
        context.cluster.runFor(QUIET_DURATION);
        boolean allowed = node.isMember() && node.getId().equals(id) && limit.tryDamageRack(node.getRack());
        if (allowed) {
            context.log("roll back to %s the disk of %s".formatted(snapshot.time, node));
            node.restartWithDisk(disk -> disk.rollBack(snapshot.image));
            context.cluster.runFor(UNDETECTED_START_DURATION);
        }
        context.cluster.getNetwork().setConditions(context.parameters.network());
        return allowed;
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
