package dev.tessaline.bench.audit;

import static dev.tessaline.bench.audit.AuditedCluster.TIMEOUT;

import dev.tessaline.bench.cluster.ClusterStatus;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Machines die in a row, and healing replaces each by the spare of its rack. No command is given. */
final class DeathsScenario {
    private static final int DEATH_COUNT = 20;

    /** A conditional write that was forwarded to the dying node fails, and so do those that queue behind it meanwhile. */
    private static final long FORWARDING_TIMEOUT_MICROS = 2_000_000;

    static final List<String> START_ARGUMENTS = List.of("--heal-delay-ms=5000", "--heal-daily-limit=" + DEATH_COUNT);

    private final AuditedCluster audit;
    private final SplittableRandom random = new SplittableRandom(1);

    /** The spare of each rack. */
    private final List<NodeProcess> spares = new ArrayList<>();

    DeathsScenario(AuditedCluster audit) {
        this.audit = audit;
    }

    void injectFaults() throws IOException, InterruptedException {
        for (String rack : LocalCluster.RACKS) {
            spares.add(startSpare(rack));
        }
        audit.restoreCluster();
        for (int number = 1; number <= DEATH_COUNT; number++) {
            List<NodeProcess> candidates = audit.cluster.getNodesExcept(spares);
            NodeProcess victim = candidates.get(random.nextInt(candidates.size()));
            boolean silent = number % 2 == 0;
            long lastExcusedMicros = audit.recording.getTimeMicros() + FORWARDING_TIMEOUT_MICROS;
            audit.expectCalls(
                    "served while %s dies (%d of %d)".formatted(victim, number, DEATH_COUNT),
                    audit.cluster.getNodesExcept(List.of(victim)),
                    () -> runDeath(victim, silent),
                    call -> call.isSuccessful()
                            || (call.isConditionalWrite()
                                    && call.isTimeout()
                                    && call.startMicros() < lastExcusedMicros));
        }
    }

    /** A {@code silent} machine neither closes nor refuses connections, as after a loss of power. */
    private void runDeath(NodeProcess victim, boolean silent) throws IOException, InterruptedException {
        int rackIndex = LocalCluster.RACKS.indexOf(victim.getRack());
        NodeProcess spare = spares.get(rackIndex);
        long startMicros = audit.recording.getTimeMicros();
        if (silent) {
            audit.testbed.getNetwork().disconnectNode(victim);
        }
        audit.killNodes(List.of(victim));
        Polling.waitUntil(
                "%s has replaced %s".formatted(spare, victim),
                TIMEOUT,
                () -> NodeHttp.fetchStatus(spare.getAddress())
                        .filter(status -> status.underReplicatedRanges() == 0)
                        .flatMap(status -> status.findNode(spare.getName()))
                        .filter(ClusterStatus.NodeStatus::isNormalAndUp)
                        .isPresent());
        audit.recording.logEvent("three copies %d ms after the death of %s"
                .formatted((audit.recording.getTimeMicros() - startMicros) / 1000, victim));
        audit.cluster.retireNode(victim);
        victim.deleteData();
        spares.set(rackIndex, startSpare(victim.getRack()));
        audit.restoreCluster();
    }

    private NodeProcess startSpare(String rack) throws IOException, InterruptedException {
        NodeProcess spare = audit.cluster.addSpare(rack);
        audit.recording.logEvent("start the spare " + spare);
        spare.start();
        return spare;
    }
}
