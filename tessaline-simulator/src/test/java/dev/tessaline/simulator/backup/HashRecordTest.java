package dev.tessaline.simulator.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.backup.BackupRecords;
import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.replication.ImportedRecord;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.Revision;
import dev.tessaline.core.replication.ScanPage;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.command.Condition;
import dev.tessaline.core.replication.command.ConditionalSet;
import dev.tessaline.core.replication.command.DeleteFields;
import dev.tessaline.core.replication.command.FieldValue;
import dev.tessaline.core.replication.command.IncrementField;
import dev.tessaline.core.replication.command.ReportFields;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.store.HashFields;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.ValueType;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.update.ReadKey;
import dev.tessaline.core.update.Transaction;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.simulator.cluster.MixedReleases;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.node.ClusterSettings;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A hash among blind writes, scans, repairs and jobs. */
class HashRecordTest extends JobFixture {
    private final long startMillis = getTimeMillis();

    @Test
    void onlyAReportThatIsLaterThanEveryFieldReplacesAHash() {
        reportField(-2000, "a", "1");
        reportField(-1000, "b", "2");

        sendReport(startMillis - 1000, "earlier");
        assertThat(readFields()).isEqualTo(Map.of("a", "1", "b", "2"));
        assertThat(scanKeys().hashKeys()).containsExactly(KEY);

        // This is below the ballots of the fields.
        sendReport(startMillis - 999, "later");
        assertThat(readAfterDelayedStores()).isEqualTo("later");
        assertThat(cluster.getNodes().getRunningMembers())
                .noneMatch(node -> node.getStoredValue(KEY).isHash());
        assertThat(scanKeys().hashKeys()).isEmpty();
    }

    @Test
    void setReplacesAHashWithAFutureFieldAndKeepsItsFloor() {
        reportField(60_000, "a", "1");

        setValue("string");
        assertThat(readAfterDelayedStores()).isEqualTo("string");
        deleteKey();
        cluster.runFor(Duration.ofMinutes(3));
        reportField(60_000, "a", "repeated");

        assertThat(scanKeys().keys()).isEmpty();
    }

    /** Release 0.7.0 cannot read the floors of single fields in a tombstone. */
    @ParameterizedTest
    @CsvSource({"LEVEL_5, false", "LEVEL_6, true"})
    void tombstoneOfADeletedFieldAdmitsTheReportsOfOtherFields(FeatureLevel level, boolean expectsReport) {
        cluster = new SimulatedCluster(1, ClusterSettings.DEFAULT);
        MixedReleases releases = MixedReleases.initializeCluster(cluster, 3, TokenScheme.INDEPENDENT);
        List.copyOf(cluster.getNodes().getAllNodes()).forEach(node -> releases.upgradeNode(node, level));
        cluster.awaitSettled();
        cluster.runFor(Duration.ofMinutes(1));
        reportField(-3000, "alarm", "on");
        runUpdate(new DeleteFields(List.of(toBytes("alarm"))));
        cluster.runFor(Duration.ofMinutes(3));

        reportField(-1000, "alarm", "late");
        reportField(-1000, "fuel", "40");

        assertThat(readRecord() == null ? Map.of() : readFields())
                .isEqualTo(expectsReport ? Map.of("fuel", "40") : Map.of());
    }

    @Test
    void replicaThatWasDownGetsTheType() {
        SimulatedNode replica = cluster.getNode("c1");
        replica.crash();
        reportField(0, "a", "1");

        replica.start();
        cluster.awaitSettled();

        assertThat(replica.getStoredValue(KEY).isHash()).isTrue();
    }

    @Test
    void restoredHashStillIgnoresTheReportsThatItHasReplaced() {
        reportField(-3000, "a", "good");
        VersionedValue backup =
                BackupRecords.toBackupRecord(new KeyedValue(KEY, readRecord())).value();
        reportField(-2000, "a", "bad");
        reportField(-2000, "b", "bad");

        assertThat(replaceKey(backup, KeyReplacer.Selection.ALL).replacedCount())
                .isOne();
        assertThat(replaceKey(backup, KeyReplacer.Selection.ALL).replacedCount())
                .isZero();
        reportField(-2000, "a", "bad");
        reportField(-2000, "b", "bad");
        assertThat(readFields()).isEqualTo(Map.of("a", "good"));

        reportField(-1999, "a", "later");
        assertThat(readFields()).isEqualTo(Map.of("a", "later"));
    }

