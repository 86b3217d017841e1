package dev.tessaline.simulator.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.ImportedRecord;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.command.ChangeExpiry;
import dev.tessaline.core.replication.command.DeleteFields;
import dev.tessaline.core.replication.command.FieldValue;
import dev.tessaline.core.replication.command.ReportFields;
import dev.tessaline.core.replication.command.SetFields;
import dev.tessaline.core.store.HashFields;
import dev.tessaline.core.store.ValueType;
import dev.tessaline.core.store.VersionedValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What jobs make of changed expiries, and of the reports and deletions of fields. */
class WriteTimeTest extends JobFixture {
    private final long startMillis = getTimeMillis();

    @ParameterizedTest
    @ValueSource(strings = {"SET", "SETNEWER", "HSETNEWER"})
    void aRestoreUndoesAnExpiryWithinItsTimes(String command) {
        writeValue(command);
        VersionedValue backup = readRecord();
        cluster.runFor(Duration.ofSeconds(30));
        long minMillis = getTimeMillis() - 1000;
        setExpiry(getTimeMillis() + 60_000);

        restoreKey(backup, minMillis, getTimeMillis() + 1000);

        assertThat(readRecord().expiresAtMillis()).isEqualTo(VersionedValue.NO_EXPIRY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET", "SETNEWER", "HSETNEWER"})
    void aRestoreLeavesAKeyWhoseExpiryWasExtendedAfterItsTimes(String command) {
        writeValue(command);
        setExpiry(startMillis + 10_000);
        VersionedValue backup = readRecord();
        cluster.runFor(Duration.ofSeconds(5));
        setExpiry(startMillis + 60_000);
        cluster.runFor(Duration.ofSeconds(10));

        restoreKey(backup, 0, startMillis + 2000);

        assertThat(readRecord()).extracting(VersionedValue::expiresAtMillis).isEqualTo(startMillis + 60_000);
    }

    @Test
    void aRestoreUndoesADeletionThatAnIneffectiveHdelFollows() {
        reportField(0, "a", "good");
        VersionedValue backup = readRecord();
        cluster.runFor(Duration.ofSeconds(10));
        deleteKey();
        cluster.runFor(Duration.ofSeconds(10));
        runUpdate(new DeleteFields(List.of("other".getBytes(UTF_8))));

        restoreKey(backup, startMillis + 5000, startMillis + 15_000);

        assertThat(readField("a")).isEqualTo("good");
    }

    @ParameterizedTest
    @CsvSource({"false, good", "true, bad"})
    void theTimesOfARestoreFindALateFieldReportUnlessAFieldHasALaterOne(boolean hasLaterReport, String expected) {
        reportField(0, "a", "good");
        VersionedValue backup = readRecord();
        cluster.runFor(Duration.ofSeconds(30));
        reportField(10_000, "a", "bad");
        if (hasLaterReport) {
            reportField(20_000, "b", "later");
        }

        restoreKey(backup, startMillis + 5000, startMillis + 15_000);

        assertThat(readField("a")).isEqualTo(expected);
    }

    @Test
    void anImportReplaysAFieldReportFromBeforeAnUndoneOne() {
        reportField(-3000, "a", "backed up");
        VersionedValue backup = readRecord();
        reportField(-1000, "a", "bad");
        replaceKey(backup, KeyReplacer.Selection.ALL);

        importFields(-2000, VersionedValue.NO_EXPIRY, "a");

        assertThat(readField("a")).isEqualTo("file");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestoredStringYieldsOnlyToAReplayedReportFromAfterItsSet(boolean imported) {
        setValue("backed up");
        VersionedValue backup = readRecord();
        cluster.runFor(Duration.ofSeconds(30));
        sendReport(startMillis + 20_000, "bad");
        replaceKey(backup, KeyReplacer.Selection.ALL);
        setExpiry(startMillis + 3_600_000);
        sendReport(startMillis + 20_000, "bad");
        List<String> values = new ArrayList<>();

        for (long offsetMillis : List.of(-5000L, 10_000L, 5000L)) {
            if (imported) {
                ImportedRecord.Outcome outcome = new ImportedRecord.Unconfirmed(new byte[0]);
                while (outcome instanceof ImportedRecord.Unconfirmed(byte[] ticket)) {
                    var record = new ImportedRecord(
                            Long.toString(offsetMillis).getBytes(UTF_8),
                            VersionedValue.NO_EXPIRY,
                            OptionalLong.of(startMillis + offsetMillis),
                            ticket);
                    outcome = runRequest((service, call) -> service.importRecord(KEY, record, call));
                }
            } else {
                restoreReport(startMillis + offsetMillis, Long.toString(offsetMillis));
            }
            values.add(decodeValue(readRecord()));
        }

        assertThat(values).containsExactly("backed up", "10000", "10000");
    }

    @Test
    @ExpectedToFail(value = "a restored field keeps no time of its HSET", withExceptions = AssertionError.class)
    void aRestoredFieldYieldsToAnImportedReportFromAfterItsHset() {
        runUpdate(new SetFields(List.of(new FieldValue("a".getBytes(UTF_8), "backed up".getBytes(UTF_8))), false));
        VersionedValue backup = readRecord();
        cluster.runFor(Duration.ofSeconds(30));
        reportField(20_000, "a", "bad");
        replaceKey(backup, KeyReplacer.Selection.ALL);

        importFields(10_000, VersionedValue.NO_EXPIRY, "a");

        assertThat(readField("a")).isEqualTo("file");
    }

    /** The live hash has a later report of "a", and lacks "b" or has the file's. An expiry of 0 stands for none. */
    @ParameterizedTest
    @CsvSource({"true, 20", "false, 20", "true, 0", "false, 0"})
    void anImportOfAnOlderHashKeepsTheExpiry(boolean hasOldField, long expirySeconds) {
        if (hasOldField) {
            reportField(-2000, "b", "file");
        }
        reportField(-1000, "a", "later");
        setExpiry(startMillis + 3_600_000);

        importFields(-2000, expirySeconds == 0 ? 0 : startMillis + 1000 * expirySeconds, "a", "b");

        assertThat(List.of(readField("a"), readField("b"))).containsExactly("later", "file");
        assertThat(readRecord().expiresAtMillis()).isEqualTo(startMillis + 3_600_000);
    }

    @ParameterizedTest
    @CsvSource({"other, 20, 60", "other, 90, 90", "a, 20, 20"})
    void anImportOfALaterHashShortensTheExpiryOnlyIfItReplacesEveryField(
            String liveName, long expirySeconds, long expectedSeconds) {
        reportField(-2000, liveName, "live");
        setExpiry(startMillis + 60_000);

        importFields(-1000, startMillis + 1000 * expirySeconds, "a");

        assertThat(readRecord().expiresAtMillis()).isEqualTo(startMillis + 1000 * expectedSeconds);
    }

    @Test
    void aRepeatedImportOfAHashKeepsItsWriteTime() {
        importFields(-1000, VersionedValue.NO_EXPIRY, "a");
        cluster.runFor(Duration.ofSeconds(30));

        importFields(-1000, VersionedValue.NO_EXPIRY, "a");

        assertThat(readRecord().getWriteInfo().writeTimeMicros() / 1000).isLessThan(startMillis + 5000);
    }

    @Test
    @ExpectedToFail(
            value = "a purge forgets when a key without reports was deleted",
            withExceptions = AssertionError.class)
    void aRestoreLeavesAKeyThatWasDeletedAfterItsTimesAndPurged() {
        setValue("good");
        VersionedValue backup = readRecord();
        cluster.runFor(Duration.ofSeconds(30));
        deleteAndPurge();

        restoreKey(backup, startMillis + 5000, startMillis + 15_000);

        assertThat(readRecord()).isNull();
    }

    private void writeValue(String command) {
        switch (command) {
            case "SET" -> setValue("good");
            case "SETNEWER" -> sendReport(startMillis, "good");
            default -> reportField(0, "a", "good");
        }
    }

    private void restoreKey(VersionedValue backup, long minMillis, long maxMillis) {
        replaceKey(
                backup, new KeyReplacer.Selection(minMillis * 1000, maxMillis * 1000, false, getTimeMillis() * 1000));
    }

    private void importFields(long offsetMillis, long expiresAtMillis, String... names) {
        var hash = new HashFields(HashFields.NO_TIME);
        for (String name : names) {
            hash.reportField(name.getBytes(UTF_8), "file".getBytes(UTF_8), startMillis + offsetMillis);
        }
        ImportedRecord.Outcome outcome = new ImportedRecord.Unconfirmed(new byte[0]);
        while (outcome instanceof ImportedRecord.Unconfirmed(byte[] ticket)) {
            var record =
                    new ImportedRecord(hash.toBytes(), expiresAtMillis, OptionalLong.empty(), ticket, ValueType.HASH);
            outcome = runRequest((service, call) -> service.importRecord(KEY, record, call));
        }
    }

    private void setExpiry(long expiresAtMillis) {
        runUpdate(new ChangeExpiry(Expiry.ofUnixTime(expiresAtMillis), 0, false));
    }

    private void reportField(long offsetMillis, String name, String value) {
        runUpdate(new ReportFields(
                startMillis + offsetMillis, List.of(new FieldValue(name.getBytes(UTF_8), value.getBytes(UTF_8)))));
    }

    private void runUpdate(KeyUpdate update) {
        this.<UpdateResult>runRequest((service, call) -> service.update(KEY, update, call));
    }

    private VersionedValue readRecord() {
        return runRequest((service, call) -> service.get(KEY, call));
    }

    private String readField(String name) {
        VersionedValue record = readRecord();
        return record == null
                ? null
                : new String(HashFields.fromBytes(record.value()).findValue(name.getBytes(UTF_8)), UTF_8);
    }
}
