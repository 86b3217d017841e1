package dev.tessaline.simulator.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.repair.protocol.FileProtocol;
import dev.tessaline.core.repair.protocol.FileProtocol.SnapshotId;
import dev.tessaline.core.repair.protocol.FileProtocol.Status;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.simulator.environment.SimulatedLoop;
import dev.tessaline.simulator.environment.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two nodes that clone one source poll it in turns for their snapshots, of which it holds one at a time. */
class ConcurrentSnapshotTest {
    private static final SnapshotId FIRST_ID = new SnapshotId(1);
    private static final SnapshotId SECOND_ID = new SnapshotId(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final RepairOnlyCluster cluster = new RepairOnlyCluster(1, RepairOnlyCluster.SETTINGS);
    private final RepairOnlyCluster.Replica source = cluster.addReplica();
    private final Rpc rpc = startReceiver();

    @Test
    void snapshotStaysUntilItsReceiverDeletesIt() {
        assertThat(pollSnapshot(FIRST_ID)).isEqualTo(Status.PENDING);
        for (int round = 0; round < 50; round++) {
            assertThat(pollSnapshot(SECOND_ID)).isEqualTo(Status.PENDING);
            assertThat(pollSnapshot(FIRST_ID)).isEqualTo(Status.OK);
        }

        callSource(FileProtocol.DELETE_SNAPSHOT, FIRST_ID);

        assertThat(pollSnapshot(SECOND_ID)).isEqualTo(Status.PENDING);
        assertThat(pollSnapshot(SECOND_ID)).isEqualTo(Status.OK);
    }

    @Test
    void abandonedSnapshotIsReplacedAfterARequestTimeout() {
        pollSnapshot(FIRST_ID);
        Duration deadline =
                RepairOnlyCluster.SETTINGS.streaming().requestTimeout().plusSeconds(1);

        while (pollSnapshot(SECOND_ID) != Status.OK) {
            assertThat(cluster.simulation.getScheduler().getTime()).isLessThan(deadline);
        }
    }

    private Rpc startReceiver() {
        SimulatedProcess process = cluster.simulation.addHost("receiver").startProcess(0);
        process.getLocalProcess().setIdentity(1, new NodeId(99), 1);
        SimulatedLoop loop = process.getControlLoop();
        return new Rpc(loop.environment(), loop.transport(), loop.dispatcher());
    }

    private Status pollSnapshot(SnapshotId id) {
        return callSource(FileProtocol.CREATE_SNAPSHOT, id).status();
    }

    private <R extends Encodable> R callSource(RpcMethod<SnapshotId, R> method, SnapshotId id) {
        List<R> replies = new ArrayList<>();
        rpc.call(method, source.host.getAddress(), id, POLL_INTERVAL, (_, reply) -> replies.add(reply));
        cluster.simulation.runFor(POLL_INTERVAL);
        return replies.getFirst();
    }
}
