package dev.tessaline.simulator.disk;

import dev.tessaline.core.repair.protocol.ChangeList;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.ChangeListener;
import dev.tessaline.core.store.ChangePage;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordHeader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The bounded log of applied writes on one disk, and the disk's durable position. */
final class ChangeLog {
    private final NavigableMap<Long, RecordHeader> changesByPosition = new TreeMap<>();
    private final Map<Long, Long> endPositionsByEpoch = new HashMap<>();
    private long epochId;
    private long position;
    private long truncatedPosition;
    private ChangeListener listener = ChangeListener.NONE;

    ChangeLog copy() {
        ChangeLog copy = new ChangeLog();
        copy.changesByPosition.putAll(changesByPosition);
        copy.endPositionsByEpoch.putAll(endPositionsByEpoch);
        copy.epochId = epochId;
        copy.position = position;
        copy.truncatedPosition = truncatedPosition;
        return copy;
    }

    void startEpoch(long newEpochId) {
        endPositionsByEpoch.put(epochId, position);
        epochId = newEpochId;
        listener = ChangeListener.NONE;
    }

    void setListener(ChangeListener listener) {
        this.listener = listener;
    }

    /** Counts a mutation that the log does not report. */
    void advancePosition() {
        position++;
    }

    void appendChange(KeyedValue record) {
        RecordHeader header = record.getHeader();
        long fingerprint = header.computeFingerprint();
        if (header.isRestoredValue()) {
            var checksum = new CRC32C();
            checksum.update(Objects.requireNonNull(record.value().value()));
            fingerprint =
                    RecordHeader.addValueChecksum(fingerprint, header.expiresAtMillis(), (int) checksum.getValue());
        }
        listener.onWrite(header.key().getToken(), fingerprint, position, position);
        changesByPosition.put(++position, header);
    }

    void truncate(int capacity) {
        while (changesByPosition.size() > capacity) {
            truncatedPosition = changesByPosition.firstKey();
            changesByPosition.remove(truncatedPosition);
        }
    }

    ChangeCursor getCursor() {
        return new ChangeCursor(epochId, position);
    }

    @Nullable
    List<RecordHeader> readChangesAt(long[] positions) {
        return LongStream.of(positions).anyMatch(start -> start < truncatedPosition)
                ? null
                : LongStream.of(positions)
                        .mapToObj(start -> Objects.requireNonNull(changesByPosition.get(start + 1)))
                        .toList();
    }

    @Nullable
    ChangePage readChanges(ChangeCursor cursor, RangeSet ranges, int maxCount) {
        long endPosition =
                cursor.epochId() == epochId ? position : endPositionsByEpoch.getOrDefault(cursor.epochId(), -1L);
        if (cursor.position() > endPosition || cursor.position() < truncatedPosition) {
            return null;
        }
        List<RecordHeader> changes = new ArrayList<>();
        for (Map.Entry<Long, RecordHeader> change :
                changesByPosition.tailMap(cursor.position(), false).entrySet()) {
            if (ranges.contains(change.getValue().key().getToken())) {
                if (changes.size() >= maxCount) {
                    return new ChangePage(changes, new ChangeCursor(epochId, change.getKey() - 1), false);
                }
                changes.add(change.getValue());
            }
        }
        return new ChangePage(changes, getCursor(), true);
    }

    long estimateHeaderBytes() {
        return ChangeList.estimateBytes(List.copyOf(changesByPosition.values()));
    }
}
