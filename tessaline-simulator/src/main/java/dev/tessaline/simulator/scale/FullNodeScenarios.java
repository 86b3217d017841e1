package dev.tessaline.simulator.scale;

import dev.tessaline.core.node.context.ProtocolSettings;
import dev.tessaline.core.ring.TokenChoices;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.simulator.client.Workload;
import dev.tessaline.simulator.client.WorkloadSettings;
import dev.tessaline.simulator.client.WorkloadSettings.RequestKind;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.node.ClusterSettings;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Scenarios on complete nodes with the product's settings, under the simulator's safety checkers. */
final class FullNodeScenarios {
    private static final int RECORDS_PER_NODE = 100;
    private static final WorkloadSettings WORKLOAD = new WorkloadSettings(
            2000, Duration.ofMillis(10), List.of(RequestKind.GET, RequestKind.GET, RequestKind.SET));

    private static final Duration RANGE_REQUEST_INTERVAL = Duration.ofMillis(5);

    private final SimulatedCluster cluster;
    private final Duration creationTime;
    private final ColdRecords records;

    FullNodeScenarios(long seed, int nodeCount, TokenScheme scheme) {
        this.cluster = new SimulatedCluster(seed, createSettings(TokenChoices.MAX_TOKEN_COUNT));
        cluster.initialize(nodeCount, scheme);
        cluster.awaitSettled();
        this.creationTime = cluster.getSimulation().getScheduler().getTime();
        this.records = new ColdRecords(cluster.getNodes(), nodeCount * RECORDS_PER_NODE);
    }

    static SimulatedCluster createCluster(long seed, int nodeCount, int tokenCount) {
        return SimulatedCluster.create(seed, nodeCount, createSettings(tokenCount));
    }

    static ClusterSettings createSettings(int tokenCount) {
        ProtocolSettings defaults = ClusterSettings.DEFAULT.protocol();
        ProtocolSettings protocol = new ProtocolSettings(
                SharedViews.addTo(defaults.membership()),
                defaults.ownership(),
                defaults.replication(),
                defaults.repair());
        return ClusterSettings.DEFAULT.withTokenCount(tokenCount).withProtocol(protocol);
    }

    List<Measurement> runIdle() {
        cluster.runFor(Duration.ofMinutes(3));
        TrafficMeter meter =
                new TrafficMeter(cluster.getSimulation(), listNodes().size());
        cluster.runFor(Duration.ofMinutes(1));
        return List.of(Measurement.ofSeconds("creation", creationTime, 60), meter.measureRate(10_000));
    }

    /** Measures background monitoring, and then one node that is asked for the status 100 times a second. Scrapes send nothing. */
    List<Measurement> runMonitoring() {
        cluster.runFor(Duration.ofSeconds(30));
        Measurement idleRate = measureTraffic("without_monitoring");
        listNodes().forEach(node -> node.getNode().getHealthMonitor().start(() -> 0));
        Measurement monitoredRate = measureTraffic("with_monitoring");
        SimulatedNode polledNode = listNodes().getLast();
        polledNode
                .getHost()
                .getProcess()
                .getControlLoop()
                .eventLoop()
                .scheduleRepeatedly(
                        Duration.ofMillis(10), () -> polledNode.getAdmin().getStatus(_ -> {}));
        return List.of(idleRate, monitoredRate, measureTraffic("with_status_requests"));
    }

    private Measurement measureTraffic(String name) {
        TrafficMeter meter =
                new TrafficMeter(cluster.getSimulation(), listNodes().size());
        cluster.runFor(Duration.ofSeconds(27));
        return meter.measureRate(10_000).withPrefix(name);
    }

    List<Measurement> runPauses() {
        HostFaults.runPauses(
                cluster.getSimulation(),
                listNodes().stream().map(SimulatedNode::getHost).toList());
        return List.of(
                measureCounter("down_verdicts", 0),
                measureCounter("ownership_events", 0),
                measureCounter("healing_started", 0),
                measureCounter("streaming_sent_bytes", 0));
    }

