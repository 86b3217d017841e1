package dev.tessaline.simulator.cluster;

import dev.tessaline.core.node.status.ClusterStatus;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.simulator.node.NodeObserver;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Writes what happens in a cluster as text, with node names instead of ids. Tracing does not change a run. */
public final class ClusterTracer implements NodeObserver {
    private final SimulatedCluster cluster;
    private final TokenRange range;
    private final Map<String, String> namesById = new HashMap<>();
    private final Map<SimulatedNode, List<Interval<ReplicaState>>> lastIntervals = new HashMap<>();

    /** Traces the log, and the range states and records of the tokens in {@code range}. */
    public ClusterTracer(SimulatedCluster cluster, TokenRange range, Consumer<String> output) {
        this.cluster = cluster;
        this.range = range;
        cluster.getSimulation().setLogListener(line -> output.accept(replaceIds(line)));
        cluster.getNodes().addObserver(this);
    }

    public void traceMessages() {
        cluster.getNetwork().addSendListener(packet -> cluster.getSimulation().log("network", packet.toString()));
    }

    /** Writes the moves in progress of every running member. This advances the simulation. */
    public void traceMoves() {
        for (SimulatedNode node :
                cluster.getNodes().getRunningMembers().stream().limit(1).toList()) {
            for (ClusterStatus.MemberStatus status :
                    cluster.getStatus(node.getName()).nodes()) {
                cluster.getSimulation()
                        .log(
                                "status",
                                "%s %s %s"
                                        .formatted(
                                                status.member().name(),
                                                status.member().state(),
                                                status.report()));
            }
        }
    }

    @Override
    public void onRangesChanged(SimulatedNode node) {
        List<Interval<ReplicaState>> intervals =
                node.isRunning() ? node.getStates().getIntervals(range) : List.of();
        List<Interval<ReplicaState>> previous = lastIntervals.put(node, intervals);
        for (Interval<ReplicaState> interval : intervals) {
            if (previous == null || !previous.contains(interval)) {
                ReplicaState state = interval.value();
                log(
                        node,
                        "publishes %s %s %s"
                                .formatted(
                                        interval.range(),
                                        state.voting() ? "VOTING" : state.role(),
                                        state.descriptor()));
            }
        }
    }

    @Override
    public void onRecordStored(SimulatedNode node, KeyedValue record) {
        if (range.contains(record.key().getToken())) {
            log(node, "stores %s %s".formatted(record.key(), record.value()));
        }
    }

    @Override
    public void onRecordsErased(SimulatedNode node) {
        log(
                node,
                "erases records, and retains "
                        + node.getDisk().getImage().getRecords().keySet().stream()
                                .filter(key -> range.contains(key.getToken()))
                                .count());
    }

    private String replaceIds(String line) {
        for (SimulatedNode node : cluster.getNodes().getRunningMembers()) {
            namesById.put(node.getId().toString(), node.getName());
        }
        String result = line;
        for (Map.Entry<String, String> name : namesById.entrySet()) {
            result = result.replace(name.getKey(), name.getValue());
        }
        return result;
    }

    private void log(SimulatedNode node, String message) {
        cluster.getSimulation().log(node.getName(), message);
    }
}
