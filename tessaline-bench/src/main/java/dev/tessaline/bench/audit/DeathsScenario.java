package dev.tessaline.bench.audit;

import static dev.tessaline.bench.audit.AuditedCluster.TIMEOUT;

import dev.tessaline.bench.cluster.ClusterStatus;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Machines die in a row, and healing replaces each by the spare of its rack. No command is given. */
final class DeathsScenario {
    private static final int DEATH_COUNT = 20;

    /** A write is forwarded only to a node that has answered within the longest hedge delay, which is below this. */
    private static final long MAX_TICKET_AGE_MICROS = 250_000;

    /** The check of a death begins this long before it, so that it covers the calls that are running then. */
    private static final Duration LEAD_TIME = Duration.ofSeconds(2);

    static final List<String> START_ARGUMENTS = List.of("--heal-delay-ms=5000", "--heal-daily-limit=" + DEATH_COUNT);

    private final AuditedCluster audit;
    private final SplittableRandom random = new SplittableRandom(1);

    /** The spare of each rack. */
    private final List<NodeProcess> spares = new ArrayList<>();

    /** The last death lies between these times. */
    private long deathStartMicros;

    private long deathEndMicros;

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
            audit.expectCalls(
                    "served while %s dies (%d of %d)".formatted(victim, number, DEATH_COUNT),
                    audit.cluster.getNodesExcept(List.of(victim)),
                    () -> runDeath(victim, silent),
                    call -> call.isSuccessful() || isLostWithHome(call));
        }
    }

    /** Returns whether {@code call} may have been forwarded to the node that has died. */
    private boolean isLostWithHome(Call call) {
        return call.isConditionalWrite()
                && call.result().equals("UNCERTAIN")
                && call.startMicros() < deathEndMicros + MAX_TICKET_AGE_MICROS
                && call.endMicros() > deathStartMicros;
    }

    /** A {@code silent} machine neither closes nor refuses connections, as after a loss of power. */
    private void runDeath(NodeProcess victim, boolean silent) throws IOException, InterruptedException {
        int rackIndex = LocalCluster.RACKS.indexOf(victim.getRack());
        NodeProcess spare = spares.get(rackIndex);
        Thread.sleep(LEAD_TIME);
        deathStartMicros = audit.recording.getTimeMicros();
        if (silent) {
            audit.testbed.getNetwork().disconnectNode(victim);
        }
        audit.killNodes(List.of(victim));
        deathEndMicros = audit.recording.getTimeMicros();
        Polling.waitUntil(
                "%s has replaced %s".formatted(spare, victim),
                TIMEOUT,
                () -> NodeHttp.fetchStatus(spare.getAddress())
                        .filter(status -> status.underReplicatedRanges() == 0)
                        .flatMap(status -> status.findNode(spare.getName()))
                        .filter(ClusterStatus.NodeStatus::isNormalAndUp)
                        .isPresent());
        audit.recording.logEvent("three copies %d ms after the death of %s"
                .formatted((audit.recording.getTimeMicros() - deathStartMicros) / 1000, victim));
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
