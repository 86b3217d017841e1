package dev.tessaline.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VersionedValueTest {
    private static final Key KEY = Key.of("vehicle");
    private static final List<VersionedValue> RECORDS = createUnsealedRecords();

    @Test
    void mergesGiveOneResultInAnyOrderAndKeepTheReportHistory() {
        for (VersionedValue first : RECORDS) {
            for (VersionedValue second : RECORDS) {
                assertThat(first.mergeInto(second)).isEqualTo(second.mergeInto(first));
                for (VersionedValue third : RECORDS) {
                    VersionedValue merged = first.mergeInto(second).mergeInto(third);
                    assertThat(merged).isEqualTo(first.mergeInto(second.mergeInto(third)));
                    assertThat(merged.version().hasReportHistory())
                            .isEqualTo(Stream.of(first, second, third)
                                    .anyMatch(record -> record.version().hasReportHistory()));
                }
            }
        }
    }

    @Test
    void headersTellWhetherAMergeChangesTheRecord() {
        for (VersionedValue received : RECORDS) {
            for (VersionedValue present : RECORDS) {
                assertThat(new KeyedValue(KEY, received).getHeader().changes(new KeyedValue(KEY, present).getHeader()))
                        .isEqualTo(!received.mergeInto(present).equals(present));
            }
        }
    }

    @Test
    void anInheritedHistoryDoesNotUndoAnExpiry() {
        var version = new Version(2, WriteKind.PLAIN.createWriteId(0));
        var withHistory = new VersionedValue(version.withInheritedHistory(), new byte[1], 5);

        assertThat(withHistory.mergeInto(VersionedValue.createTombstone(version)))
                .isEqualTo(VersionedValue.createTombstone(version.withInheritedHistory()));
    }

    @Test
    void aTombstonePendingErasureReplacesNoOlderWrite() {
        var deletion = new Version(2, WriteKind.PLAIN.createWriteId(0));
        var olderWrite = new Version(1, WriteKind.PLAIN.createWriteId(0));
        VersionedValue pendingErasure = VersionedValue.createTombstone(deletion.withPendingErasure());

        for (VersionedValue restored :
                List.of(new VersionedValue(olderWrite, new byte[1], 0), VersionedValue.createTombstone(olderWrite))) {
            assertThat(pendingErasure.mergeInto(restored)).isEqualTo(restored);
            assertThat(restored.mergeInto(pendingErasure)).isEqualTo(restored);
        }
        assertThat(pendingErasure.mergeInto(VersionedValue.createTombstone(deletion)))
                .isEqualTo(pendingErasure);
        assertThat(VersionedValue.createTombstone(deletion).mergeInto(pendingErasure))
                .isEqualTo(pendingErasure);
    }

    private static List<VersionedValue> createUnsealedRecords() {
        List<VersionedValue> records = new ArrayList<>();
        long[] writeIds = {
            WriteKind.REPORT.createWriteId(0),
            WriteKind.AFTER_REPORT.createWriteId(0),
            WriteKind.PLAIN.createWriteId(0),
            WriteKind.MERGED_WITH_REPORT.createWriteId(0),
            WriteKind.PLAIN.createWriteId(2)
        };
        for (long timestampMicros = 1; timestampMicros <= 2; timestampMicros++) {
            for (long writeId : writeIds) {
                var version = new Version(timestampMicros, writeId);
                records.add(new VersionedValue(version, new byte[1], 5));
                records.add(VersionedValue.createTombstone(version));
            }
        }
        return records;
    }
}
