package dev.tessaline.simulator.repair;

import static dev.tessaline.simulator.repair.ProposalCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.repair.protocol.CopyProtocol;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An INCR is prepared on racks A and B, and its accept is delayed while rack A gets another copy of the key. A report
 * with a lower version then uses racks A and C. If the new copy lacked the promise, the report would be acknowledged and
 * read, and the accept would overwrite it with a result that has not seen it.
 */
class PromiseMoveTest {
    private final ProposalCluster scenario = new ProposalCluster();
    private final SimulatedCluster cluster = scenario.cluster;

    enum Change {
        HANDOFF,
        TAKEOVER,
        WIPED_DISK,
        CORRUPT_DISK,
        OLD_DISK,
        OLD_DISK_WITHOUT_CHANGE_LOGS
    }

    static Stream<Arguments> listCases() {
        return Stream.of(Change.values())
                .flatMap(change -> Stream.of(Arguments.of(change, false), Arguments.of(change, true)));
    }

    @ParameterizedTest(name = "{0}, key exists: {1}")
    @MethodSource("listCases")
    void aNewCopyHasThePromiseOfAQuorumWhenItVotes(Change change, boolean keyExists) {
        if (keyExists) {
            scenario.sendReport(1000, "10");
        }
        cluster.runFor(Duration.ofSeconds(10));
        DiskImage oldDisk = scenario.replicaA.getDisk().getImage().copy();
        scenario.dropPolls(scenario.replicaC);
        NetworkRule lostPrepares = scenario.dropRequests(scenario.slowCoordinator, scenario.replicaC);
        NetworkRule accepts = scenario.holdAccepts();
        CompletableFuture<UpdateResult> increment = scenario.startHeldIncrement(accepts);

        SimulatedNode owner = changeCopy(change, oldDisk);
        waitUntilVoting(owner);

        assertThat(owner.getStoredValue(KEY)).matches(record -> record != null && record.hasOpenPromise());
        reportWithoutRackB();
        lostPrepares.remove();
        accepts.release();
        checkIncrementFollowsReport(increment);
    }

    @Test
    void aPrepareWaitsForAPendingNodeWhoseSnapshotPrecedesIt() {
        SimulatedNode pending = scenario.successorA;
        scenario.sendReport(1000, "10");
        cluster.runFor(Duration.ofSeconds(10));
        NetworkRule chunks = cluster.getNetwork()
                .hold(packet -> packet.isReply() && packet.requestType() == CopyProtocol.READ_CHUNK.type());
        cluster.leave(scenario.replicaA.getName());
        scenario.waitForMatch(chunks);
        assertThat(pending.getState(KEY.getToken()).role()).isEqualTo(Role.PENDING);
        scenario.dropPolls(pending, scenario.replicaC);
        NetworkRule lostPrepares = cluster.getNetwork()
                .drop(packet -> ProposalCluster.isBetween(packet, scenario.slowCoordinator, pending, scenario.replicaC)
                        && ProposalCluster.hasStore(packet, RecordBuffer::isPlaceholder));
        NetworkRule accepts = scenario.holdAccepts();

        CompletableFuture<UpdateResult> increment = scenario.startHeldIncrement(lostPrepares);
        chunks.release();
        waitUntilVoting(pending);

        assertThat(pending.getStoredValue(KEY).hasOpenPromise()).isFalse();
        reportWithoutRackB();
        lostPrepares.remove();
        accepts.release();
        checkIncrementFollowsReport(increment);
    }

    /** Returns the node that will own the key in rack A. */
    private SimulatedNode changeCopy(Change change, DiskImage oldDisk) {
        SimulatedNode replica = scenario.replicaA;
        switch (change) {
            case HANDOFF -> cluster.leave(replica.getName());
            case TAKEOVER -> {
                replica.crash();
                cluster.remove(scenario.coordinator.getName(), replica.getName());
            }
            case WIPED_DISK -> replica.restartWithDisk(SimulatedDisk::wipe);
            case CORRUPT_DISK -> replica.restartWithDisk(SimulatedDisk::corrupt);
            case OLD_DISK -> replica.restartWithDisk(disk -> disk.rollBack(oldDisk));
            case OLD_DISK_WITHOUT_CHANGE_LOGS -> {
                scenario.replicaB.getDisk().setChangeLogCapacity(0);
                replica.restartWithDisk(disk -> disk.rollBack(oldDisk));
            }
        }
        return change == Change.HANDOFF || change == Change.TAKEOVER ? scenario.successorA : replica;
    }

    private void waitUntilVoting(SimulatedNode node) {
        cluster.runUntil(node + " votes", () -> node.getState(KEY.getToken()).voting());
    }

    private void reportWithoutRackB() {
        NetworkRule lostRequests = scenario.dropRequests(scenario.coordinator, scenario.replicaB);
        scenario.sendReport(2000, "100");
        assertThat(scenario.readValue()).isEqualTo("100");
        lostRequests.remove();
    }

    private void checkIncrementFollowsReport(CompletableFuture<UpdateResult> increment) {
        assertThat(scenario.waitForResult(increment).number()).isEqualTo(101);
        assertThat(scenario.readValue()).isEqualTo("101");
    }
}