    @Test
    void stringWithTheBytesOfTheBackedUpHashIsRestored() {
        reportField(0, "a", "1");
        VersionedValue backup = readRecord();
        runUpdate(new ConditionalSet(backup.value(), Condition.ALWAYS, null, false));

        replaceKey(backup, KeyReplacer.Selection.ALL);

        assertThat(readFields()).isEqualTo(Map.of("a", "1"));
    }

    @Test
    void importMergesReportsAndReplacesWithoutThem() {
        reportField(-1000, "later", "live");
        reportField(-3000, "earlier", "live");
        reportField(-3000, "other", "live");
        runUpdate(new DeleteFields(List.of(toBytes("deleted"))));
        var reports = new HashFields(HashFields.NO_TIME);
        Stream.of("later", "earlier", "deleted")
                .forEach(name -> reports.reportField(toBytes(name), toBytes("file"), startMillis - 2000));

        importHash(reports);
        reportField(-1500, "deleted", "late");
        assertThat(readFields())
                .isEqualTo(Map.of("later", "live", "earlier", "file", "other", "live", "deleted", "file"));

        var plain = new HashFields(HashFields.NO_TIME);
        plain.setField(toBytes("a"), toBytes("file"), 0);
        importHash(plain);
        reportField(-500, "later", "late");
        assertThat(readFields()).isEqualTo(Map.of("a", "file"));
    }

    @Test
    void importRefusesAMalformedHash() {
        var record = new ImportedRecord(toBytes("text"), 0, OptionalLong.empty(), new byte[0], ValueType.HASH);

        assertThat(this.<ImportedRecord.Outcome>awaitFailure(
                        (service, call) -> service.importRecord(KEY, record, call)))
                .hasMessageStartingWith("the value of a hash must be its encoding");
    }

    @Test
    void onlyOneTransactionRunsUnderARevision() {
        Revision revision =
                Revision.decode(new WireReader(runUpdate(ReadKey.REVISION).value()));
        var transaction = new Transaction(
                revision, List.of(new IncrementField(toBytes("a"), 1), new IncrementField(toBytes("b"), 2)));

        assertThat(Transaction.decodeResults(runUpdate(transaction)))
                .extracting(UpdateResult::number)
                .containsExactly(1L, 2L);
        assertThat(Transaction.decodeResults(runUpdate(transaction))).isNull();
        assertThat(readFields()).isEqualTo(Map.of("a", "1", "b", "2"));
    }

    private void importHash(HashFields hash) {
        ImportedRecord.Outcome outcome = new ImportedRecord.Unconfirmed(new byte[0]);
        while (outcome instanceof ImportedRecord.Unconfirmed(byte[] ticket)) {
            var record = new ImportedRecord(
                    hash.toBytes(), VersionedValue.NO_EXPIRY, OptionalLong.empty(), ticket, ValueType.HASH);
            outcome = runRequest((service, call) -> service.importRecord(KEY, record, call));
        }
        assertThat(outcome).isEqualTo(new ImportedRecord.Finished(true));
    }

    private void reportField(long offsetMillis, String name, String value) {
        runUpdate(new ReportFields(startMillis + offsetMillis, List.of(new FieldValue(toBytes(name), toBytes(value)))));
    }

    private UpdateResult runUpdate(KeyUpdate update) {
        return runRequest((service, call) -> service.update(KEY, update, call));
    }

    private ScanPage scanKeys() {
        return runRequest((service, call) -> service.scan(new TokenRange(KEY.getToken(), KEY.getToken()), 10, call));
    }

    private VersionedValue readRecord() {
        return runRequest("b1", (service, call) -> service.get(KEY, call));
    }

    private Map<String, String> readFields() {
        VersionedValue record = readRecord();
        assertThat(record.isHash()).isTrue();
        return HashFields.fromBytes(record.value()).getFields().stream()
                .collect(Collectors.toMap(
                        field -> new String(field.name(), UTF_8), field -> new String(field.value(), UTF_8)));
    }

    private static byte[] toBytes(String text) {
        return text.getBytes(UTF_8);
    }
}
