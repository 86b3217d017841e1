package dev.tessaline.bench.scenarios;

import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.faults.Testbed;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/** The counters of a cluster at one instant, from which the share of its bottleneck that moves use can be told. */
record ResourceUse(
        long timeNanos, Map<String, Long> cpuNanos, Map<String, Long> streamedBytes, Map<String, Long> linkBytes) {
    static ResourceUse read(Testbed testbed) throws IOException, InterruptedException {
        Map<String, Long> cpuNanos = new HashMap<>();
        Map<String, Long> streamedBytes = new HashMap<>();
        for (NodeProcess node : testbed.getCluster().getNodes()) {
            cpuNanos.put(node.getName(), node.getCpuNanos());
            double recordBytes = NodeHttp.fetchMetric(node.getAddress(), "streaming_received_bytes_total");
            double fileBytes = NodeHttp.fetchMetric(node.getAddress(), "streaming_received_file_bytes_total");
            streamedBytes.put(node.getName(), (long) (recordBytes + fileBytes));
        }
        return new ResourceUse(
                System.nanoTime(),
                cpuNanos,
                streamedBytes,
                testbed.hasNetwork() ? testbed.getNetwork().readLinkBytes() : Map.of());
    }

    String formatSince(ResourceUse start) {
        double seconds = (timeNanos - start.timeNanos) / 1e9;
        String text = "%.0f MB streamed in %.0f s, busiest node %.2f cores"
                .formatted(
                        listIncreases(start.streamedBytes, streamedBytes).sum() / 1e6,
                        seconds,
                        listIncreases(start.cpuNanos, cpuNanos).max().orElse(0) / 1e9 / seconds);
        return linkBytes.isEmpty()
                ? text
                : "%s, busiest link %.0f Mbit/s"
                        .formatted(
                                text,
                                listIncreases(start.linkBytes, linkBytes).max().orElse(0) * 8e-6 / seconds);
    }

    private static LongStream listIncreases(Map<String, Long> before, Map<String, Long> after) {
        return after.entrySet().stream().mapToLong(entry -> entry.getValue() - before.getOrDefault(entry.getKey(), 0L));
    }
}
