package dev.tessaline.bench.scale;

import dev.tessaline.bench.scale.HostReport.NodeMetrics;
import dev.tessaline.bench.scale.HostReport.Occurrences;
import dev.tessaline.core.ring.Member;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Computes the measurements of one step from the reports of all hosts. NaN means that the awaited event did not happen. */
final class StepMeasurements {
    private static final String DOWN_TEXT = " is DOWN";
    private static final String ISOLATION_TEXT = "no member is reachable";
    private static final String UP_TEXT = " is UP";
    private static final String STATE_TEXT = " in generation ";

    private final List<HostReport> reports;
    private final List<NodeMetrics> nodes;
    private final Set<String> steadyNames;
    private final Map<String, Occurrences> events = new HashMap<>();
    private final Map<String, Double> measurements = new LinkedHashMap<>();

    private StepMeasurements(List<HostReport> reports) {
        this.reports = reports;
        this.nodes = reports.stream().flatMap(report -> report.nodes().stream()).toList();
        this.steadyNames = nodes.stream()
                .filter(NodeMetrics::steady)
                .map(NodeMetrics::name)
                .collect(Collectors.toSet());
        reports.forEach(
                report -> report.events().forEach((text, seen) -> events.merge(text, seen, Occurrences::merge)));
    }

    /** Returns the measurements by name. {@code dataBytes} is the size of one copy of the stored records. */
    static Map<String, Double> compute(List<HostReport> reports, double dataBytes) {
        StepMeasurements step = new StepMeasurements(reports);
        switch (Step.parse(reports.getFirst().step()).kind()) {
            case START, RESTART -> step.addStartMeasurements();
            case IDLE -> step.addResourceMeasurements();
            case JOIN_5_LEAVE_2 -> step.addChangeMeasurements(5, 2, dataBytes);
            case JOIN_50_LEAVE_20 -> step.addChangeMeasurements(50, 20, dataBytes);
            case CRASH, RACK_RESTART -> step.addCrashMeasurements();
            case CRASH_LOOP, LOSS, INBOUND_CUT, OUTBOUND_CUT, PAUSES -> step.addDisturbanceMeasurements();
            case RACK_PARTITION, HALVES_PARTITION, ONE_WAY_PARTITION -> step.addPartitionMeasurements();
        }
        step.addFinalState();
        return step.measurements;
    }

    private void addStartMeasurements() {
        addReadyTime(HostReport.LAUNCHED);
        measurements.put(
                "down_verdicts",
                mapNodes(node -> node.getValue(Metric.DOWN_VERDICTS)).sum());
    }

    private void addResourceMeasurements() {
        addMeanAndMax(
                "membership_payload_bytes_per_second",
                node -> node.getRate(Metric.GOSSIP_BYTES) + node.getRate(Metric.HEARTBEAT_BYTES));
        addMeanAndMax("sent_bytes_per_second", node -> node.getRate(Metric.SENT_BYTES));
        addMeanAndMax("cpu_percent", node -> node.getRate(Metric.CPU_MILLIS) / 10);
        addMeanAndMax("resident_mb", node -> node.getValue(Metric.RESIDENT_KIB) * 1024 / 1e6);
        addMeanAndMax("heap_mb", node -> node.getValue(Metric.HEAP_BYTES) / 1e6);
        addMeanAndMax("threads", node -> node.getValue(Metric.THREADS));
        addMeanAndMax("connections", node -> node.getValue(Metric.CONNECTIONS));
        addMeanAndMax("intervals", node -> node.getValue(Metric.INTERVALS));
    }

    private void addChangeMeasurements(int joinCount, int leaveCount, double dataBytes) {
        addReadyTime(HostReport.LAUNCHED);
        addDisturbanceMeasurements();
        measurements.put(
                "slowest_propagation_seconds",
                selectEvents(STATE_TEXT)
                        .mapToDouble(seen -> (seen.lastMillis() - seen.firstMillis()) / 1000.0)
                        .max()
                        .orElse(Double.NaN));
        // Shares are even, so each joiner and each leaver moves the mean share of a node.
        double finalCount = reports.getFirst().memberCount();
        double movedShare = joinCount / finalCount + leaveCount / (finalCount - joinCount + leaveCount);
        measurements.put(
                "streamed_over_moved",
                sumIncreases(Metric.STREAMED_BYTES) / (movedShare * Member.RACK_COUNT * dataBytes));
        measurements.put(
                "fullest_over_mean",
                reports.stream().mapToDouble(HostReport::ownershipRatio).max().orElseThrow());
    }

    private void addCrashMeasurements() {
        addTimeUntilLast(
                "detection_seconds", getMarks(HostReport.KILLED).min().orElse(Double.NaN), selectEvents(DOWN_TEXT));
        measurements.put(
                "missing_verdicts",
                selectEvents(DOWN_TEXT)
                        .mapToDouble(seen -> Math.max(0, steadyNames.size() - seen.count()))
                        .sum());
        addReadyTime(HostReport.LAUNCHED);
        addDisturbanceMeasurements();
    }

