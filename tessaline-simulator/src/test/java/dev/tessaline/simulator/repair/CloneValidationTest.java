package dev.tessaline.simulator.repair;

import static dev.tessaline.simulator.repair.RepairOnlyCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ownership.descriptor.Claim;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.descriptor.Term;
import dev.tessaline.core.repair.protocol.FileProtocol;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.repair.RepairOnlyCluster.Replica;
import dev.tessaline.simulator.repair.RepairOnlyCluster.TransferResult;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The conditions under which a transfer begins with a clone. The first witness has the lower id, so it is the source. */
class CloneValidationTest {
    private final RepairOnlyCluster cluster = new RepairOnlyCluster(
            1,
            new RepairSettings(
                    new RepairSettings.Streaming(8192, 16_384, 1, 128, 4, 1_000_000, Duration.ofSeconds(5)),
                    SETTINGS.polling(),
                    SETTINGS.purging()));
    private final Replica receiver = cluster.addReplica();
    private final Replica source = cluster.addReplica();
    private final Replica otherWitness = cluster.addReplica();
    private final ReplicaState votingState =
            RepairOnlyCluster.createState(Role.OWNER, true, receiver, source, otherWitness);

    CloneValidationTest() {
        source.setState(TokenRange.ALL, votingState);
        otherWitness.setState(TokenRange.ALL, votingState);
        var claim = new Claim(new Term(1, 1), 0, receiver.id);
        receiver.setState(
                TokenRange.ALL,
                new ReplicaState(
                        Role.NONE,
                        false,
                        new RangeDescriptor(votingState.descriptor().entries(), List.of(claim))));
        cluster.writeValues(IntStream.range(0, 100), source, otherWitness);
        cluster.simulation.runFor(Duration.ofSeconds(5));
    }

    @Test
    void theTransferAddsWhatOnlyItsOwnSourceHas() {
        cluster.simulation.getNetwork().drop(packet -> packet.source().equals(source.host) && !packet.isReply());
        cluster.writeValues(IntStream.range(100, 110), otherWitness);

        receiver.mergeSnapshot(otherWitness);

        assertThat(receiver.getCount("streaming_clones")).isEqualTo(1);
        assertThat(receiver.getCount("streaming_received_records")).isEqualTo(10);
        assertThat(receiver.getRecords()).isEqualTo(otherWitness.getRecords());
    }

    /** Its cursors would claim the records that it has erased. */
    @Test
    void aSnapshotAfterTheSourceErasedItsCopyIsNotInstalled() {
        NetworkRule heldRequests = cluster.simulation
                .getNetwork()
                .hold(packet -> packet.requestType() == FileProtocol.CREATE_SNAPSHOT.type());
        TransferResult result = receiver.startTransfer(otherWitness, RangeSet.ALL);
        cluster.waitUntil("the snapshot is requested", () -> heldRequests.getMatchCount() > 0);
        source.setState(TokenRange.ALL, ReplicaState.NONE);
        source.service.getRangeTransfer().discardCopy(RangeSet.ALL, _ -> {});
        cluster.simulation.runFor(Duration.ofSeconds(1));
        heldRequests.release();

        assertThat(result.waitForMergedRanges()).isEqualTo(RangeSet.EMPTY);
        assertThat(receiver.getCount("streaming_clones")).isZero();
    }

    @Test
    void aFewOfTheSourcesRangesAreNotCloned() {
        RangeSet ranges = RangeSet.of(new TokenRange(0, Long.MAX_VALUE));

        assertThat(receiver.startTransfer(source, ranges).waitForMergedRanges()).isEqualTo(ranges);
        assertThat(receiver.getCount("streaming_clones")).isZero();
        assertThat(receiver.getRecords().keySet()).allMatch(key -> ranges.contains(key.getToken()));
    }

    @Test
    void recordsAreStreamedBelowFeatureLevel5() {
        cluster.setFeatureLevel(FeatureLevel.LEVEL_4);

        receiver.mergeSnapshot(source);

        assertThat(receiver.getCount("streaming_received_records")).isEqualTo(100);
    }
}
