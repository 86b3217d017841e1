package dev.tessaline.core.store;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's session with the node's records. It is confined to that loop, and callbacks run there; those of
 * {@link #read(Key, Callback)} and {@link #readHeader} may run before the method returns.
 *
 * <p>A mutation becomes visible to all sessions once it is durable, and before its completion runs. The mutations of
 * one session take effect in call order. A failed mutation may or may not take effect. A read sees every mutation
 * that was visible when it was requested. Failures are {@link StorageException}s.
 */
public interface RecordStore {
    /** The deadline of an operation that may wait for any time. */
    long NO_DEADLINE = Long.MAX_VALUE;

    /** Bounds the heap of a page that is requested by its number of headers, since a key may have 4 KiB. */
    int MAX_PAGE_KEY_BYTES = 1 << 20;

    static boolean hasPassed(long deadlineNanos, long nowNanos) {
        return deadlineNanos != NO_DEADLINE && nowNanos - deadlineNanos > 0;
    }

    /** Hints that the keys with the first {@code count} of {@code tokens} are read next, so that their cache misses overlap. */
    void prefetch(long[] tokens, int count);

    /** Like {@link #prefetch}, for the values of keys that have just been prefetched. */
    default void prefetchValues(long[] tokens, int count) {}

    /**
     * Reads the record of the key in {@code record} into it, or returns false if that needs the disk. The value is loaded only
     * if it has at most {@code maxValueBytes}. If that is 0, only the header is requested, and the length of a value may be
     * reported as 0.
     */
    boolean tryRead(RecordBuffer record, int maxValueBytes);

    /**
     * Like {@link #tryRead}, for a request that arrived before this session's last {@link #prefetch}. The store may then rely on the
     * age that its lease on the volume had during that call, which saves reading two clocks per key.
     */
    default boolean tryReadPrefetched(RecordBuffer record, int maxValueBytes) {
        return tryRead(record, maxValueBytes);
    }

    /**
     * Returns true only if every record of {@code token} has a timestamp below {@code boundMicros}, and neither a promise nor a report
     * history. It may return false for records that are cheap to read. It has the precondition of {@link #tryReadPrefetched}.
     */
    boolean hasOnlyOlderRecords(long token, long boundMicros);

    /**
     * Like {@link #tryRead}, but may use the disk. Storage owns {@code record} until {@code completion} runs, in a later task.
     * The read fails if it has not started by {@code deadlineNanos}.
     */
    void read(RecordBuffer record, int maxValueBytes, long deadlineNanos, Completion completion);

    /**
     * Applies {@link VersionedValue#mergeInto} to each of {@code records}, with one request to the commit queue but not
     * atomically. Success means that each, or a later one, is durable. Storage owns {@code records} until
     * {@code completion} runs, in a later task and after those of the session's earlier mutations, also if it fails or is
     * empty. The write fails if it has not started by {@code deadlineNanos}. After a success, {@link
     * PackedRecords#isStoredUnchanged} may hold for some records.
     */
    void write(PackedRecords records, long deadlineNanos, Completion completion);

    /**
     * Returns whether {@link #write} would refuse records. Even a refusal or an empty write stays in memory until the session's
     * earlier mutations complete, so a caller whose writes are not otherwise bounded must submit none meanwhile.
     */
    default boolean isWriteQueueFull() {
        return false;
    }

    default void read(Key key, Callback<@Nullable VersionedValue> callback) {
        RecordBuffer record = RecordBuffer.of(key, null);
        readNowOrLater(
                record,
                VersionedValue.MAX_VALUE_BYTES,
                () -> callback.onSuccess(record.toRecord()),
                callback::onFailure);
    }

    /** Reads a record without its value. */
    default void readHeader(Key key, Callback<@Nullable RecordHeader> callback) {
        RecordBuffer record = RecordBuffer.of(key, null);
        readNowOrLater(record, 0, () -> callback.onSuccess(record.toHeader(key)), callback::onFailure);
    }

    /**
     * Merges each record as {@link #write} does, not atomically. It completes only after all earlier mutations of this
     * session, so an empty list waits for those.
     */
    void writeAll(List<KeyedValue> records, Completion completion);

    /** Returns a session of the same loop, whose scans use the CPU time that requests leave. */
    default RecordStore openBackgroundSession() {
        return this;
    }

    /** Returns a loader for {@code range}, which the caller must close. */
    RecordLoader openLoader(TokenRange range);

    StoreFiles getFiles();

    RangeExports getExports();

    /** Returns whether background work is so far behind that more bulk writes would soon make all writes wait for it. */
    default boolean isBacklogged() {
        return false;
    }

    /**
     * Reads the records in {@code range} that follow {@code afterKey}, tombstones included. The page ends with the record
     * that brings the sum of {@link KeyedValue#getSizeBytes} to {@code maxBytes} or more.
     */
    void scan(TokenRange range, @Nullable Key afterKey, int maxBytes, Callback<Page<KeyedValue>> callback);

    /**
     * Reads up to {@code maxCount} headers, as {@link #scan} reads records. If that many keys could exceed {@link
     * #MAX_PAGE_KEY_BYTES}, each may count as its {@link Key#getScanWeight}.
     */
    void scanHeaders(TokenRange range, @Nullable Key afterKey, int maxCount, Callback<Page<RecordHeader>> callback);

    /** Like {@link #scanHeaders} from the start of {@code range}, but each header counts as its {@link Key#getScanWeight}. */
    void scanKeys(TokenRange range, int maxWeight, Callback<Page<RecordHeader>> callback);

    /**
     * Like {@link #scanHeaders}, but reads only records whose {@link RecordHeader#getPurgeDueMillis} is at most {@code dueByMillis}.
     * Each counts as its {@link Key#getScanWeight}.
     */
    void scanPurgeCandidates(
            TokenRange range,
            @Nullable Key afterKey,
            long dueByMillis,
            int maxWeight,
            Callback<Page<RecordHeader>> callback);

    /** Erases every record in {@code ranges}. The change log does not report erasures. */
    void deleteRanges(RangeSet ranges, Completion completion);

    /** Erases the record of each header's key, unless that record supersedes the header or has an open promise. */
    void purge(List<RecordHeader> headers, Completion completion);

    /** Notes that purges run but are far behind. For some seconds, the store may then slow the writes of short-lived records. */
    default void reportPurgeBacklog() {}

    /**
     * Makes the later reads of all sessions wait for new evidence that the volume is still attached to this process, and fail
     * without it. The age of the present evidence is unknown after a pause that has stopped the local clocks.
     */
    void expireLease();

    /** Returns a cursor such that every write up to it is visible, and every completed write is at or before it. */
    ChangeCursor getChangeCursor();

    /** A mutation that only raises the position of {@link #getChangeCursor}. */
    void advanceChangeCursor(Completion completion);

    /**
     * Reads about {@code maxCount} of the writes to {@code ranges} that took effect after {@code cursor}, oldest first.
     * The result is null if the bounded log no longer reaches the cursor, or the cursor is not of this store's history.
     */
    void readChanges(ChangeCursor cursor, RangeSet ranges, int maxCount, Callback<@Nullable ChangePage> callback);

    /** Reports every later write of any session to {@code listener}. No write may be in progress during this call. */
    void setChangeListener(ChangeListener listener);

    /** Reads the writes at the ascending {@code positions}, which the listener has received. The result is null if the log has dropped one. */
    void readChangesAt(long[] positions, Callback<@Nullable List<RecordHeader>> callback);

    private void readNowOrLater(
            RecordBuffer record, int maxValueBytes, Runnable onSuccess, Consumer<Exception> onFailure) {
        if (tryRead(record, maxValueBytes)) {
            onSuccess.run();
            return;
        }
        read(record, maxValueBytes, NO_DEADLINE, failure -> {
            if (failure == null) {
                onSuccess.run();
            } else {
                onFailure.accept(failure);
            }
        });
    }
}
