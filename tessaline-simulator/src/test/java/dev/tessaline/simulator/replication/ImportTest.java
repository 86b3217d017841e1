package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.ImportedRecord;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.replication.command.Condition;
import dev.tessaline.core.replication.command.ConditionalSet;
import dev.tessaline.core.replication.command.FieldValue;
import dev.tessaline.core.replication.command.SetFields;
import dev.tessaline.core.store.HashFields;
import dev.tessaline.core.store.ValueType;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.simulator.environment.NetworkConditions;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.replication.StaticCluster.TestNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The order and the tickets of IMPORTRECORD. */
class ImportTest extends CoordinatorFixture {
    private static final byte[] NO_TICKET = {};

    @Test
    void aPipelinedReadSeesTheImportedRecord() {
        var outcome = startImport(first, "imported", readTicket(first, "imported"));
        var value = first.get(KEY);

        assertThat(cluster.awaitResult(outcome)).isEqualTo(new ImportedRecord.Finished(true));
        assertThat(cluster.awaitResult(value)).isEqualTo("imported");
    }

    @Test
    void theReplacedRecordIsOnAQuorumBeforeATicketIsIssued() {
        network.partition(List.of(third.host));
        first.plantRecord(KEY, START_MILLIS * 1000, "replaced");

        readTicket(first, "imported");

        assertThat(second.getStoredRecord(KEY).value())
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("replaced");
    }

    @Test
    void aLaterJobWinsAlthoughOnlyTheEndedOneSawAHalfDonePurge() {
        List.of(first, second, third).forEach(node -> node.replicatedRound = 5_000_000);
        first.purgedRound = 5_000_000;
        NetworkRule partition = network.partition(List.of(third.host));
        byte[] endedTicket = readTicket(first, "ended");
        partition.remove();
        partition = network.partition(List.of(first.host));

        ImportedRecord.Outcome outcome = new ImportedRecord.Unconfirmed(NO_TICKET);
        while (outcome instanceof ImportedRecord.Unconfirmed(byte[] ticket)) {
            outcome = cluster.awaitResult(startImport(third, "later", ticket));
        }
        partition.remove();
        cluster.awaitResult(startImport(first, "ended", endedTicket));

        assertThat(cluster.awaitResult(first.get(KEY))).isEqualTo("later");
    }

