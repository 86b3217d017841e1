package dev.tessaline.simulator.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.backup.RangeReader;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.client.SimulatedJob.Kind;
import dev.tessaline.simulator.node.SimulatedNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The node that reads a range for a backup has missed an acknowledged write, and a prepare has reached one replica. */
class OpenPromiseBackupTest extends JobFixture {
    @ParameterizedTest
    @CsvSource({"c1, false", "c1, true", "a1, false", "a1, true"})
    void aBackupHoldsTheAcknowledgedWrite(String preparedNodeName, boolean hasOlderValue) {
        if (hasOlderValue) {
            setValue("older");
        }
        SimulatedNode node = cluster.getNode("c1");
        cluster.getNetwork()
                .drop(packet -> packet.type() == RequestBatch.STORE_TYPE
                        && packet.destination().equals(node.getHost()));
        runJob(Kind.IMPORT, createValue("acknowledged"));
        VersionedValue placeholder =
                VersionedValue.createPlaceholder(Version.createFloor((getTimeMillis() + 1000) * 1000));
        cluster.getNode(preparedNodeName).getDisk().mergeRecord(new KeyedValue(KEY, placeholder));
        cluster.getNode("b1").crash();
        VersionedValue missed = node.getStoredValue(KEY);
        assertThat(missed == null ? null : missed.value()).isNotEqualTo("acknowledged".getBytes(UTF_8));

        RangeReader reader = node.getNode().getBackupService().openReader(TokenRange.ALL);
        Page<KeyedValue> page = cluster.runCommand(
                "backup",
                callback -> reader.catchUp(
                        () -> {},
                        Completions.continueWith(callback::onFailure, () -> reader.scanRecords(null, callback))));

        assertThat(page.items())
                .extracting(record -> new String(record.value().value(), UTF_8))
                .containsExactly("acknowledged");
    }
}
