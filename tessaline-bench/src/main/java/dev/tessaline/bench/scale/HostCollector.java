package dev.tessaline.bench.scale;

import dev.tessaline.bench.cluster.ClusterStatus;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.scale.HostReport.NodeMetrics;
import dev.tessaline.bench.scale.HostReport.Occurrences;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Samples this host's nodes before and after a step, and reduces their logs to a {@link HostReport}. */
final class HostCollector {
    private static final Pattern MEMBER_LINE =
            Pattern.compile("(\\S+) \\w+ \\S+: (member \\S+ is .*|no member is reachable).*");
    private static final String DIGEST_TEXT = "token map digest is ";

    private final HostRun run;
    private final Map<Integer, NodeSample> initialSamples = new HashMap<>();
    private final Map<String, Occurrences> events = new TreeMap<>();

    HostCollector(HostRun run) throws IOException, InterruptedException {
        this.run = run;
        for (int node : run.listLocalMembers()) {
            initialSamples.put(node, sampleNode(node));
        }
    }

    HostReport createReport(String step) throws IOException, InterruptedException {
        Map<Integer, NodeSample> finalSamples = new TreeMap<>();
        for (int node : run.listLocalMembers()) {
            finalSamples.put(node, sampleNode(node));
        }
        List<NodeMetrics> nodes = new ArrayList<>();
        for (Map.Entry<Integer, NodeSample> entry : finalSamples.entrySet()) {
            nodes.add(reportNode(entry.getKey(), entry.getValue()));
        }
        return new HostReport(
                step,
                run.getStartMillis(),
                run.getLayout().listMembers().size(),
                run.getMarks(),
                events,
                nodes,
                run.getHostIndex() == 0 ? fetchOwnershipRatio() : 0);
    }

    private NodeMetrics reportNode(int node, NodeSample sample) throws IOException {
        List<String> lines = Files.readAllLines(run.getProcesses().getLogFile(node), StandardCharsets.ISO_8859_1);
        String digest = lines.reversed().stream()
                .filter(line -> line.contains(DIGEST_TEXT))
                .findFirst()
                .map(line -> line.substring(line.lastIndexOf(' ') + 1))
                .orElse("none");
        NodeSample initial = initialSamples.getOrDefault(node, NodeSample.createStopped(run.getStartMillis()));
        NodeMetrics report = sample.createReport(HostLayout.getName(node), initial, run.isFaulty(node), digest);
        if (report.steady()) {
            recordEvents(lines);
        }
        return report;
    }

    private void recordEvents(List<String> lines) {
        for (String line : lines.reversed()) {
            Matcher matcher = MEMBER_LINE.matcher(line);
            if (matcher.matches()) {
                long timeMillis =
                        OffsetDateTime.parse(matcher.group(1)).toInstant().toEpochMilli();
                if (timeMillis < run.getStartMillis()) {
                    return;
                }
                events.merge(matcher.group(2), new Occurrences(timeMillis, timeMillis, 1), Occurrences::merge);
            }
        }
    }

    private NodeSample sampleNode(int node) throws IOException, InterruptedException {
        Optional<ProcessHandle> process = run.getProcesses().findProcess(node);
        return process.isPresent()
                ? NodeSample.take(process.get(), run.getLayout().getAddress(node))
                : NodeSample.createStopped(System.currentTimeMillis());
    }

    private double fetchOwnershipRatio() throws InterruptedException {
        return NodeHttp.fetchStatus(run.getLayout().getAddress(0)).stream()
                .flatMap(status -> status.nodes().stream())
                .collect(Collectors.groupingBy(
                        ClusterStatus.NodeStatus::rack,
                        Collectors.summarizingDouble(ClusterStatus.NodeStatus::ownership)))
                .values()
                .stream()
                .mapToDouble(shares -> shares.getMax() / shares.getAverage())
                .max()
                .orElse(0);
    }
}