    /** A restored report takes the most round trips, and a store that a purge has outdated needs another ticket. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReportIsImportedWithAOneWayDelayOf150Millis(boolean outdatedByPurge) {
        if (!outdatedByPurge) {
            cluster.awaitResult(first.setNewer(KEY, START_MILLIS - 9000, "deleted"));
            cluster.awaitResult(first.delete(KEY));
        }

        assertImportSucceedsOverSlowLinks(outdatedByPurge);
    }

    @Test
    void aReportIsImportedWithAOneWayDelayOf150MillisAfterAFutureReport() {
        cluster.awaitResult(first.setNewer(KEY, START_MILLIS + 240_000, "deleted"));
        cluster.awaitResult(first.delete(KEY));

        assertImportSucceedsOverSlowLinks(false);
    }

    private void assertImportSucceedsOverSlowLinks(boolean outdatedByPurge) {
        Duration delay = Duration.ofMillis(150);
        network.setConditions(NetworkConditions.RELIABLE.withDelay(delay, delay));

        ImportedRecord.Outcome outcome = new ImportedRecord.Unconfirmed(NO_TICKET);
        while (outcome instanceof ImportedRecord.Unconfirmed(byte[] ticket)) {
            var record = new ImportedRecord(
                    "imported".getBytes(StandardCharsets.UTF_8),
                    VersionedValue.NO_EXPIRY,
                    OptionalLong.of(START_MILLIS - 60_000),
                    ticket);
            outcome =
                    cluster.awaitResult(first.startRequest(call -> first.coordinator.importRecord(KEY, record, call)));
            if (outdatedByPurge) {
                for (TestNode node : List.of(first, second, third)) {
                    node.replicatedRound = (START_MILLIS - 50_000) * 1000;
                    node.purgedRound = node.replicatedRound;
                }
            }
        }

        assertThat(outcome).isEqualTo(new ImportedRecord.Finished(true));
        assertThat(cluster.awaitResult(first.get(KEY))).isEqualTo("imported");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aReportBelowAWrongFloorIsRefused(boolean keyIsHash, boolean reportIsHash) {
        long wrongMicros = (START_MILLIS + 120_000) * 1000;
        var wrongTime = new UpdateTime(TimeBounds.ofExact(wrongMicros), Long.MAX_VALUE);
        byte[] name = {'f'};
        byte[] value = {'v'};
        KeyUpdate write = keyIsHash
                ? new SetFields(List.of(new FieldValue(name, value)), false)
                : new ConditionalSet(value, Condition.ALWAYS, Expiry.NONE, false);
        cluster.awaitResult(first.<UpdateResult>startRequest(
                call -> first.coordinator.update(KEY, (state, _) -> write.apply(state, wrongTime), call)));
        var hash = new HashFields(HashFields.NO_TIME);
        hash.reportField(name, value, START_MILLIS);
        hash.reportField(new byte[] {'g'}, value, START_MILLIS);
        ImportedRecord record = reportIsHash
                ? new ImportedRecord(
                        hash.toBytes(), VersionedValue.NO_EXPIRY, OptionalLong.empty(), NO_TICKET, ValueType.HASH)
                : new ImportedRecord(value, VersionedValue.NO_EXPIRY, OptionalLong.of(START_MILLIS), NO_TICKET);

        var imported =
                first.<ImportedRecord.Outcome>startRequest(call -> first.coordinator.importRecord(KEY, record, call));
        var restored = first.<Boolean>startRequest(
                call -> first.coordinator.restoreReport(KEY, new EventTimeWrite(START_MILLIS, value), call));

        assertThat(cluster.awaitFailure(imported)).isEqualTo(RequestException.Kind.ERR);
        assertThat(cluster.awaitFailure(restored)).isEqualTo(RequestException.Kind.ERR);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyAnUndatedValueYieldsToAReportFromBeforeItsImport(boolean undated) {
        for (int runCount = 0; runCount < 2; runCount++) {
            ImportedRecord.Outcome outcome = new ImportedRecord.Unconfirmed(NO_TICKET);
            while (outcome instanceof ImportedRecord.Unconfirmed(byte[] ticket)) {
                var record = new ImportedRecord(
                        "imported".getBytes(StandardCharsets.UTF_8),
                        VersionedValue.NO_EXPIRY,
                        OptionalLong.empty(),
                        ticket,
                        ValueType.STRING,
                        undated);
                outcome = cluster.awaitResult(
                        first.startRequest(call -> first.coordinator.importRecord(KEY, record, call)));
            }
        }

        cluster.awaitResult(second.setNewer(KEY, START_MILLIS - 9000, "queued"));
        cluster.awaitResult(third.setNewer(KEY, START_MILLIS - 10_000, "earlier"));

        assertThat(cluster.awaitResult(first.get(KEY))).isEqualTo(undated ? "queued" : "imported");
    }

    @Test
    void aTicketForAnotherValueIsRefused() {
        var outcome = startImport(first, "other", readTicket(first, "imported"));

        assertThat(cluster.awaitFailure(outcome)).isEqualTo(RequestException.Kind.ERR);
        assertThat(cluster.awaitResult(first.get(KEY))).isNull();
    }

    @Test
    void aTruncatedTicketIsRefused() {
        byte[] ticket = readTicket(first, "imported");

        var outcome = startImport(first, "imported", Arrays.copyOf(ticket, ticket.length - 1));

        assertThat(cluster.awaitFailure(outcome)).isEqualTo(RequestException.Kind.ERR);
    }

    @Test
    void aRefusedReportReleasesItsKey() {
        var record = new ImportedRecord(
                new byte[1],
                VersionedValue.NO_EXPIRY,
                OptionalLong.of(START_MILLIS + Duration.ofHours(1).toMillis()),
                NO_TICKET);
        var outcome =
                first.<ImportedRecord.Outcome>startRequest(call -> first.coordinator.importRecord(KEY, record, call));

        assertThat(cluster.awaitFailure(outcome)).isEqualTo(RequestException.Kind.ERR);
        assertThat(cluster.awaitResult(first.get(KEY))).isNull();
    }

    private byte[] readTicket(TestNode node, String value) {
        return ((ImportedRecord.Unconfirmed) cluster.awaitResult(startImport(node, value, NO_TICKET))).ticket();
    }

    private CompletableFuture<ImportedRecord.Outcome> startImport(TestNode node, String value, byte[] ticket) {
        var record = new ImportedRecord(
                value.getBytes(StandardCharsets.UTF_8), VersionedValue.NO_EXPIRY, OptionalLong.empty(), ticket);
        return node.startRequest(call -> node.coordinator.importRecord(KEY, record, call));
    }
}
