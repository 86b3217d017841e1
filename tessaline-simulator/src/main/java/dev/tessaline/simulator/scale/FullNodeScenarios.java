package dev.tessaline.simulator.scale;

import dev.tessaline.core.node.context.ProtocolSettings;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenChoices;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.client.Workload;
import dev.tessaline.simulator.client.WorkloadSettings;
import dev.tessaline.simulator.client.WorkloadSettings.RequestKind;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.node.ClusterSettings;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Scenarios on complete nodes with the product's settings, under the simulator's safety checkers. */
final class FullNodeScenarios {
    private static final int RECORDS_PER_NODE = 100;
    private static final int VALUE_BYTES = 512;
    private static final WorkloadSettings WORKLOAD = new WorkloadSettings(
            2000, Duration.ofMillis(10), List.of(RequestKind.GET, RequestKind.GET, RequestKind.SET));

    private final SimulatedCluster cluster;
    private final Duration creationTime;
    private final List<KeyedValue> records = new ArrayList<>();

    FullNodeScenarios(long seed, int nodeCount) {
        this(seed, nodeCount, TokenScheme.GROUPED);
    }

    FullNodeScenarios(long seed, int nodeCount, TokenScheme scheme) {
        this.cluster = new SimulatedCluster(seed, createSettings(TokenChoices.MAX_TOKEN_COUNT));
        cluster.initialize(nodeCount, scheme);
        cluster.awaitSettled();
        this.creationTime = cluster.getSimulation().getScheduler().getTime();
        storeRecords(nodeCount * RECORDS_PER_NODE);
    }

    static SimulatedCluster createCluster(long seed, int nodeCount, int tokenCount) {
        return SimulatedCluster.create(seed, nodeCount, createSettings(tokenCount));
    }

    static ClusterSettings createSettings(int tokenCount) {
        ProtocolSettings defaults = ClusterSettings.DEFAULT.protocol();
        ProtocolSettings protocol = new ProtocolSettings(
                SharedTokenMaps.addTo(defaults.membership()),
                defaults.ownership(),
                defaults.replication(),
                defaults.repair());
        return ClusterSettings.DEFAULT.withTokenCount(tokenCount).withProtocol(protocol);
    }

    /** Puts records directly on their replicas' disks, so that moves have something to stream. */
    private void storeRecords(int recordCount) {
        Map<NodeId, SimulatedNode> nodesById =
                listNodes().stream().collect(Collectors.toMap(SimulatedNode::getId, node -> node));
        TokenMap map = getTokenMap();
        VersionedValue value = new VersionedValue(
                new Version(SimulatedHost.START_WALL_TIME_MICROS, 1), new byte[VALUE_BYTES], VersionedValue.NO_EXPIRY);
        for (int index = 0; index < recordCount; index++) {
            KeyedValue record = new KeyedValue(Key.of("cold-" + index), value);
            records.add(record);
            for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
                Objects.requireNonNull(nodesById.get(map.getTarget(record.key().getToken(), rack)))
                        .getDisk()
                        .mergeRecord(record);
            }
        }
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
                measureCounter("streaming_sent_bytes", 0));
    }

    List<Measurement> runJoinsAndLeaves(int joinCount, int leaveCount, int joinRackCount) {
        TokenMap oldMap = getTokenMap();
        List<SimulatedNode> leavers = listNodes().reversed().subList(0, leaveCount);
        Workload workload = cluster.startWorkload(WORKLOAD);
        Duration moveTime = measureSettling(() -> {
            for (int index = 0; index < joinCount; index++) {
                cluster.join(cluster.getNodes().createName(index % joinRackCount));
            }
            leavers.forEach(node -> cluster.leave(node.getName()));
        });
        finishWorkload(workload);
        return List.of(
                Measurement.ofSeconds("settled", moveTime, Measurement.NO_LIMIT),
                new Measurement("failed_requests", (double) workload.getFailureCount(), 0),
                new Measurement(
                        "streamed_over_moved", sumCounter("streaming_sent_bytes") / countMovedBytes(oldMap), 1.2),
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

    private void finishWorkload(Workload workload) {
        workload.stop();
        cluster.getClient().finishHistories();
    }

    private Duration measureSettling(Runnable disturbance) {
        Duration startTime = cluster.getSimulation().getScheduler().getTime();
        disturbance.run();
        cluster.awaitSettled();
        return cluster.getSimulation().getScheduler().getTime().minus(startTime);
    }

    private double countMovedBytes(TokenMap oldMap) {
        TokenMap newMap = getTokenMap();
        double movedBytes = 0;
        for (KeyedValue record : records) {
            long token = record.key().getToken();
            for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
                movedBytes +=
                        oldMap.getTarget(token, rack).equals(newMap.getTarget(token, rack)) ? 0 : record.getSizeBytes();
            }
        }
        return movedBytes;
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
