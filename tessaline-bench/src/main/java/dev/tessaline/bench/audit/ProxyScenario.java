package dev.tessaline.bench.audit;

import static dev.tessaline.bench.audit.AuditedCluster.TIMEOUT;
import static dev.tessaline.bench.audit.AuditedCluster.sleepSeconds;

import dev.tessaline.bench.audit.AuditedCluster.Action;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.faults.LinkCapacity;
import dev.tessaline.bench.faults.PrivateNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * All clients use proxies, through each fault of a node or rack, and through crashes, pauses and wrong clocks of the
 * proxies. No read or blind write may fail at a proxy that runs. A forwarded conditional write may.
 */
final class ProxyScenario {
    private static final int FAULT_SECONDS = 8;
    private static final Duration YEAR = Duration.ofDays(365);

    private final AuditedCluster audit;
    private final PrivateNetwork network;
    private final List<NodeProcess> proxies;

    ProxyScenario(AuditedCluster audit) {
        this.audit = audit;
        this.network = audit.testbed.getNetwork();
        this.proxies = audit.cluster.getProxies();
    }

    void injectFaults() throws IOException, InterruptedException {
        injectNodeFaults();
        injectProxyFaults();
    }

    private void injectNodeFaults() throws IOException, InterruptedException {
        List<NodeProcess> nodes = audit.cluster.getNodes();
        runFault(nodes.get(0) + " is killed", () -> audit.killNodes(nodes.subList(0, 1)), () -> {});
        runFault(
                nodes.get(1) + " dies silently",
                () -> {
                    network.disconnectNode(nodes.get(1));
                    audit.killNodes(nodes.subList(1, 2));
                },
                () -> network.reconnectNode(nodes.get(1)));
        expectServed(nodes.get(2) + " pauses", proxies, () -> pauseProcess(nodes.get(2), 2));
        runFault(
                nodes.get(3) + " is disconnected",
                () -> network.disconnectNode(nodes.get(3)),
                () -> network.reconnectNode(nodes.get(3)));
        expectServed(nodes.get(4) + " is cut off from its peers", proxies, () -> {
            PrivateNetwork.Partition partition = audit.isolateNodes(nodes.subList(4, 5));
            sleepSeconds(FAULT_SECONDS);
            network.healPartition(partition);
            audit.restoreCluster();
        });
        runFault(
                nodes.get(5) + " has a slow disk",
                () -> audit.testbed.getPreloadedFaults().delaySyncs(nodes.get(5).getAddress()),
                () -> audit.testbed
                        .getPreloadedFaults()
                        .restoreSyncs(nodes.get(5).getAddress()));
        runFault(
                nodes.get(0) + " has a slow link",
                () -> network.limitLink(nodes.get(0), new LinkCapacity(20, 0)),
                () -> network.restoreLink(nodes.get(0)));
        expectServed("the nodes restart in turn", proxies, () -> {
            for (NodeProcess node : nodes) {
                node.terminate();
                node.start();
                node.waitUntilReady(TIMEOUT);
            }
            audit.restoreCluster();
        });
        runFault("a rack is killed", () -> audit.killNodes(audit.getRack(1)), () -> {});
    }

    private void injectProxyFaults() throws IOException, InterruptedException {
        NodeProcess faulty = proxies.getFirst();
        List<NodeProcess> others = proxies.subList(1, proxies.size());
        expectServed(faulty + " crashes and pauses", others, () -> {
            for (int count = 0; count < 4; count++) {
                restartProxy(faulty);
                sleepSeconds(3);
            }
            // The second pause outlasts the request timeout, the clients' timeout and the proxy's knowledge of the
            // time.
            pauseProcess(faulty, 2);
            pauseProcess(faulty, 12);
        });
        for (Duration offset : List.of(YEAR, Duration.ofHours(-2))) {
            expectServed("the clock of %s is off by %d h".formatted(faulty, offset.toHours()), proxies, () -> {
                audit.setClockOffset(faulty, offset);
                sleepSeconds(3);
                sendTimedCommands(faulty);
            });
            restartProxy(faulty);
            expectServed(faulty + " has started with that clock", proxies, () -> sendTimedCommands(faulty));
        }
    }

    /** The expectation includes the recovery, in which stopped nodes start again. */
    private void runFault(String situation, Action injection, Action repair) throws IOException, InterruptedException {
        expectServed(situation, proxies, () -> {
            injection.run();
            sleepSeconds(FAULT_SECONDS);
            repair.run();
            audit.restoreCluster();
        });
    }

    private void expectServed(String situation, List<NodeProcess> targets, Action action)
            throws IOException, InterruptedException {
        List<Call> conditionalWrites = audit
                .expectCalls(
                        "served while " + situation,
                        targets,
                        action,
                        call -> call.isSuccessful() || (call.isConditionalWrite() && call.isTimeout()))
                .stream()
                .filter(Call::isConditionalWrite)
                .toList();
        audit.recording.logEvent("conditional writes among them: " + Verdict.countResults(conditionalWrites));
    }

    private static void pauseProcess(NodeProcess process, int seconds) throws IOException, InterruptedException {
        process.pause();
        sleepSeconds(seconds);
        process.resume();
        sleepSeconds(3);
    }

    private void restartProxy(NodeProcess proxy) throws IOException, InterruptedException {
        audit.killNodes(List.of(proxy));
        proxy.start();
        proxy.waitUntilReady(TIMEOUT);
    }

    private void sendTimedCommands(NodeProcess proxy) throws IOException, InterruptedException {
        new TimedKeys(audit.recording, proxy, proxies.getLast()).sendCommands();
    }
}
