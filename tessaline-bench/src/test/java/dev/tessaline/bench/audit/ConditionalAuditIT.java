package dev.tessaline.bench.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.core.ring.NodeAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The audit's conditional traffic and checks, on three processes. */
@Tag("slow")
class ConditionalAuditIT {
    private static final int CALLS_PER_PHASE = 4000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final Recording recording = new Recording();

    @Test
    void conditionalCommandsAreLinearizableWhileNodesAreKilled() throws Exception {
        recording.enableConditionalWrites();
        try (LocalCluster cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 3)) {
            List<NodeAddress> addresses = cluster.getAddresses();
            Traffic traffic = new Traffic(recording, () -> addresses);
            ConditionalMix mix = new ConditionalMix(recording, new CommandMix(recording));
            traffic.runBatches(ConditionalMix.QUIET_KEYS, mix::createPlainSet);
            traffic.startConditionalClients(mix);
            try {
                waitForSuccessfulCalls();
                NodeProcess.killAll(List.of(cluster.getNode(0)));
                waitForSuccessfulCalls();
                cluster.startStoppedNodes();
                cluster.waitUntilSettled(AuditedCluster.TIMEOUT);
                // From here on, every majority includes the restarted node.
                NodeProcess.killAll(List.of(cluster.getNode(1)));
                waitForSuccessfulCalls();
            } finally {
                traffic.stopClients();
            }
            traffic.readBackKeys(recording);
        }
        recording.writeCalls(directory.resolve("calls.jsonl.gz"));

        Map<Enum<?>, Integer> mutatedCounts = Verdict.checkRecording(recording, 100);

        assertThat(recording.getViolations()).isEmpty();
        assertThat(recording.getCalls()).anyMatch(call -> call.result().equals(Call.DISCONNECTED));
        assertThat(recording.getHashKeys().getResultCounts().get("HGETALL")).containsKey(Call.OK);
        assertThat(ReplyMutation.values()).allMatch(mutation -> mutatedCounts.getOrDefault(mutation, 0) > 0);
    }

    private void waitForSuccessfulCalls() throws Exception {
        long expectedCount = countSuccessfulCalls() + CALLS_PER_PHASE;
        Polling.waitUntil(
                expectedCount + " calls have succeeded",
                AuditedCluster.TIMEOUT,
                () -> countSuccessfulCalls() >= expectedCount);
    }

    private long countSuccessfulCalls() {
        return recording.getCalls().stream().filter(Call::isSuccessful).count();
    }
}
