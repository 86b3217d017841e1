package dev.tessaline.simulator.repair;

import static dev.tessaline.simulator.repair.ProposalCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.backup.RangeReader;
import dev.tessaline.core.repair.protocol.CopyProtocol;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackupDuringHandoffTest {
    private final ProposalCluster scenario = new ProposalCluster();
    private final SimulatedCluster cluster = scenario.cluster;

    @Test
    void aBackedUpRecordReachesTheQuorumOfThePendingNode() {
        scenario.setValue("first");
        cluster.runFor(Duration.ofSeconds(10));
        cluster.leave(scenario.replicaA.getName());
        scenario.waitForMatch(cluster.getNetwork()
                .hold(packet -> packet.isReply() && packet.requestType() == CopyProtocol.READ_CHUNK.type()));
        scenario.dropPolls(scenario.successorA, scenario.replicaC);
        var record = new VersionedValue(
                Version.createFloor(cluster.getSimulation().getTrueTimeMillis() * 1000),
                new byte[1],
                VersionedValue.NO_EXPIRY);
        Stream.of(scenario.replicaA, scenario.replicaB)
                .forEach(node -> node.getDisk().mergeRecord(new KeyedValue(KEY, record)));
        RangeReader reader = scenario.replicaA
                .getNode()
                .getBackupService()
                .openReader(new TokenRange(KEY.getToken(), KEY.getToken()));

        Page<KeyedValue> page = cluster.runCommand(
                "backup",
                callback -> reader.catchUp(
                        () -> {},
                        Completions.continueWith(callback::onFailure, () -> reader.scanRecords(null, callback))));

        assertThat(page.items()).containsExactly(new KeyedValue(KEY, record));
        assertThat(Stream.of(scenario.successorA, scenario.replicaC).map(node -> node.getStoredValue(KEY)))
                .contains(record);
    }
}
