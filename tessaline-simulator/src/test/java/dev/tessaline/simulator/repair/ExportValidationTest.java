package dev.tessaline.simulator.repair;

import static dev.tessaline.simulator.repair.RepairOnlyCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.repair.protocol.CopyProtocol;
import dev.tessaline.core.repair.protocol.ExportProtocol;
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

/** The conditions under which a pending node receives a range as files. */
class ExportValidationTest {
    private final RepairOnlyCluster cluster = new RepairOnlyCluster(
            1,
            new RepairSettings(
                    new RepairSettings.Streaming(8192, 16_384, 1, 128, 4, 1_000_000, Duration.ofSeconds(5)),
                    SETTINGS.polling(),
                    SETTINGS.purging()));
    private final Replica receiver = cluster.addReplica();
    private final Replica source = cluster.addReplica();

    ExportValidationTest() {
        Replica[] owners = {source, cluster.addReplica(), cluster.addReplica()};
        source.setState(TokenRange.ALL, RepairOnlyCluster.createState(Role.OWNER, true, owners));
        receiver.setState(TokenRange.ALL, RepairOnlyCluster.createState(Role.PENDING, false, owners));
        List.of(source, receiver)
                .forEach(replica -> replica.host.getDisk().getStagingArea().setRefusalProbability(0));
        // The source must first find that it has no hidden records.
        cluster.simulation.runFor(Duration.ofSeconds(5));
    }

    @Test
    void theRangeArrivesInSeveralExportsAndLeavesNoStagedFile() {
        cluster.writeValues(IntStream.range(0, 1000), source);

        receiver.mergeSnapshot(source);
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(receiver.getCount("streaming_imports")).isGreaterThan(2);
        assertThat(receiver.getRecords()).isEqualTo(source.getRecords());
        assertThat(receiver.host.getDisk().getStagingArea().getSizeBytes()).isZero();
    }

    @Test
    void filesThatAreAlwaysCorruptAreReplacedByAStream() {
        cluster.writeValues(IntStream.range(0, 1000), source);
        source.host.getDisk().getStagingArea().setDamageProbability(1);

        receiver.mergeSnapshot(source);

        assertThat(receiver.getCount("streaming_repeated_files")).isPositive();
        assertThat(receiver.getCount("streaming_imports")).isZero();
        assertThat(receiver.getRecords()).isEqualTo(source.getRecords());
    }

    /** An old copy may hold values whose tombstones the owners have purged. */
    @Test
    void anExportAfterTheSourceLostItsRoleIsNotImported() {
        TransferResult result = revokeSourceBefore(ExportProtocol.CREATE_EXPORT.type(), () -> {});

        assertThat(result.waitForMergedRanges()).isEqualTo(RangeSet.EMPTY);
        assertThat(receiver.getRecords()).isEmpty();
    }

    /** The source then answers that the omitted keys do not exist. */
    @Test
    void aRangeIsNotMergedIfTheSourceErasedItsOmittedKeys() {
        TransferResult result = revokeSourceBefore(
                CopyProtocol.FETCH.type(),
                () -> source.service.getRangeTransfer().discardCopy(RangeSet.ALL, _ -> {}));

        assertThat(receiver.getCount("streaming_imports")).isEqualTo(1);
        assertThat(result.waitForMergedRanges()).isEqualTo(RangeSet.EMPTY);
    }

    @Test
    void aCopyFromBeforeThePurgedRoundSuppliesNoDeletedKey() {
        Replica[] laterOwners = {cluster.addReplica(), cluster.addReplica(), cluster.addReplica()};
        RepairOnlyCluster.setVotingOwners(TokenRange.ALL, laterOwners);
        cluster.writeValues(IntStream.range(0, 50), source);
        cluster.writeTombstones(IntStream.range(0, 50), laterOwners);
        cluster.waitUntil(
                "the tombstones are purged", () -> laterOwners[0].getRecords().isEmpty());
        receiver.service.getRangeTransfer().prepareCopy(laterOwners[0].id, RangeSet.ALL, _ -> {});
        cluster.simulation.runFor(Duration.ofSeconds(1));

        receiver.mergeSnapshot(source);

        assertThat(receiver.getRecords()).isEmpty();
    }

    @Test
    void recordsAreStreamedBelowFeatureLevel5() {
        cluster.writeValues(IntStream.range(0, 50), source);
        cluster.setFeatureLevel(FeatureLevel.LEVEL_4);

        receiver.mergeSnapshot(source);

        assertThat(receiver.getCount("streaming_received_records")).isEqualTo(50);
    }

    /** Starts the transfer of a single export, and changes the source while the first request of {@code requestType} is in flight. */
    private TransferResult revokeSourceBefore(int requestType, Runnable change) {
        cluster.writeValues(IntStream.range(0, 50), source);
        NetworkRule heldRequests = cluster.simulation.getNetwork().hold(packet -> packet.requestType() == requestType);
        TransferResult result = receiver.startTransfer(source, RangeSet.ALL);
        cluster.waitUntil("the request is sent", () -> heldRequests.getMatchCount() > 0);
        source.setState(TokenRange.ALL, ReplicaState.NONE);
        change.run();
        cluster.simulation.runFor(Duration.ofSeconds(1));
        heldRequests.release();
        return result;
    }
}
