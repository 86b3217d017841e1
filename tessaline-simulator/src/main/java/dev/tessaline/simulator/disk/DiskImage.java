package dev.tessaline.simulator.disk;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.VersionedValue;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The durable contents of a disk: records, metadata and the change log. */
public final class DiskImage {
    private static final byte[] LOWEST_KEY_BYTES = {};

    private final NavigableMap<Key, VersionedValue> records = new TreeMap<>();
    private final NavigableMap<String, byte[]> metadata = new TreeMap<>();
    private final ChangeLog changeLog;
    RangeSet lostRanges = RangeSet.EMPTY;
    private OptionalLong clusterId = OptionalLong.empty();

    DiskImage() {
        this(new ChangeLog());
    }

    private DiskImage(ChangeLog changeLog) {
        this.changeLog = changeLog;
    }

    /** Returns a snapshot that later writes do not change. */
    public DiskImage copy() {
        DiskImage copy = new DiskImage(changeLog.copy());
        copy.records.putAll(records);
        copy.metadata.putAll(metadata);
        copy.clusterId = clusterId;
        copy.lostRanges = lostRanges;
        return copy;
    }

    public @Nullable VersionedValue getValue(Key key) {
        return records.get(key);
    }

    /** Returns a read-only view of all records, tombstones included. */
    public NavigableMap<Key, VersionedValue> getRecords() {
        return Collections.unmodifiableNavigableMap(records);
    }

    public NavigableMap<String, byte[]> getMetadata(String prefix) {
        return new TreeMap<>(metadata.subMap(prefix, prefix + Character.MAX_VALUE));
    }

    /** Returns the label of the records. */
    public OptionalLong getClusterId() {
        return clusterId;
    }

    public void setClusterId(OptionalLong newClusterId) {
        clusterId = newClusterId;
    }

    public long getDurablePosition() {
        return changeLog.getCursor().position();
    }

    /** Returns what a catch-up that reads the whole change log is charged. */
    public long estimateChangeLogBytes() {
        return changeLog.estimateHeaderBytes();
    }

    ChangeLog getChangeLog() {
        return changeLog;
    }

    /** Returns a mutable view of the records in {@code range} that follow {@code afterKey}. */
    NavigableMap<Key, VersionedValue> selectRecords(TokenRange range, @Nullable Key afterKey) {
        if (afterKey != null && afterKey.getToken() > range.last()) {
            return new TreeMap<>();
        }
        NavigableMap<Key, VersionedValue> tail = afterKey == null || afterKey.getToken() < range.first()
                ? records.tailMap(new Key(range.first(), LOWEST_KEY_BYTES), true)
                : records.tailMap(afterKey, false);
        return range.last() == Long.MAX_VALUE ? tail : tail.headMap(new Key(range.last() + 1, LOWEST_KEY_BYTES), false);
    }

    /** Merges {@code record} into the present one, and returns whether that changed. */
    boolean mergeRecord(KeyedValue record) {
        VersionedValue present = records.get(record.key());
        VersionedValue merged = record.value().mergeInto(present);
        if (merged.equals(present)) {
            return false;
        }
        records.put(record.key(), merged);
        changeLog.appendChange(new KeyedValue(record.key(), merged));
        return true;
    }

    void putUnloggedIfAbsent(KeyedValue record) {
        records.putIfAbsent(record.key(), record.value());
    }

    void deleteRanges(RangeSet ranges) {
        ranges.getRanges().forEach(range -> selectRecords(range, null).clear());
        changeLog.advancePosition();
    }

    void purgeRecord(RecordHeader header) {
        VersionedValue present = records.get(header.key());
        if (present != null && new KeyedValue(header.key(), present).getHeader().isErasedBy(header)) {
            records.remove(header.key());
            changeLog.advancePosition();
        }
    }

    void discardRecords(Predicate<Key> filter) {
        records.keySet().removeIf(filter);
    }

    void writeMetadata(MetadataBatch batch) {
        metadata.putAll(batch.getPuts());
        batch.getDeletes().forEach(metadata::remove);
        changeLog.advancePosition();
    }
}
