package dev.tessaline.server.storage.cold;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.server.storage.format.ColdFamily;
import dev.tessaline.server.storage.format.RowCodec;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** What a scan reads from the log and from the cold store, and how each item counts toward the size of a page. */
public record ScanKind<T>(
        ColdFamily family,
        EntryDecoder<T> entryDecoder,
        RowDecoder<T> rowDecoder,
        Function<T, Key> keyGetter,
        ToIntFunction<T> weigher,
        Predicate<T> filter) {

    private ScanKind(
            ColdFamily family,
            EntryDecoder<T> entryDecoder,
            RowDecoder<T> rowDecoder,
            Function<T, Key> keyGetter,
            ToIntFunction<T> weigher) {
        this(family, entryDecoder, rowDecoder, keyGetter, weigher, _ -> true);
    }

    /** Decodes a log entry; null means that the scan omits the key. */
    @FunctionalInterface
    public interface EntryDecoder<T> {
        @Nullable
        T decode(RecordBuffer record, Key key);
    }

    /** Decodes a row of the cold store. */
    @FunctionalInterface
    interface RowDecoder<T> {
        T decode(ColdCursor<T> cursor, Key key, byte[] row, int rowLength) throws RocksDBException;
    }

    public static final ScanKind<KeyedValue> RECORDS = new ScanKind<KeyedValue>(
            ColdFamily.RECORDS,
            (record, key) -> record.isAbsent() ? null : new KeyedValue(key, Objects.requireNonNull(record.toRecord())),
            (cursor, key, row, rowLength) -> new KeyedValue(
                    key,
                    RowCodec.hasSeparateValue(row)
                            ? cursor.readLargeValue(key)
                            : RowCodec.decodeValue(key, row, rowLength)),
            KeyedValue::key,
            KeyedValue::getSizeBytes);
    public static final ScanKind<RecordHeader> HEADERS = createHeaderKind(ColdFamily.RECORDS, RecordBuffer::toHeader);
    public static final ScanKind<RecordHeader> KEYS =
            HEADERS.withWeigher(header -> header.key().getScanWeight());

    public static final ScanKind<RecordHeader> PURGE_CANDIDATES = createHeaderKind(
                    ColdFamily.PURGE_CANDIDATES,
                    (record, key) -> RowCodec.isPurgeCandidate(record) ? record.toHeader(key) : null)
            .withWeigher(KEYS.weigher);

    /** For the cold store only. */
    static final ScanKind<RecordHeader> LARGE_HEADERS =
            createHeaderKind(ColdFamily.LARGE_VALUES, RecordBuffer::toHeader);

    /** The keys that have a row in the cold store. For the cold store only. */
    static final ScanKind<Key> ROW_KEYS = createKeyKind(ColdFamily.RECORDS);

    /** The keys that have a promise row. For the cold store only. */
    static final ScanKind<Key> PROMISE_KEYS = createKeyKind(ColdFamily.CHECKPOINT);

    public boolean needsValues() {
        return entryDecoder.equals(RECORDS.entryDecoder);
    }

    public static ScanKind<RecordHeader> selectPurgeCandidates(long dueByMillis) {
        ScanKind<RecordHeader> all = PURGE_CANDIDATES;
        return new ScanKind<RecordHeader>(
                all.family,
                all.entryDecoder,
                all.rowDecoder,
                all.keyGetter,
                KEYS.weigher,
                header -> header.getPurgeDueMillis() <= dueByMillis);
    }

    /**
     * Returns the kind for a page of {@code maxCount} headers. A large page ends earlier if its keys are long. A short one
     * does not, since it may be a sample.
     */
    public static ScanKind<RecordHeader> selectHeaders(int maxCount) {
        return maxCount <= RecordStore.MAX_PAGE_KEY_BYTES / Key.MAX_BYTES ? HEADERS : KEYS;
    }

    private ScanKind<T> withWeigher(ToIntFunction<T> newWeigher) {
        return new ScanKind<T>(family, entryDecoder, rowDecoder, keyGetter, newWeigher, filter);
    }

    public boolean isPurgeCandidatesOnly() {
        return family == ColdFamily.PURGE_CANDIDATES;
    }

    private static ScanKind<Key> createKeyKind(ColdFamily family) {
        return new ScanKind<Key>(family, (_, key) -> key, (_, key, _, _) -> key, key -> key, Key::getScanWeight);
    }

    private static ScanKind<RecordHeader> createHeaderKind(ColdFamily family, EntryDecoder<RecordHeader> entryDecoder) {
        return new ScanKind<RecordHeader>(
                family, entryDecoder, (_, key, row, _) -> RowCodec.decodeHeader(key, row), RecordHeader::key, _ -> 1);
    }
}
