package dev.tessaline.bench.faults;

import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.faults.PrivateNetwork.Loss;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** A sequence of overlapping faults that starts on a settled cluster. Confined to the controlling thread. */
final class FaultRound {
    private static final Duration SHORT_PAUSE = Duration.ofSeconds(2);
    private static final Duration LONG_PAUSE = Duration.ofSeconds(60);
    /** Long enough for a DOWN verdict, which {@code remove} requires. */
    private static final Duration REMOVAL_DELAY = Duration.ofSeconds(14);

    private static final int MAX_JOIN_COUNT = 4;
    private static final int MAX_DOWNTIME_MILLIS = 12_000;
    private static final int MAX_FAULT_MILLIS = 20_000;
    private static final int MAX_CLOCK_OFFSET_SECONDS = 600;

    /** What a fault does to one node. */
    private interface NodeAction {
        void apply(NodeProcess node) throws IOException, InterruptedException;
    }

    private final Testbed testbed;
    private final LocalCluster cluster;
    private final RandomGenerator random;
    private final FaultSchedule schedule;
    private final FaultTargets targets;
    private final Departures departures;
    private final int maxNodeCount;

    FaultRound(Testbed testbed, RandomGenerator random, FaultSchedule schedule, int initialNodeCount) {
        this.testbed = testbed;
        this.cluster = testbed.getCluster();
        this.random = random;
        this.schedule = schedule;
        this.targets = new FaultTargets(cluster, random, initialNodeCount - 1);
        this.departures = new Departures(testbed);
        this.maxNodeCount = initialNodeCount + MAX_JOIN_COUNT;
    }

    /** Starts a fault and schedules its end. Returns false if it has no eligible target. */
    boolean injectFault(FaultKind kind) throws IOException, InterruptedException {
        List<String> racks = targets.shuffle(LocalCluster.RACKS);
        List<NodeProcess> rackNodes = cluster.getRackNodes(racks.getFirst());
        Predicate<NodeProcess> removable = node -> targets.canLoseData(node) && targets.canDepart(node);
        return switch (kind) {
            case KILL -> killNodes(targets.reserveNodes(1, _ -> true));
            case KILL_RACK -> killNodes(targets.reserveNodes(maxNodeCount, rackNodes::contains));
            case KILL_ALL -> killNodes(targets.reserveNodes(maxNodeCount, _ -> true));
            case SHORT_PAUSE -> applyToOneNode(_ -> true, node -> pauseNode(node, SHORT_PAUSE));
            case LONG_PAUSE -> applyToOneNode(_ -> true, node -> pauseNode(node, LONG_PAUSE));
            case RACK_PARTITION -> isolateNodes(rackNodes, Loss.BOTH_WAYS);
            case MINORITY_PARTITION -> isolateNodes(targets.chooseMinority(), Loss.BOTH_WAYS);
            case ONE_WAY_PARTITION -> isolateNodes(targets.chooseMinority(), Loss.ONE_WAY);
            case GOSSIP_PARTITION -> isolateNodes(targets.chooseMinority(), Loss.DATAGRAMS);
            case BRIDGE_PARTITION ->
                separateNodes(
                        rackNodes,
                        cluster.getRackNodes(racks.getLast()),
                        Loss.BOTH_WAYS,
                        chooseDuration(MAX_FAULT_MILLIS));
            case CLOCK_SKEW -> skewClocks();
            case SLOW_DISK -> applyToOneNode(_ -> true, this::slowDisk);
            case EMPTY_DISK ->
                applyToOneNode(
                        targets::canLoseData, node -> replaceDisk(node, "an empty disk", NodeProcess::deleteData));
            case OLD_DISK ->
                applyToOneNode(node -> targets.canLoseData(node) && targets.wasSettled(node), this::rollBackDisk);
            case JOIN -> joinNodes();
            case LEAVE -> applyToOneNode(targets::canDepart, this::startLeave);
            case REMOVE -> applyToOneNode(removable, this::removeDeadNode);
            case REMOVE_LIVE -> applyToOneNode(removable, this::removeLiveNode);
        };
    }

    /** Waits until every move has finished. All faults must have ended. */
    void waitUntilSettled(Duration timeout) throws IOException, InterruptedException {
        departures.finishAll(timeout);
        cluster.waitUntilSettled(timeout);
    }

    private boolean applyToOneNode(Predicate<NodeProcess> filter, NodeAction action)
            throws IOException, InterruptedException {
        List<NodeProcess> nodes = targets.reserveNodes(1, filter);
        for (NodeProcess node : nodes) {
            action.apply(node);
        }
        return !nodes.isEmpty();
    }

    private boolean killNodes(List<NodeProcess> nodes) throws IOException, InterruptedException {
        schedule.runNow("kill " + nodes, () -> NodeProcess.killAll(nodes));
        nodes.forEach(node -> scheduleRecovery(node, chooseDuration(MAX_DOWNTIME_MILLIS), "start", NodeProcess::start));
        return !nodes.isEmpty();
    }

