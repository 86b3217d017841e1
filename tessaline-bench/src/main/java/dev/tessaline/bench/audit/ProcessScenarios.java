package dev.tessaline.bench.audit;

import static dev.tessaline.bench.audit.AuditedCluster.TIMEOUT;
import static dev.tessaline.bench.audit.AuditedCluster.sleepSeconds;

import dev.tessaline.bench.cluster.NodeProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Scenarios that kill, restart, pause and overload processes. */
final class ProcessScenarios {
    private ProcessScenarios() {}

    /** Large values make the log wrap every few seconds, so that kills interrupt checkpoints. */
    static void runCrashes(AuditedCluster audit) throws IOException, InterruptedException {
        for (List<NodeProcess> victims : List.of(audit.getRack(0).subList(0, 1), audit.getRack(1))) {
            audit.expectServed(victims + " crash and return", audit.cluster.getNodesExcept(victims), () -> {
                audit.killNodes(victims);
                sleepSeconds(6);
                audit.restoreCluster();
            });
        }
        restartOneOfTwoRacks(audit);
        Traffic largeValues = new Traffic(audit.recording, audit::getAddresses);
        largeValues.startClients(1, Duration.ofMillis(100), new CommandMix(audit.recording)::createLargePipeline);
        for (int round = 0; round < 3; round++) {
            sleepSeconds(5);
            audit.killNodes(audit.cluster.getNodes());
            audit.cluster.startStoppedNodes();
            audit.getRack(round).getFirst().waitUntilListening(TIMEOUT);
            audit.killNodes(audit.getRack(round));
            audit.restoreCluster();
        }
        largeValues.stopClients();
    }

    static void runRestarts(AuditedCluster audit) throws IOException, InterruptedException {
        for (NodeProcess node : audit.cluster.getNodes()) {
            audit.expectServed(node + " restarts", audit.cluster.getNodesExcept(List.of(node)), () -> {
                int exitCode = node.terminate();
                if (exitCode != 0) {
                    audit.recording.addViolation("%s exited with code %d on SIGTERM".formatted(node, exitCode));
                }
                node.start();
                node.waitUntilReady(TIMEOUT);
            });
        }
        audit.restoreCluster();
        long verdictCount = audit.sumMetric("down_verdicts_total");
        for (NodeProcess node : audit.cluster.getNodes()) {
            pauseNode(audit, node, 2);
        }
        if (audit.sumMetric("down_verdicts_total") != verdictCount) {
            audit.recording.addViolation("pauses of 2 s caused a DOWN verdict");
        }
        pauseNode(audit, audit.cluster.getNode(0), 25);
        if (audit.sumMetric("down_verdicts_total") == verdictCount) {
            audit.recording.addViolation("a pause of 25 s caused no DOWN verdict");
        }
    }

    static void runOverload(AuditedCluster audit) throws IOException, InterruptedException {
        CommandMix mix = new CommandMix(audit.recording);
        audit.expectServed("values have up to 8 MiB and commands 600 keys", audit.cluster.getNodes(), () -> {
            Traffic traffic = new Traffic(audit.recording, audit::getAddresses);
            traffic.startClients(1, Duration.ofMillis(100), mix::createLargePipeline);
            traffic.startClients(1, Duration.ofMillis(100), mix::createWidePipeline);
            sleepSeconds(15);
            traffic.stopClients();
        });
        sendOutdatedReportsForLargeValues(audit);
        Traffic singleClient =
                new Traffic(audit.recording, () -> audit.getAddresses().subList(0, 1));
        singleClient.startClients(1, Duration.ofMillis(100), mix::createLargePipeline);
        pauseNode(audit, audit.cluster.getNode(1), 10);
        singleClient.stopClients();
        Traffic largeValues = new Traffic(audit.recording, audit::getAddresses);
        largeValues.startClients(48, Duration.ofMillis(100), mix::createLargePipeline);
        largeValues.startClients(2, Duration.ofMillis(500), mix::createUnevenReads);
        pauseRackUnderOverload(audit, largeValues);
        Traffic deepPipelines =
                new Traffic(audit.recording, () -> audit.getAddresses().subList(0, 1));
        deepPipelines.startClients(48, Duration.ofMillis(500), mix::createDeepPipeline);
        pauseRackUnderOverload(audit, deepPipelines);
    }

    /** Each small report makes the replicas rewrite a large value, and the values together exceed a small node's heap. */
    private static void sendOutdatedReportsForLargeValues(AuditedCluster audit)
            throws IOException, InterruptedException {
        List<String> keys = IntStream.range(0, 200)
                .mapToObj(index -> "audit:outdated:" + index)
                .toList();
        long eventTimeMillis = audit.recording.getTimeMicros() / 1000 - 1000;
        Traffic traffic = new Traffic(audit.recording, audit::getAddresses);
        for (String key : keys) {
            traffic.runBatches(List.of(key), _ -> DataCommand.createSet(Map.of(key, CommandMix.createValue(4 << 20))));
        }
        traffic.runBatches(
                keys, key -> DataCommand.createOutdatedReport(key, CommandMix.createUniqueValue(), eventTimeMillis));
        for (String key : keys) {
            traffic.runBatches(List.of(key), _ -> DataCommand.createGet(List.of(key)));
        }
        traffic.runBatches(keys, key -> DataCommand.createDelete(List.of(key)));
        audit.restoreCluster();
    }

    private static void pauseRackUnderOverload(AuditedCluster audit, Traffic overload)
            throws IOException, InterruptedException {
        sleepSeconds(5);
        for (NodeProcess node : audit.getRack(1)) {
            node.pause();
        }
        sleepSeconds(3);
        for (NodeProcess node : audit.getRack(1)) {
            node.resume();
        }
        sleepSeconds(4);
        overload.stopClients();
        audit.restoreCluster();
        sleepSeconds(3);
        audit.expectServed("the overload is over", audit.cluster.getNodes(), () -> sleepSeconds(4));
    }

    /** The rack that returns has missed writes, and only one of the racks that have them is up. */
    static void restartOneOfTwoRacks(AuditedCluster audit) throws IOException, InterruptedException {
        audit.killNodes(audit.getRack(0));
        sleepSeconds(4);
        audit.killNodes(audit.getRack(1));
        audit.expectRefused("two racks are down", audit.getRack(2));
        for (NodeProcess node : audit.getRack(0)) {
            node.start();
        }
        for (NodeProcess node : audit.getRack(0)) {
            node.waitUntilReady(TIMEOUT);
        }
        audit.expectServed(
                "one of two racks is back", audit.cluster.getNodesExcept(audit.getRack(1)), () -> sleepSeconds(5));
        audit.restoreCluster();
    }

    private static void pauseNode(AuditedCluster audit, NodeProcess node, int seconds)
            throws IOException, InterruptedException {
        audit.expectServed(
                "%s pauses for %d s".formatted(node, seconds), audit.cluster.getNodesExcept(List.of(node)), () -> {
                    node.pause();
                    sleepSeconds(seconds);
                    node.resume();
                    sleepSeconds(1);
                });
    }
}
