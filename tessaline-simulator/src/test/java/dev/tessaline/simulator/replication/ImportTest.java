package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.ImportedRecord;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.store.VersionedValue;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The order and the fence of IMPORTRECORD. */
class ImportTest extends CoordinatorFixture {
    private static final long FENCE_MICROS = (START_MILLIS - 3000) * 1000;

    @Test
    void aPipelinedReadSeesTheImportedRecord() {
        var outcome = startImport(OptionalLong.empty());
        var value = first.get(KEY);

        assertThat(cluster.awaitResult(outcome)).isEqualTo(new ImportedRecord.Finished(true));
        assertThat(cluster.awaitResult(value)).isEqualTo("imported");
    }

    @Test
    void aRecordAboveTheFenceIsOnAQuorumBeforeItsTimestampIsReported() {
        network.partition(List.of(third.host));
        first.plantRecord(KEY, FENCE_MICROS + 1, "later");

        assertThat(cluster.awaitResult(startImport(OptionalLong.empty())))
                .isEqualTo(new ImportedRecord.Fenced(FENCE_MICROS + 1));
        assertThat(second.getStoredRecord(KEY).value())
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("later");
    }

    @Test
    void aRefusedReportReleasesItsKey() {
        var outcome =
                startImport(OptionalLong.of(START_MILLIS + Duration.ofHours(1).toMillis()));
        var value = first.get(KEY);

        assertThat(cluster.awaitFailure(outcome)).isEqualTo(RequestException.Kind.ERR);
        assertThat(cluster.awaitResult(value)).isNull();
    }

    private CompletableFuture<ImportedRecord.Outcome> startImport(OptionalLong eventTimeMillis) {
        var record = new ImportedRecord(
                "imported".getBytes(StandardCharsets.UTF_8), VersionedValue.NO_EXPIRY, eventTimeMillis, FENCE_MICROS);
        return first.startRequest(call -> first.coordinator.importRecord(KEY, record, call));
    }
}