    List<Measurement> runJoinsAndLeaves(int joinCount, int leaveCount, int joinRackCount) {
        TokenMap oldMap = getTokenMap();
        List<SimulatedNode> leavers = listNodes().reversed().subList(0, leaveCount);
        Workload workload = cluster.startWorkload(WORKLOAD);
        RangeWorkload rangeWorkload = new RangeWorkload(cluster, RANGE_REQUEST_INTERVAL);
        Duration moveTime = measureSettling(() -> {
            List<SimulatedNode> joiners = IntStream.range(0, joinCount)
                    .mapToObj(index -> cluster.join(cluster.getNodes().createName(index % joinRackCount)))
                    .toList();
            leavers.forEach(rangeWorkload::addKeysOf);
            rangeWorkload.start();
            leavers.forEach(node -> cluster.leave(node.getName()));
            cluster.runUntil("the joiners are members", () -> joiners.stream().allMatch(SimulatedNode::isMember));
            joiners.forEach(rangeWorkload::addKeysOf);
        });
        workload.stop();
        rangeWorkload.stop();
        rangeWorkload.readAllKeys();
        cluster.getClient().finishHistories();
        return List.of(
                Measurement.ofSeconds("settled", moveTime, Measurement.NO_LIMIT),
                new Measurement(
                        "requests",
                        (double) (workload.getSuccessCount() + rangeWorkload.getSuccessCount()),
                        Measurement.NO_LIMIT),
                new Measurement(
                        "failed_requests", (double) (workload.getFailureCount() + rangeWorkload.getFailureCount()), 0),
                records.measureMissingCopies(),
                new Measurement(
                        "streamed_over_moved",
                        sumCounter("streaming_sent_bytes") / records.countMovedBytes(oldMap),
                        1.2),
                measureCounter("down_verdicts", 0));
    }

    List<Measurement> runRackRestart() {
        TrafficMeter meter =
                new TrafficMeter(cluster.getSimulation(), listNodes().size());
        Duration restartTime =
                measureSettling(() -> cluster.getNodes().getActiveNodes(0).forEach(SimulatedNode::restart));
        return List.of(
                Measurement.ofSeconds("settled", restartTime, 30),
                meter.measureMessageCount(),
                measureCounter("streaming_sent_bytes", 0));
    }

    /** Separates random halves under load, starts two joins and a leave in each, and times P5 after the heal. */
    List<Measurement> runHalvesPartition(Duration duration) {
        List<SimulatedNode> shuffled = new ArrayList<>(listNodes());
        Collections.shuffle(shuffled, cluster.getSimulation().createRandom());
        List<SimulatedNode> side = new ArrayList<>(shuffled.subList(0, shuffled.size() / 2));
        List<SimulatedNode> otherSide = shuffled.subList(side.size(), shuffled.size());
        List<SimulatedNode> leavers = List.of(side.getFirst(), otherSide.getFirst());
        RangeWorkload rangeWorkload = new RangeWorkload(cluster, RANGE_REQUEST_INTERVAL);
        leavers.forEach(rangeWorkload::addKeysOf);
        rangeWorkload.start();
        Workload workload = cluster.startWorkload(WORKLOAD);
        side.addAll(startJoins(side.getLast()));
        startJoins(otherSide.getLast());
        cluster.getNetwork().partition(side.stream().map(SimulatedNode::getHost).toList());
        leavers.forEach(node -> cluster.leave(node.getName()));
        cluster.runFor(duration);

        long mapCount = countTokenMaps();
        cluster.getNetwork().heal();
        Duration agreementTime =
                cluster.getSimulation().runUntil("one token map", Duration.ofMinutes(2), () -> countTokenMaps() == 1);
        Duration settleTime = agreementTime.plus(measureSettling(() -> {}));
        workload.stop();
        rangeWorkload.stop();
        rangeWorkload.readAllKeys();
        cluster.getClient().finishHistories();
        return List.of(
                new Measurement("token_maps_before_heal", (double) mapCount, Measurement.NO_LIMIT),
                Measurement.ofSeconds("agreement", agreementTime, 30),
                Measurement.ofSeconds("settled", settleTime, Measurement.NO_LIMIT),
                records.measureMissingCopies(),
                measureCounter("healing_started", 0));
    }

    private List<SimulatedNode> startJoins(SimulatedNode seed) {
        List<SimulatedNode> joiners = new ArrayList<>();
        for (int rack = 0; rack < 2; rack++) {
            joiners.add(cluster.getNodes().addNode(cluster.getNodes().createName(rack)));
            joiners.getLast().setSeeds(List.of(seed));
            joiners.getLast().start();
        }
        return joiners;
    }

    private long countTokenMaps() {
        return listNodes().stream()
                .mapToLong(node -> node.getView().getTokenMap().getDigest())
                .distinct()
                .count();
    }

    private Duration measureSettling(Runnable disturbance) {
        Duration startTime = cluster.getSimulation().getScheduler().getTime();
        disturbance.run();
        cluster.awaitSettled();
        return cluster.getSimulation().getScheduler().getTime().minus(startTime);
    }

    private Measurement measureCounter(String name, double limit) {
        return new Measurement(name, sumCounter(name), limit);
    }

    private double sumCounter(String name) {
        return (double) cluster.getNodes().getAllNodes().stream()
                .mapToLong(node -> node.getHost().getMetrics().getCount(name))
                .sum();
    }

    private List<SimulatedNode> listNodes() {
        return cluster.getNodes().getRunningMembers();
    }

    private TokenMap getTokenMap() {
        return listNodes().getFirst().getView().getTokenMap();
    }
}
