package dev.tessaline.simulator.repair;

import static dev.tessaline.simulator.repair.StoreCloneScenariosTest.getCount;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.repair.protocol.CopyProtocol;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A node returns after an outage that the logs of its witnesses no longer cover. */
@Tag("slow")
class CloneCatchUpTest {
    private static final int KEY_COUNT = 200;
    private static final int LOG_CAPACITY = 20;

    private final SimulatedCluster cluster = StoreCloneScenariosTest.createCluster();
    private final SimulatedNode node = cluster.getNode("a1");
    private final List<SimulatedNode> witnesses = List.of(cluster.getNode("b1"), cluster.getNode("c1"));

    @BeforeEach
    void writeKeys() {
        witnesses.forEach(witness -> witness.getDisk().setChangeLogCapacity(LOG_CAPACITY));
        IntStream.range(0, KEY_COUNT).forEach(index -> cluster.set("b1", "key" + index));
        cluster.runFor(Duration.ofSeconds(10));
    }

    @Test
    void theNodeClonesAWitnessInsteadOfComparing() {
        missWrites(3 * LOG_CAPACITY);
        long comparedCount = getCount(node, "repair_compared_keys");
        node.start();
        cluster.runUntil(
                "the node votes", () -> node.isMember() && node.getState(0).voting());

        assertThat(getCount(node, "streaming_clones")).isEqualTo(1);
        assertThat(getCount(node, "repair_compared_keys")).isEqualTo(comparedCount);
        assertThat(node.getDisk().getImage().getRecords())
                .isEqualTo(witnesses.getFirst().getDisk().getImage().getRecords());
        cluster.verifyFinalState();
    }

    @Test
    void aCatchUpWithinTheLogsCopiesNoFile() {
        missWrites(LOG_CAPACITY / 4);
        node.start();
        cluster.awaitSettled();

        assertThat(getCount(node, "streaming_received_file_bytes")).isZero();
    }

    @Test
    void aNodeWithoutSpaceForASecondCopyCompares() {
        missWrites(3 * LOG_CAPACITY);
        node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() * 5 / 4);
        node.start();
        cluster.awaitSettled();

        assertThat(getCount(node, "streaming_received_file_bytes")).isZero();
        cluster.verifyFinalState();
    }

    @Test
    void aCopyThatOneWitnessHasNotFollowedIsNotErased() {
        missWrites(3 * LOG_CAPACITY);
        NetworkRule polls = cluster.getNetwork()
                .drop(packet -> packet.source().equals(witnesses.getLast().getHost())
                        && !packet.isReply()
                        && List.of(
                                        CopyProtocol.CHECK_CHANGES.type(),
                                        CopyProtocol.READ_CHANGES.type(),
                                        CopyProtocol.DESCRIBE.type())
                                .contains(packet.requestType()));
        node.start();
        cluster.runUntil(
                "the node votes", () -> node.isMember() && node.getState(0).voting());

        assertThat(getCount(node, "streaming_replaced_copies")).isZero();
        polls.remove();
        cluster.verifyFinalState();
    }

    @Test
    void aNodeThatCrashesBetweenTheErasureAndTheInstallationNeedsOnlyOneWitness() {
        missWrites(3 * LOG_CAPACITY);
        node.start();
        cluster.runUntil("the copy is erased", () -> node.getDisk().getImage().getValue(Key.of("key0")) == null);
        node.crash();
        witnesses.getFirst().crash();
        node.start();
        cluster.runUntil(
                "the node votes", () -> node.isMember() && node.getState(0).voting());

        assertThat(node.getDisk().getImage().getRecords())
                .isEqualTo(witnesses.getLast().getDisk().getImage().getRecords());
        witnesses.getFirst().start();
        cluster.verifyFinalState();
    }

    @Test
    void theCloneResumesAfterEitherEndRestarts() {
        missWrites(3 * LOG_CAPACITY);
        node.start();
        cluster.runUntil(
                "files are staged", () -> node.getDisk().getStagingArea().getSizeBytes() > 1000);
        node.restart();
        long stagedBytes = node.getDisk().getStagingArea().getSizeBytes();
        cluster.runUntil(
                "more files are staged", () -> node.getDisk().getStagingArea().getSizeBytes() > stagedBytes);
        witnesses.forEach(witness -> {
            if (getCount(witness, "streaming_sent_file_bytes") > 0) {
                witness.restart();
            }
        });
        cluster.awaitSettled();

        assertThat(getCount(node, "streaming_clones")).isEqualTo(1);
        cluster.verifyFinalState();
    }

    @Test
    void stagedFilesCountAsFreeSpaceAfterARestart() {
        missWrites(3 * LOG_CAPACITY);
        node.start();
        cluster.runUntil(
                "files are staged", () -> node.getDisk().getStagingArea().getSizeBytes() > 1000);
        node.crash();
        long stagedBytes = node.getDisk().getStagingArea().getSizeBytes();
        long fileBytes = witnesses.getFirst().getDisk().getImage().getRecords().entrySet().stream()
                .mapToLong(record -> new KeyedValue(record.getKey(), record.getValue()).toBytes().length)
                .sum();
        // The clone needs 1.2 times its files, of which the staged ones are no longer free.
        node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + fileBytes * 12 / 10 - stagedBytes / 2);

        node.start();
        cluster.awaitSettled();

        assertThat(getCount(node, "streaming_clones")).isEqualTo(1);
    }

    private void missWrites(int writeCount) {
        node.crash();
        IntStream.range(0, writeCount).forEach(index -> cluster.set("b1", "key" + (KEY_COUNT - 1 - index)));
        cluster.runFor(Duration.ofSeconds(5));
    }
}
