package dev.tessaline.bench.audit;

import dev.tessaline.bench.cluster.ClusterStatus;
import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.bench.faults.PrivateNetwork;
import dev.tessaline.bench.faults.ReplicaAudit;
import dev.tessaline.bench.faults.Testbed;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The steps and expectations that scenarios are written in. Confined to the controlling thread. */
final class AuditedCluster {
    static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** No stall of the machine excuses a later error. */
    private static final long MAX_REPLY_MICROS = 2_500_000;

    /** The default request timeout of 1.8 s, and time to deliver the reply. A later one needs a measured stall of the machine. */
    private static final long MAX_USUAL_REPLY_MICROS = 1_900_000;

    private static final int MAX_SECONDS_WITH_LATE_REPLIES = 2;

    private static final int REPAIR_SECONDS = 15;

    /** A part of a scenario. */
    interface Action {
        void run() throws IOException, InterruptedException;
    }

    private record Incarnation(long pid, long generation) {}

    final Testbed testbed;
    final LocalCluster cluster;
    final Recording recording;
    final BulkKeys bulkKeys;

    private final Map<NodeProcess, Incarnation> incarnations = new HashMap<>();
    private final List<String> mountPoints = new ArrayList<>();
    private volatile List<NodeAddress> addresses;
    private boolean upgrading;

    AuditedCluster(Testbed testbed, Recording recording, BulkKeys bulkKeys) {
        this.bulkKeys = bulkKeys;
        this.testbed = testbed;
        this.cluster = testbed.getCluster();
        this.recording = recording;
        this.addresses = cluster.getClientAddresses();
    }

    /** Returns the proxies, or else the nodes that clients use, including those that are down or joining. Thread-safe. */
    List<NodeAddress> getAddresses() {
        return addresses;
    }

    List<NodeProcess> getRack(int index) {
        return cluster.getRackNodes(LocalCluster.RACKS.get(index % LocalCluster.RACKS.size()));
    }

    static void sleepSeconds(int seconds) throws InterruptedException {
        Thread.sleep(Duration.ofSeconds(seconds));
    }

    void killNodes(List<NodeProcess> nodes) throws IOException {
        recording.logEvent("kill " + nodes);
        for (NodeProcess node : nodes) {
            node.checkNotCrashed();
        }
        NodeProcess.killAll(nodes);
    }

    /** Starts {@code nodes}, lets the clients use them, and waits until they listen. */
    void startNodes(List<NodeProcess> nodes) throws IOException, InterruptedException {
        recording.logEvent("start " + nodes);
        for (NodeProcess node : nodes) {
            node.start();
        }
        addresses = cluster.getClientAddresses();
        for (NodeProcess node : nodes) {
            node.waitUntilListening(TIMEOUT);
        }
    }

    PrivateNetwork.Partition isolateNodes(List<NodeProcess> nodes) throws IOException, InterruptedException {
        recording.logEvent("isolate " + nodes);
        return testbed.getNetwork()
                .createPartition(nodes, cluster.getNodesExcept(nodes), PrivateNetwork.Loss.BOTH_WAYS);
    }

    void waitUntilReceiving(NodeProcess joiner) throws IOException, InterruptedException {
        Polling.waitUntil(
                joiner + " receives records",
                TIMEOUT,
                () -> NodeHttp.fetchMetric(joiner.getAddress(), "streaming_received_records_total") > 0);
    }

    void waitUntilLogged(NodeProcess node, String text) throws IOException, InterruptedException {
        String description = "%s logs '%s'".formatted(node, text);
        Polling.waitUntil(
                description, TIMEOUT, () -> Files.readString(node.getLogFile()).contains(text));
        recording.logEvent(description);
    }

    void setClockOffset(NodeProcess node, Duration offset) throws IOException {
        testbed.getPreloadedFaults().setClockOffset(node.getAddress(), offset);
    }

    /** Covers the data directory of a stopped node with an empty tmpfs, in the mount namespace of this process. */
    void mountSmallDisk(NodeProcess node) throws IOException, InterruptedException {
        mountPoints.add(node.getDataDirectory().toString());
        Commands.run("mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", mountPoints.getLast());
    }

    void unmountDisks() throws IOException, InterruptedException {
        for (String mountPoint : mountPoints) {
            Commands.run("umount", "--lazy", mountPoint);
        }
    }

    NodeProcess joinNode(int rackIndex) throws IOException, InterruptedException {
        NodeProcess node = cluster.addNode(LocalCluster.RACKS.get(rackIndex));
        recording.logEvent("join " + node);
        node.start();
        addresses = cluster.getClientAddresses();
        return node;
    }

    /** Starts the stopped nodes, waits for full replication, and checks that each new process has a higher generation. */
    void restoreCluster() throws IOException, InterruptedException {
        cluster.startStoppedNodes();
        cluster.waitUntilSettled(TIMEOUT);
        addresses = cluster.getClientAddresses();
        ClusterStatus status =
                NodeHttp.fetchStatus(cluster.getNode(0).getAddress()).orElseThrow();
        int restartCount = 0;
        for (NodeProcess node : cluster.getNodes()) {
            Incarnation current = new Incarnation(
                    node.getPid(), status.findNode(node.getName()).orElseThrow().generation());
            Incarnation previous = incarnations.put(node, current);
            if (previous != null && previous.pid() != current.pid()) {
                restartCount++;
                if (current.generation() <= previous.generation()) {
                    recording.addViolation("%s restarted from %s as %s".formatted(node, previous, current));
                }
            }
        }
        recording.logEvent("settled; compared the generations of %d restarted nodes".formatted(restartCount));
    }

