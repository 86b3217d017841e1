package dev.tessaline.server.storage;

import dev.tessaline.core.store.PackedRecords;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Merges mutations with the present records, and adds the resulting entries to the next frame. A record with a later timestamp
 * than the present one costs no allocation. Confined to the commit thread.
 */
final class ChangeBuffer {
    private final RecordDatabase records;
    private final LogWriter logWriter;
    private final StateLoader stateLoader;
    private final RecordBuffer incoming = new RecordBuffer();
    private final RecordBuffer present = new RecordBuffer();

    ChangeBuffer(RecordDatabase records, LogWriter logWriter, StateLoader stateLoader) {
        this.records = records;
        this.logWriter = logWriter;
        this.stateLoader = stateLoader;
    }

    void addMerges(PackedRecords packed) throws IOException {
        for (int index = 0, offset = 0; index < packed.getCount(); index++, offset = packed.getNextOffset(offset)) {
            if (addMerge(packed.getBytes(), packed.readHeader(offset, incoming))) {
                packed.markStoredUnchanged(index);
            }
        }
    }

    void addPurges(List<RecordHeader> headers) throws IOException {
        for (RecordHeader header : headers) {
            incoming.setKey(header.key());
            incoming.setAbsent();
            boolean sideRows = readPresent();
            if (!present.isAbsent() && decodePresent().isErasedBy(header)) {
                logWriter.addEntry(incoming, incoming.getValueBytes(), 0, sideRows);
            }
        }
    }

    /** Returns true only if {@link #incoming} replaces the present record and inherits nothing. */
    private boolean addMerge(byte[] valueSource, int valueOffset) throws IOException {
        boolean sideRows = readPresent();
        if (present.isAbsent() || incoming.getVersion().replacesUnchanged(present.getVersion())) {
            incoming.setExtension(incoming.getExtension().inheritPromise(present.getExtension()));
            logWriter.addEntry(incoming, valueSource, valueOffset, sideRows);
            return present.getExtension().isNone();
        }
        if (incoming.supersedes(present)
                || (incoming.needsValueComparison(present) && hasHigherValue(valueSource, valueOffset))) {
            inheritFrom(present, incoming);
            logWriter.addEntry(incoming, valueSource, valueOffset, sideRows);
        } else if (incoming.changes(present)) {
            updatePresent(sideRows);
        }
        return false;
    }

    /** Logs what {@link #present} inherits from {@link #incoming}, which it supersedes. A prepare never copies the value. */
    private void updatePresent(boolean sideRows) throws IOException {
        present.copyKey(incoming);
        inheritFrom(incoming, present);
        if (present.isTombstone()) {
            logWriter.addEntry(present, present.getValueBytes(), 0, sideRows);
        } else if (!present.getExtension().isNone()) {
            var _ = present.prepareValue(0);
            logWriter.addHeaderUpdate(present, sideRows);
        } else {
            // The data format may be older than header updates.
            present.shareValue(Objects.requireNonNull(readPresentRecord().value()));
            logWriter.addEntry(present, present.getValueBytes(), 0, sideRows);
        }
    }

    /** Gives {@code winner} the report history and the promise of {@code loser}, and keeps its value. */
    private static void inheritFrom(RecordBuffer loser, RecordBuffer winner) {
        VersionedValue merged = Objects.requireNonNull(winner.toRecord())
                .inheritReportHistory(loser.getVersion())
                .inheritPromise(loser.getExtension());
        winner.setVersion(merged.version().timestampMicros(), merged.version().writeId(), merged.expiresAtMillis());
        winner.setExtension(merged.extension());
    }

    /** Returns whether {@link #incoming}, whose header equals the present one, wins by its value. */
    private boolean hasHigherValue(byte[] valueSource, int valueOffset) throws IOException {
        byte[] value = Arrays.copyOfRange(valueSource, valueOffset, valueOffset + incoming.getValueLength());
        return new VersionedValue(incoming.getVersion(), value, incoming.getExpiresAtMillis())
                .supersedes(readPresentRecord());
    }

    private VersionedValue readPresentRecord() throws IOException {
        if (logWriter.getFrame().findEntry(incoming) != FrameBuilder.NOT_FOUND) {
            logWriter.appendFrame();
        }
        return Objects.requireNonNull(records.read(incoming.toKey()));
    }

    /** Reads the header of the record with the key of {@link #incoming}. Returns whether the cold store may hold side rows of it. */
    private boolean readPresent() throws IOException {
        FrameBuilder frame = logWriter.getFrame();
        long offset = frame.findEntry(incoming);
        return offset == FrameBuilder.NOT_FOUND
                ? stateLoader.readState(incoming, present)
                : frame.readState(offset, present);
    }

    private RecordHeader decodePresent() {
        present.copyKey(incoming);
        return Objects.requireNonNull(present.toHeader());
    }
}
