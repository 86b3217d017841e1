package dev.tessaline.bench.scale;

import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.scale.HostReport.NodeMetrics;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;

/** The metrics of one node at one time. {@code pid} is 0 if the node is not running. */
record NodeSample(long pid, long timeMillis, Map<Metric, Double> values) {
    static NodeSample createStopped(long timeMillis) {
        return new NodeSample(0, timeMillis, Map.of());
    }

    static NodeSample take(ProcessHandle process, NodeAddress address) throws IOException, InterruptedException {
        String text = NodeHttp.fetchBody(address, "/metrics").orElse("")
                + Files.readString(Path.of("/proc", Long.toString(process.pid()), "status"))
                + "CpuMillis: "
                + process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
        Map<Metric, Double> values = new EnumMap<>(Metric.class);
        for (Metric metric : Metric.values()) {
            values.put(metric, metric.parseValue(text));
        }
        return new NodeSample(process.pid(), System.currentTimeMillis(), values);
    }

    NodeMetrics createReport(String name, NodeSample earlier, boolean faulty, String tokenMapDigest) {
        boolean sameProcess = pid != 0 && pid == earlier.pid;
        Map<Metric, Double> increases = new HashMap<>(values);
        if (sameProcess) {
            earlier.values.forEach((metric, value) -> increases.merge(metric, -value, Double::sum));
        }
        return new NodeMetrics(
                name,
                sameProcess && !faulty,
                tokenMapDigest,
                (timeMillis - earlier.timeMillis) / 1000.0,
                values,
                increases);
    }
}
