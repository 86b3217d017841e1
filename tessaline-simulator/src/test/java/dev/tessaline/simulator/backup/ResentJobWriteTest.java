package dev.tessaline.simulator.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.replication.ImportedRecord;
import dev.tessaline.core.replication.JobUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.command.Append;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job writes a key, misses the reply, and tries again after clients have changed the key. */
class ResentJobWriteTest extends JobFixture {
    private static final String UNKNOWN_OUTCOME = "may or may not have been stored";

    @Test
    void aResentImportLeavesTheWritesThatHaveEvictedItsRequestId() {
        byte[] ticket = readTicket("imported");
        sendImport("b1", "imported", ticket);
        String suffix = evictRequestIds();

        assertThat(resendImport(ticket))
                .hasMessageContaining(UNKNOWN_OUTCOME)
                .hasMessageNotContaining(JobUpdate.PURGE_ERROR_SUFFIX);
        assertThat(readAfterDelayedStores()).isEqualTo("imported" + suffix);
    }

    @Test
    void aResentImportLeavesAKeyThatWasDeletedAndPurged() {
        byte[] ticket = readTicket("imported");
        sendImport("b1", "imported", ticket);
        deleteAndPurge();

        assertThat(resendImport(ticket))
                .hasMessageContaining(UNKNOWN_OUTCOME)
                .hasMessageEndingWith(JobUpdate.PURGE_ERROR_SUFFIX);
        assertThat(readAfterDelayedStores()).isNull();
    }

    @Test
    void aDelayedImportReadsAChangedKeyAgainAfterAPurgeOfAnotherKey() {
        setValue("first");
        byte[] ticket = readTicket("imported");
        append("a1");
        this.<WriteResult>runRequest((service, call) -> service.delete(Key.of("{vehicle:1}:other"), call));
        cluster.runFor(Duration.ofMinutes(3));

        assertThat(sendImport("b1", "imported", ticket)).isInstanceOf(ImportedRecord.Unconfirmed.class);
    }

    @Test
    void aRepeatedTaskLeavesTheWritesThatFollowThatOfItsPredecessor() {
        KeyReplacer.Selection selection = runFirstTask();
        append("a1");

        assertThat(replaceKey(selection.asRepeated()).replacedCount()).isOne();
        assertThat(readAfterDelayedStores()).isEqualTo("goodx");
    }

    @Test
    void aRepeatedTaskLeavesASetThatFollowsTheWriteOfItsPredecessor() {
        KeyReplacer.Selection selection = runFirstTask();
        cluster.runFor(Duration.ofSeconds(2));
        setValue("later");

        replaceKey(selection.asRepeated());

        assertThat(readAfterDelayedStores()).isEqualTo("later");
    }

    @Test
    void aRepeatedTaskLeavesTheWritesThatHaveEvictedThatOfItsPredecessor() {
        KeyReplacer.Selection selection = runFirstTask();
        String suffix = evictRequestIds();

        assertThat(replaceKey(selection.asRepeated()).undecidedKeys()).containsExactly("vehicle:1");
        assertThat(readAfterDelayedStores()).isEqualTo("good" + suffix);
    }

    @Test
    void aRepeatedTaskRestoresAKeyThatItsPredecessorHasNotReached() {
        setValue("bad");
        cluster.runFor(Duration.ofSeconds(1));
        KeyReplacer.Selection selection = KeyReplacer.Selection.ALL.withStartTime(getTimeMillis() * 1000);
        append("a1");
        this.<WriteResult>runRequest((service, call) -> service.delete(Key.of("{vehicle:1}:other"), call));
        cluster.runFor(Duration.ofMinutes(3));

        replaceKey(selection.asRepeated());

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void aRepeatedTaskReplacesAFutureReportThatItsPredecessorHasNotReached() {
        sendReport(getTimeMillis() + 200_000, "bad");

        replaceKey(
                KeyReplacer.Selection.ALL.withStartTime(getTimeMillis() * 1000).asRepeated());

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @ParameterizedTest
    @CsvSource({"true, good", "false, report"})
    void aRepeatedTaskReplacesAReportThatFollowsTheWriteOfItsPredecessorOnlyWithinItsTimes(
            boolean hasTimes, String expected) {
        long startMicros = runFirstTask().startMicros();
        cluster.runFor(Duration.ofSeconds(5));
        sendReport(getTimeMillis(), "report");

        replaceKey(new KeyReplacer.Selection(
                0, hasTimes ? startMicros + 60_000_000 : Long.MAX_VALUE, false, startMicros, true));

        assertThat(readAfterDelayedStores()).isEqualTo(expected);
    }

    private KeyReplacer.Selection runFirstTask() {
        setValue("bad");
        cluster.runFor(Duration.ofSeconds(1));
        KeyReplacer.Selection selection = KeyReplacer.Selection.ALL.withStartTime(getTimeMillis() * 1000);
        replaceKey(selection);
        return selection;
    }

    /** Returns what was appended. A restarted coordinator does not replace its earlier entry in the history. */
    private String evictRequestIds() {
        int appendCount = 0;
        while (appendCount < 9) {
            for (String nodeName : List.of("a1", "b1", "c1")) {
                cluster.getNode(nodeName).restart();
                cluster.awaitSettled();
                append(nodeName);
                appendCount++;
            }
        }
        cluster.runFor(Duration.ofSeconds(11));
        append("a1");
        return "x".repeat(appendCount + 1);
    }

    private void append(String nodeName) {
        this.<UpdateResult>runRequest(
                nodeName, (service, call) -> service.update(KEY, new Append("x".getBytes(UTF_8)), call));
    }

    private Exception resendImport(byte[] ticket) {
        var record =
                new ImportedRecord("imported".getBytes(UTF_8), VersionedValue.NO_EXPIRY, OptionalLong.empty(), ticket);
        return this.<ImportedRecord.Outcome>awaitFailure((service, call) -> service.importRecord(KEY, record, call));
    }
}