    /** Stops the cluster, and expects three equal copies of each bulk key. The clients must have stopped. */
    void compareReplicas(int bulkKeyCount) throws IOException, InterruptedException {
        restoreCluster();
        sleepSeconds(REPAIR_SECONDS);
        killNodes(cluster.getNodes());
        int keyCount = ReplicaAudit.auditCluster(cluster, bulkKeyCount, BulkKeys::parseKeyIndex);
        recording.logEvent("%d bulk keys have three equal copies".formatted(keyCount));
    }

    void recordExport(NodeProcess node) throws IOException, InterruptedException {
        Path file = cluster.getDirectory().resolve("export.jsonl");
        long startMicros = recording.getTimeMicros();
        cluster.startCommand(node, "export", file.toString()).awaitSuccess(TIMEOUT);
        new KeyListings(recording).recordExport(file, startMicros);
        Files.delete(file);
        recording.logEvent("exported through " + node);
    }

    long sumMetric(String name) throws InterruptedException {
        double sum = 0;
        for (NodeAddress address : cluster.getAddresses()) {
            sum += NodeHttp.fetchMetric(address, name);
        }
        return Math.round(sum);
    }

    /** Expects success of every call to {@code nodes} that starts and ends during {@code action}. */
    void expectServed(String situation, List<NodeProcess> nodes, Action action)
            throws IOException, InterruptedException {
        expectCalls(
                "served while " + situation,
                nodes,
                action,
                call -> call.isSuccessful() || (upgrading && call.isRefusedUntilUpgrade()));
    }

    /** From now on, {@link #expectServed} accepts the refusal of a command that needs the new feature level. */
    void beginUpgrade() {
        upgrading = true;
        recording.getHashKeys().recordUpgrade();
    }

    void expectServedWithoutFault() throws IOException, InterruptedException {
        expectServed(
                "no fault is active",
                cluster.getProxies().isEmpty() ? cluster.getNodes() : cluster.getProxies(),
                () -> sleepSeconds(10));
    }

    /** Expects an error reply within the request timeout for every call to {@code nodes} during the next seconds. */
    void expectRefused(String situation, List<NodeProcess> nodes) throws IOException, InterruptedException {
        List<Call> calls;
        try (var stalls = new StallMonitor(recording::getTimeMicros)) {
            calls = expectCalls(
                    "refused in time while " + situation,
                    nodes,
                    () -> sleepSeconds(10),
                    call -> !call.isSuccessful() && endsByDeadline(call, stalls));
        }
        long lateSecondCount = calls.stream()
                .filter(call -> call.endMicros() - call.startMicros() > MAX_USUAL_REPLY_MICROS)
                .map(call -> call.endMicros() / 1_000_000)
                .distinct()
                .count();
        if (lateSecondCount > MAX_SECONDS_WITH_LATE_REPLIES) {
            recording.addViolation("errors took over %d ms in %d different seconds while %s"
                    .formatted(MAX_USUAL_REPLY_MICROS / 1000, lateSecondCount, situation));
        }
    }

    private static boolean endsByDeadline(Call call, StallMonitor stalls) {
        long stalledMicros = stalls.getStalledMicros(call.startMicros(), call.endMicros());
        return call.endMicros() - call.startMicros()
                <= Math.min(MAX_REPLY_MICROS, MAX_USUAL_REPLY_MICROS + stalledMicros);
    }

    /** Returns the calls that it has checked. It accepts any {@linkplain LostRaces lost race}. */
    List<Call> expectCalls(String expectation, List<NodeProcess> nodes, Action action, Predicate<Call> isExpected)
            throws IOException, InterruptedException {
        Set<String> nodeAddresses =
                nodes.stream().map(node -> node.getAddress().toString()).collect(Collectors.toSet());
        long startMicros = recording.getTimeMicros();
        action.run();
        List<Call> calls = recording.getCalls().stream()
                .filter(call -> call.startMicros() >= startMicros && nodeAddresses.contains(call.node()))
                .toList();
        List<Call> failing = calls.stream().filter(isExpected.negate()).toList();
        if (failing.stream().anyMatch(call -> call.isUncertain() || call.isRead())) {
            // A report is recorded only when its reply arrives.
            sleepSeconds(2);
        }
        LostRaces races = new LostRaces(recording.getCalls());
        List<Call> unexpected =
                failing.stream().filter(call -> !races.isLostRace(call)).toList();
        long maxMicros = calls.stream()
                .mapToLong(call -> call.endMicros() - call.startMicros())
                .max()
                .orElse(0);
        String summary = "%s: %d of %d calls, %d lost a race, slowest %d ms"
                .formatted(
                        expectation,
                        calls.size() - failing.size(),
                        calls.size(),
                        failing.size() - unexpected.size(),
                        maxMicros / 1000);
        if (calls.isEmpty() || !unexpected.isEmpty()) {
            recording.addViolation("%s, but not %s, such as %s"
                    .formatted(
                            summary,
                            Verdict.countResults(unexpected),
                            unexpected.stream().limit(2).toList()));
        } else {
            recording.logEvent(summary);
        }
        return calls;
    }
}