    private void pauseNode(NodeProcess node, Duration duration) throws IOException, InterruptedException {
        schedule.runNow("pause %s for %d s".formatted(node, duration.toSeconds()), node::pause);
        scheduleRecovery(node, duration, "resume", NodeProcess::resume);
    }

    private boolean isolateNodes(List<NodeProcess> nodes, Loss loss) throws IOException, InterruptedException {
        List<List<NodeProcess>> groups = targets.shuffle(List.of(nodes, cluster.getNodesExcept(nodes)));
        return separateNodes(groups.getFirst(), groups.getLast(), loss, chooseDuration(MAX_FAULT_MILLIS));
    }

    private boolean separateNodes(List<NodeProcess> first, List<NodeProcess> second, Loss loss, Duration duration)
            throws IOException, InterruptedException {
        String description = "partition %s from %s (%s)".formatted(first, second, loss);
        schedule.runNow(description, () -> {
            PrivateNetwork.Partition partition = testbed.getNetwork().createPartition(first, second, loss);
            schedule.runAfter(
                    duration, "heal " + description, () -> testbed.getNetwork().healPartition(partition));
        });
        return true;
    }

    /** The offsets stay until the next skew, so most of a run has clocks minutes apart. */
    private boolean skewClocks() throws IOException, InterruptedException {
        for (NodeProcess node : cluster.getNodes()) {
            Duration offset = Duration.ofSeconds(random.nextInt(-MAX_CLOCK_OFFSET_SECONDS, MAX_CLOCK_OFFSET_SECONDS));
            schedule.runNow(
                    "set the clock of %s to %+d s".formatted(node, offset.toSeconds()),
                    () -> testbed.getPreloadedFaults().setClockOffset(node.getAddress(), offset));
        }
        return true;
    }

    private void slowDisk(NodeProcess node) throws IOException, InterruptedException {
        PreloadedFaults faults = testbed.getPreloadedFaults();
        schedule.runNow("delay the syncs of " + node, () -> faults.delaySyncs(node.getAddress()));
        scheduleRecovery(
                node,
                chooseDuration(MAX_FAULT_MILLIS),
                "restore the syncs of",
                _ -> faults.restoreSyncs(node.getAddress()));
    }

    /** The snapshot is either seconds old, or from an earlier round with other members and ranges. */
    private void rollBackDisk(NodeProcess node) throws IOException, InterruptedException {
        if (random.nextBoolean() || !testbed.hasDiskSnapshot(node)) {
            schedule.runNow("copy the disk of " + node, () -> testbed.takeDiskSnapshot(node));
        }
        schedule.runAfter(
                chooseDuration(MAX_FAULT_MILLIS),
                "roll back " + node,
                () -> replaceDisk(node, "its old disk", testbed::restoreDiskSnapshotWithoutProof));
    }

    private void replaceDisk(NodeProcess node, String disk, NodeAction replacement)
            throws IOException, InterruptedException {
        killNodes(List.of(node));
        schedule.runNow("give %s %s".formatted(node, disk), () -> replacement.apply(node));
    }

    private boolean joinNodes() throws IOException, InterruptedException {
        int joinCount = Math.min(
                1 + random.nextInt(MAX_JOIN_COUNT),
                maxNodeCount - cluster.getNodes().size());
        for (int index = 0; index < joinCount; index++) {
            NodeProcess node =
                    cluster.addNode(targets.shuffle(LocalCluster.RACKS).getFirst());
            schedule.runNow("join %s in %s".formatted(node, node.getRack()), node::start);
        }
        return joinCount > 0;
    }

    private void startLeave(NodeProcess node) throws IOException, InterruptedException {
        targets.markDeparting(node);
        targets.releaseNode(node);
        schedule.runNow("leave " + node, () -> departures.startLeave(node));
    }

    private void removeDeadNode(NodeProcess node) throws IOException, InterruptedException {
        schedule.runNow("kill %s permanently".formatted(node), node::kill);
        scheduleRemoval(node);
    }

    private void removeLiveNode(NodeProcess node) throws IOException, InterruptedException {
        List<NodeProcess> isolated = List.of(node);
        separateNodes(
                isolated,
                cluster.getNodesExcept(isolated),
                Loss.BOTH_WAYS,
                REMOVAL_DELAY.plus(chooseDuration(MAX_FAULT_MILLIS)));
        scheduleRemoval(node);
    }

    private void scheduleRemoval(NodeProcess node) {
        targets.markDeparting(node);
        NodeProcess contact = targets.shuffle(cluster.getNodes()).stream()
                .filter(targets::isStaying)
                .findFirst()
                .orElseThrow();
        schedule.runAfter(
                REMOVAL_DELAY,
                "remove %s through %s".formatted(node, contact),
                () -> departures.startRemoval(node, contact));
    }

    private void scheduleRecovery(NodeProcess node, Duration delay, String verb, NodeAction recovery) {
        schedule.runAfter(delay, verb + " " + node, () -> {
            recovery.apply(node);
            targets.releaseNode(node);
        });
    }

    private Duration chooseDuration(int maxMillis) {
        return Duration.ofMillis(random.nextInt(maxMillis));
    }
}
