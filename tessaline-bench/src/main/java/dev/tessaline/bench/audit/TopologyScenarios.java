package dev.tessaline.bench.audit;

import static dev.tessaline.bench.audit.AuditedCluster.TIMEOUT;
import static dev.tessaline.bench.audit.AuditedCluster.sleepSeconds;

import dev.tessaline.bench.cluster.AdminCommand;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.bench.faults.PrivateNetwork;
import dev.tessaline.bench.faults.PrivateNetwork.Loss;
import dev.tessaline.bench.faults.PrivateNetwork.Partition;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Scenarios that change the members or the network between them. */
final class TopologyScenarios {
    private static final Duration AGREEMENT_TIMEOUT = Duration.ofSeconds(30);

    private TopologyScenarios() {}

    static void runMoves(AuditedCluster audit) throws IOException, InterruptedException {
        List<NodeProcess> founders = audit.cluster.getNodes();
        NodeProcess contact = founders.getLast();
        audit.expectServed("five nodes join and two leave", founders.subList(2, founders.size()), () -> {
            for (int index = 0; index < 5; index++) {
                audit.joinNode(index % 3);
            }
            AdminCommand firstLeave = audit.cluster.startCommand(founders.get(0), "leave");
            AdminCommand secondLeave = audit.cluster.startCommand(founders.get(1), "leave");
            sleepSeconds(4);
            audit.recordExport(contact);
            finishLeave(audit, founders.get(0), firstLeave);
            finishLeave(audit, founders.get(1), secondLeave);
            audit.restoreCluster();
        });
        NodeProcess removed = founders.get(2);
        audit.expectServed("a dead node is removed", audit.cluster.getNodesExcept(List.of(removed)), () -> {
            audit.cluster.retireNode(removed);
            audit.cluster.waitUntilDown(contact, removed, TIMEOUT);
            AdminCommand removal = audit.cluster.startCommand(contact, "remove", removed.getName());
            audit.recordExport(contact);
            removal.awaitSuccess(TIMEOUT);
            audit.restoreCluster();
        });
        NodeProcess joiner = audit.joinNode(0);
        audit.waitUntilReceiving(joiner);
        audit.killNodes(audit.cluster.getNodes());
    }

    /** Replaces a running and then a dead node. Each successor crashes during its transfer. */
    static void runReplacements(AuditedCluster audit) throws IOException, InterruptedException {
        NodeProcess running = audit.getRack(0).getFirst();
        audit.expectServed("a running node is replaced", audit.cluster.getNodesExcept(List.of(running)), () -> {
            startAndCrashSuccessor(audit, running);
            retireLeaver(audit, running);
            audit.restoreCluster();
        });
        NodeProcess dead = audit.getRack(1).getFirst();
        audit.expectServed("a dead node is replaced", audit.cluster.getNodesExcept(List.of(dead)), () -> {
            audit.cluster.retireNode(dead);
            startAndCrashSuccessor(audit, dead);
            audit.restoreCluster();
        });
    }

    private static void startAndCrashSuccessor(AuditedCluster audit, NodeProcess predecessor)
            throws IOException, InterruptedException {
        NodeProcess successor = audit.cluster.addNode(predecessor.getRack());
        successor.setOption("--replace", predecessor.getName());
        audit.startNodes(List.of(successor));
        audit.waitUntilReceiving(successor);
        audit.killNodes(List.of(successor));
        audit.startNodes(List.of(successor));
    }

    static void runPartitions(AuditedCluster audit) throws IOException, InterruptedException {
        PrivateNetwork network = audit.testbed.getNetwork();
        int rackIndex = 0;
        for (Loss loss : Loss.values()) {
            List<NodeProcess> rack = audit.getRack(rackIndex++);
            List<NodeProcess> others = audit.cluster.getNodesExcept(rack);
            audit.expectServed("%s are cut off (%s)".formatted(rack, loss), others, () -> {
                Partition partition = network.createPartition(rack, others, loss);
                if (loss == Loss.DATAGRAMS) {
                    audit.expectServed("only datagrams are lost", rack, () -> sleepSeconds(15));
                    expectBlockedUdpReported(audit, rack.getFirst());
                } else {
                    audit.expectRefused("cut off", rack);
                }
                healPartition(audit, partition);
                audit.restoreCluster();
            });
        }
        Partition bridge = network.createPartition(audit.getRack(0), audit.getRack(1), Loss.BOTH_WAYS);
        audit.expectServed("two racks reach only the third", audit.cluster.getNodes(), () -> sleepSeconds(12));
        healPartition(audit, bridge);
        audit.restoreCluster();
        leaveOnBothSides(audit);
    }

    private static void leaveOnBothSides(AuditedCluster audit) throws IOException, InterruptedException {
        List<NodeProcess> rack = audit.getRack(0);
        List<NodeProcess> others = audit.cluster.getNodesExcept(rack);
        Partition partition = audit.testbed.getNetwork().createPartition(rack, others, Loss.BOTH_WAYS);
        AdminCommand minorityLeave = audit.cluster.startCommand(rack.getFirst(), "leave");
        AdminCommand majorityLeave = audit.cluster.startCommand(others.getFirst(), "leave");
        sleepSeconds(20);
        if (haveEqualDigests(audit)) {
            audit.recording.addViolation("expected different token maps after a leave on each side of a partition");
        }
        healPartition(audit, partition);
        finishLeave(audit, rack.getFirst(), minorityLeave);
        finishLeave(audit, others.getFirst(), majorityLeave);
    }

    static void finishLeave(AuditedCluster audit, NodeProcess node, AdminCommand leave)
            throws IOException, InterruptedException {
        leave.awaitSuccess(TIMEOUT);
        retireLeaver(audit, node);
    }

    private static void retireLeaver(AuditedCluster audit, NodeProcess node) throws InterruptedException {
        int exitCode = node.awaitExit(TIMEOUT);
        if (exitCode != 0) {
            audit.recording.addViolation("%s exited with code %d after it left".formatted(node, exitCode));
        }
        audit.cluster.retireNode(node);
    }

    static void healPartition(AuditedCluster audit, Partition partition) throws IOException, InterruptedException {
        audit.testbed.getNetwork().healPartition(partition);
        long startMicros = audit.recording.getTimeMicros();
        Polling.waitUntil("all running nodes have equal digests", AGREEMENT_TIMEOUT, () -> haveEqualDigests(audit));
        audit.recording.logEvent(
                "digests agree %d ms after healing".formatted((audit.recording.getTimeMicros() - startMicros) / 1000));
    }

    private static boolean haveEqualDigests(AuditedCluster audit) throws InterruptedException {
        Set<String> digests = new HashSet<>();
        for (NodeProcess node : audit.cluster.getNodes()) {
            if (node.isRunning()) {
                digests.add(NodeHttp.fetchStatus(node.getAddress())
                        .map(status -> status.tokenMapDigest() + "/" + status.pendingRangesDigest())
                        .orElse("no answer from " + node));
            }
        }
        return digests.size() == 1;
    }

    private static void expectBlockedUdpReported(AuditedCluster audit, NodeProcess node)
            throws IOException, InterruptedException {
        for (String path : List.of("/ready", "/status")) {
            String body = NodeHttp.fetchBody(node.getAddress(), path).orElse("");
            if (!body.contains("UDP") || body.contains("KEYS_UNAVAILABLE")) {
                audit.recording.addViolation(
                        "%s of %s does not report a serving node without UDP".formatted(path, node));
            }
        }
    }
}
