package dev.tessaline.server.storage;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.format.KeyState;
import dev.tessaline.server.storage.format.LogChange;
import dev.tessaline.server.storage.format.RowCodec;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Collects the log entries for one group of mutations. Confined to the commit thread. */
final class ChangeBuffer {
    /** A small record that loses its merge can make the winner inherit a report history, which rewrites a value of any size. */
    private static final int MAX_REWRITTEN_BYTES = 2 << 20;

    private final RecordDatabase records;
    private final LogWriter logWriter;
    private final Map<Key, KeyState> states;
    private final List<LogChange> changes;
    private int rewrittenBytes;

    /** Takes ownership of {@code states}, which has the state of every key in the group. */
    ChangeBuffer(RecordDatabase records, LogWriter logWriter, Map<Key, KeyState> states) {
        this.records = records;
        this.logWriter = logWriter;
        this.states = states;
        changes = new ArrayList<>(states.size());
    }

    void addMerges(List<KeyedValue> mergedRecords) throws IOException {
        for (KeyedValue record : mergedRecords) {
            addMerge(record);
            if (rewrittenBytes >= MAX_REWRITTEN_BYTES) {
                appendToLog();
            }
        }
    }

    void addPurge(RecordHeader header) {
        KeyState present = Objects.requireNonNull(states.get(header.key()));
        if (present.header() != null && !present.header().supersedes(header)) {
            changes.add(new LogChange.OfKey(header.key(), null, present.sideRows()));
            states.put(header.key(), new KeyState(null, present.sideRows()));
        }
    }

    void appendToLog() throws IOException {
        logWriter.append(changes);
        changes.clear();
        rewrittenBytes = 0;
    }

    private void addMerge(KeyedValue record) throws IOException {
        KeyState state = Objects.requireNonNull(states.get(record.key()));
        RecordHeader present = state.header();
        RecordHeader header = record.getHeader();
        if (present == null) {
            addWinner(header, record.value(), state);
        } else if (header.supersedes(present)) {
            addWinner(header, record.value().inheritReportHistory(present.version()), state);
        } else if (header.changes(present)) {
            VersionedValue value = record.value().mergeInto(readValue(present));
            rewrittenBytes += value.getValueLength();
            addWinner(present, value, state);
        }
    }

    /** Adds {@code value}, which is the record of {@code winner} with any report history that it has inherited. */
    private void addWinner(RecordHeader winner, VersionedValue value, KeyState state) {
        Key key = winner.key();
        RecordHeader header =
                value.version().equals(winner.version()) ? winner : new KeyedValue(key, value).getHeader();
        changes.add(new LogChange.OfKey(key, value, state.sideRows()));
        states.put(key, new KeyState(header, state.sideRows() || RowCodec.needsSideRows(value)));
    }

    /** Returns the record of {@code header}, which is either stored or the latest of its key in {@link #changes}. */
    private VersionedValue readValue(RecordHeader header) throws IOException {
        for (LogChange change : changes.reversed()) {
            if (change instanceof LogChange.OfKey keyChange && keyChange.key().equals(header.key())) {
                return Objects.requireNonNull(keyChange.value());
            }
        }
        return Objects.requireNonNull(records.read(header.key()));
    }
}