    private void addDisturbanceMeasurements() {
        measurements.put("nodes_marked_down", (double) selectEvents(DOWN_TEXT).count());
        measurements.put("healthy_nodes_marked_down", (double) steadyNames.stream()
                .filter(name -> events.containsKey("member " + name + DOWN_TEXT))
                .count());
        measurements.put("healing_exclusions", sumIncreases(Metric.HEALING_EXCLUSIONS));
        measurements.put("ownership_events", sumIncreases(Metric.OWNERSHIP_EVENTS));
        measurements.put("streamed_bytes", sumIncreases(Metric.STREAMED_BYTES));
        addMeanAndMax("gossip_bytes_per_second", node -> node.getRate(Metric.GOSSIP_BYTES));
    }

    private void addPartitionMeasurements() {
        double healedMillis = getMarks(HostReport.HEALED).min().orElse(Double.NaN);
        List<Occurrences> changes = selectEvents(STATE_TEXT)
                .filter(seen -> (double) seen.firstMillis() < healedMillis)
                .toList();
        measurements.put("changes_during_partition", (double) changes.size());
        addTimeUntilLast("agreement_seconds", healedMillis, changes.stream());
        addTimeUntilLast("all_up_seconds", healedMillis, selectEvents(UP_TEXT));
        measurements.put("nodes_marked_down_after_healing", (double) selectEvents(DOWN_TEXT)
                .filter(seen -> (double) seen.lastMillis() > healedMillis)
                .count());
        addReadyTime(HostReport.HEALED);
    }

    /** Adds what must be true after every step. */
    private void addFinalState() {
        measurements.put(
                "isolated_nodes",
                selectEvents(ISOLATION_TEXT).mapToDouble(Occurrences::count).sum());
        measurements.put("final_token_maps", (double)
                nodes.stream().map(NodeMetrics::tokenMapDigest).distinct().count());
        measurements.put(
                "final_unready_nodes",
                reports.getFirst().memberCount()
                        - mapNodes(node -> node.getValue(Metric.READY)).sum());
        measurements.put(
                "final_down_nodes",
                mapNodes(node -> node.getValue(Metric.MEMBERS_DOWN)).max().orElseThrow());
        measurements.put(
                "final_gossip_entries",
                mapNodes(node -> node.getValue(Metric.MEMBERS)).max().orElseThrow());
        measurements.put("final_outdated_views", countOutdatedViews());
    }

    /** Counts how often a steady node has not logged the last state or generation of a member. */
    private double countOutdatedViews() {
        Map<String, Occurrences> lastChangeByName = new HashMap<>();
        events.forEach((text, seen) -> {
            if (text.contains(STATE_TEXT)) {
                lastChangeByName.merge(
                        text.substring(0, text.indexOf(" is ")),
                        seen,
                        (first, second) -> first.firstMillis() > second.firstMillis() ? first : second);
            }
        });
        return lastChangeByName.values().stream()
                .mapToDouble(seen -> steadyNames.size() - seen.count())
                .sum();
    }

    private void addReadyTime(String startMark) {
        boolean allReady = getMarks(HostReport.READY).count() == reports.size();
        double readyMillis = allReady ? getMarks(HostReport.READY).max().orElseThrow() : Double.NaN;
        measurements.put(
                "ready_seconds", (readyMillis - getMarks(startMark).max().orElse(Double.NaN)) / 1000);
    }

    private void addTimeUntilLast(String name, double fromMillis, Stream<Occurrences> selected) {
        measurements.put(
                name,
                (selected.mapToDouble(seen -> (double) seen.lastMillis()).max().orElse(Double.NaN) - fromMillis)
                        / 1000);
    }

    private void addMeanAndMax(String name, ToDoubleFunction<NodeMetrics> value) {
        measurements.put("mean_" + name, mapNodes(value).average().orElseThrow());
        measurements.put("max_" + name, mapNodes(value).max().orElseThrow());
    }

    private Stream<Occurrences> selectEvents(String text) {
        return events.entrySet().stream()
                .filter(event -> event.getKey().contains(text))
                .map(Map.Entry::getValue);
    }

    private DoubleStream getMarks(String name) {
        return reports.stream()
                .flatMap(report -> Stream.ofNullable(report.marks().get(name)))
                .mapToDouble(Long::doubleValue);
    }

    private double sumIncreases(Metric metric) {
        return mapNodes(node -> node.getIncrease(metric)).sum();
    }

    private DoubleStream mapNodes(ToDoubleFunction<NodeMetrics> value) {
        return nodes.stream().mapToDouble(value);
    }
}
