package dev.tessaline.simulator.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.liveness.MembershipSettings;
import dev.tessaline.core.node.context.ProtocolSettings;
import dev.tessaline.core.ownership.settings.OwnershipSettings;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.wire.WireWriter;
import dev.tessaline.simulator.client.Workload;
import dev.tessaline.simulator.client.WorkloadSettings;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.disk.StagingArea;
import dev.tessaline.simulator.node.ClusterSettings;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A wiped node rebuilds from the files of a witness. */
@Tag("slow")
class StoreCloneScenariosTest {
    private static final int KEY_COUNT = 400;

    /** A clone takes a few seconds. */
    private static final RepairSettings.Streaming STREAMING =
            new RepairSettings.Streaming(256, 16_384, 1, 128, 1, 10_000, Duration.ofSeconds(3));

    private final SimulatedCluster cluster = createCluster();
    private final SimulatedNode receiver = cluster.getNode("a1");
    private final List<SimulatedNode> witnesses = List.of(cluster.getNode("b1"), cluster.getNode("c1"));

    @BeforeEach
    void writeKeysAndWipeReceiver() {
        witnesses.forEach(witness -> witness.getDisk().getStagingArea().setDamageProbability(0));
        IntStream.range(0, KEY_COUNT).forEach(index -> cluster.set("b1", "key" + index));
        cluster.delete("b1", "key0");
        cluster.runFor(Duration.ofSeconds(5));
        receiver.restartWithDisk(SimulatedDisk::wipe);
    }

    @Test
    void theCloneHasEveryRecordAndPromiseAndNoKeyIsCompared() {
        cluster.awaitSettled();

        assertThat(getCount(receiver, "streaming_clones")).isEqualTo(1);
        assertThat(getCount(receiver, "streaming_received_records")).isZero();
        assertThat(getCount(receiver, "repair_compared_keys")).isZero();
        assertThat(receiver.getDisk().getStagingArea().getSizeBytes()).isZero();
        assertThat(receiver.getDisk().getImage().getRecords())
                .hasSize(KEY_COUNT)
                .isEqualTo(witnesses.getFirst().getDisk().getImage().getRecords());
        cluster.verifyFinalState();
    }

    @Test
    void writesDuringTheCloneSucceedAndArrive() {
        Workload workload = cluster.startWorkload(WorkloadSettings.DEFAULT);
        cluster.awaitSettled();

        assertThat(getCount(receiver, "streaming_clones")).isEqualTo(1);
        assertThat(workload.getFailingCoordinators()).doesNotContainAnyElementsOf(witnesses);
        cluster.verifyFinalState();
    }

    @Test
    void aCloneResumesAfterEitherEndRestarts() {
        long storeBytes = computeFileBytes();
        waitForStagedBytes(storeBytes / 2);
        receiver.restart();
        long earlierBytes = getCount(receiver, "streaming_received_file_bytes");
        waitForStagedBytes(storeBytes * 3 / 4);
        findSource().restart();
        cluster.awaitSettled();

        // Each interruption repeats at most the one file in progress, of four.
        assertThat(getCount(receiver, "streaming_clones")).isEqualTo(1);
        assertThat(getCount(receiver, "streaming_received_file_bytes") - earlierBytes)
                .isLessThan(storeBytes);
        cluster.verifyFinalState();
    }

    @Test
    void filesThatWereTruncatedDuringARestartAreFetchedAgain() {
        waitForStagedBytes(computeFileBytes() / 2);
        receiver.restartWithDisk(disk -> disk.getStagingArea().truncateFiles());
        cluster.awaitSettled();

        assertThat(getCount(receiver, "streaming_clones")).isEqualTo(1);
        cluster.verifyFinalState();
    }

    @Test
    void aSourceWithACorruptFileIsReplacedByTheOtherWitness() {
        waitForStagedBytes(1);
        SimulatedNode source = findSource();
        source.getDisk().getStagingArea().setDamageProbability(1);
        cluster.awaitSettled();

        assertThat(getCount(receiver, "streaming_clones")).isEqualTo(1);
        witnesses.forEach(witness ->
                assertThat(getCount(witness, "streaming_sent_file_bytes")).isPositive());
        cluster.verifyFinalState();
    }

    @Test
    void aSourceVerifiesACorruptFileOnceTheReceiverVotes() {
        waitForStagedBytes(1);
        StagingArea sourceFiles = findSource().getDisk().getStagingArea();
        sourceFiles.setDamageProbability(1);

        cluster.runUntil(
                "the source verifies a file",
                () -> !sourceFiles.getVerifiedTables().isEmpty());

        assertThat(getCount(receiver, "streaming_clones")).isEqualTo(1);
        cluster.runFor(Duration.ofMinutes(2));
        assertThat(sourceFiles.getVerifiedTables()).doesNotHaveDuplicates();
    }

    @Test
    void recordsAreStreamedIfBothWitnessesHaveCorruptFiles() {
        witnesses.forEach(witness -> witness.getDisk().getStagingArea().setDamageProbability(1));
        cluster.awaitSettled();

        assertThat(getCount(receiver, "streaming_clones")).isZero();
        assertThat(receiver.getDisk().getStagingArea().getSizeBytes()).isZero();
        cluster.verifyFinalState();
    }

    static SimulatedCluster createCluster() {
        return SimulatedCluster.create(
                1,
                3,
                ClusterSettings.DEFAULT.withProtocol(new ProtocolSettings(
                        MembershipSettings.DEFAULT,
                        OwnershipSettings.DEFAULT,
                        ReplicationSettings.DEFAULT,
                        new RepairSettings(
                                STREAMING, RepairSettings.DEFAULT.polling(), RepairSettings.DEFAULT.purging()))));
    }

    private long computeFileBytes() {
        var writer = new WireWriter();
        witnesses
                .getFirst()
                .getDisk()
                .getImage()
                .getRecords()
                .forEach((key, value) -> new KeyedValue(key, value).encode(writer));
        return writer.size();
    }

    private SimulatedNode findSource() {
        return witnesses.stream()
                .filter(witness -> getCount(witness, "streaming_sent_file_bytes") > 0)
                .findAny()
                .orElseThrow();
    }

    private void waitForStagedBytes(long minBytes) {
        cluster.runUntil(
                "files are staged", () -> receiver.getDisk().getStagingArea().getSizeBytes() >= minBytes);
    }

    static long getCount(SimulatedNode node, String counterName) {
        return node.getHost().getMetrics().getCount(counterName);
    }
}
