package dev.tessaline.server.storage;

import dev.tessaline.core.store.PackedRecords;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.Version;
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
        for (int offset = 0; offset < packed.getSizeBytes(); offset = packed.getNextOffset(offset)) {
            addMerge(packed.getBytes(), packed.readHeader(offset, incoming));
        }
    }

    void addPurges(List<RecordHeader> headers) throws IOException {
        for (RecordHeader header : headers) {
            incoming.setKey(header.key());
            incoming.setAbsent();
            boolean sideRows = readPresent();
            if (!present.isAbsent() && !decodePresent().supersedes(header)) {
                logWriter.addEntry(incoming, incoming.getValueBytes(), 0, sideRows);
            }
        }
    }

    private void addMerge(byte[] valueSource, int valueOffset) throws IOException {
        boolean sideRows = readPresent();
        if (present.isAbsent()
                || incoming.getVersion().replacesUnchanged(present.getVersion())
                || resolveConflict(sideRows)
                || (incoming.needsValueComparison(present) && hasHigherValue(valueSource, valueOffset))) {
            logWriter.addEntry(incoming, valueSource, valueOffset, sideRows);
        }
    }

    /** Applies the whole merge rule, and returns whether {@link #incoming} wins. Either record may inherit a report history. */
    private boolean resolveConflict(boolean sideRows) throws IOException {
        RecordHeader header = Objects.requireNonNull(incoming.toHeader());
        RecordHeader presentHeader = decodePresent();
        if (header.supersedes(presentHeader)) {
            Version version = header.version().inheritReportHistory(presentHeader.version());
            incoming.setVersion(version.timestampMicros(), version.writeId(), header.expiresAtMillis());
            return true;
        }
        if (header.changes(presentHeader)) {
            VersionedValue winner = readPresentRecord();
            RecordBuffer rewritten = RecordBuffer.of(header.key(), winner.inheritReportHistory(header.version()));
            logWriter.addEntry(rewritten, rewritten.getValueBytes(), 0, sideRows);
        }
        return false;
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
