package dev.tessaline.core.replication;

import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RequestId;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.TimeBounds;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A request on one key, and the receiver of its result. The caller calls one of the {@code prepare} methods, puts the
 * key and the value of a write into {@link #getRecord}, and submits it. Exactly one callback runs, from which on the caller owns
 * the request again. The coordinator has no limits of its own, so the caller bounds how many requests run at once.
 */
public abstract class KeyRequest {
    /** The command of a request. */
    public enum Kind {
        /** On success the record has a value, or none if the key is absent, deleted or expired. */
        GET,
        SET,
        DELETE,
        /**
         * Stores a report unless the key holds a later record; success does not say which happened. A SET or DEL counts as an
         * event at its own version's timestamp. Repeating the request has no further effect.
         */
        SET_NEWER,

        /** Applies a {@link KeyUpdate} atomically. */
        UPDATE
    }

    private final RecordBuffer record = new RecordBuffer();
    private Kind kind = Kind.GET;
    private long expiryMillis;
    private boolean expiryRelative;
    private long eventTimeMillis;
    private long deadlineNanos;
    private @Nullable KeyUpdate update;
    private @Nullable UpdateResult updateResult;
    private TimeBounds readTime = TimeBounds.UNKNOWN;

    /** When the query phase must end, so that a store still fits before the deadline. */
    long queryDeadlineNanos;

    /** Since when the wait for its key has counted towards the deadlines. */
    long queuedNanos;

    /** The following request of the same batch, or of those that wait for the key. */
    @Nullable
    KeyRequest next;

    /** Creates the operation of a rare request that needs a batch of its own. */
    @Nullable
    BiFunction<Operation.Context, KeyQueue.Batch, Operation> exclusiveOperation;

    boolean keyExisted;
    boolean possiblyApplied;

    /** The length of the value in the result, by the last evaluation. */
    int expectedResultBytes;

    /** See {@link #getUpdatedValueBytes}. */
    int updatedValueBytes;

    /** See {@link #getBatchStartNanos}. */
    long batchStartNanos;

    /** The error that is the result of this request, although its batch succeeds. */
    @Nullable
    RequestException refusal;

    public final void prepareGet() {
        prepare(Kind.GET, VersionedValue.NO_EXPIRY, false);
    }

    /** The parameters are those of {@link Expiry}. */
    public final void prepareSet(long newExpiryMillis, boolean relative) {
        prepare(Kind.SET, newExpiryMillis, relative);
    }

    public final void prepareDelete() {
        prepare(Kind.DELETE, VersionedValue.NO_EXPIRY, false);
    }

    public final void prepareSetNewer(long newEventTimeMillis, long newExpiryMillis, boolean relative) {
        prepare(Kind.SET_NEWER, newExpiryMillis, relative);
        eventTimeMillis = newEventTimeMillis;
    }

    /** The record of the request then needs only the key. */
    public final void prepareUpdate(KeyUpdate newUpdate) {
        prepare(
                Kind.UPDATE,
                newUpdate.getExpiry().millis(),
                newUpdate.getExpiry().relative());
        update = newUpdate;
        eventTimeMillis = newUpdate.getEventTimeMillis().orElse(0);
    }

    public final KeyUpdate getUpdate() {
        return Objects.requireNonNull(update);
    }

    /** Returns the length of the value before or after an update that has succeeded, whichever is larger. */
    public final int getUpdatedValueBytes() {
        return updatedValueBytes;
    }

    /** Returns when a request that has succeeded stopped waiting behind others on its key, or 0 if that is unknown. */
    public final long getBatchStartNanos() {
        return batchStartNanos;
    }

    /** Returns the result of an update that has succeeded. A new state in it only signals a change, and has no value. */
    public final UpdateResult getUpdateResult() {
        return Objects.requireNonNull(updateResult);
    }

    public final void setUpdateResult(UpdateResult result) {
        updateResult = result;
    }

    /** Drops the references to an update and its result, which may hold large values. */
    public final void releaseUpdate() {
        // The test avoids the collector's store barriers.
        if (update != null || updateResult != null) {
            update = null;
            updateResult = null;
        }
    }

    private void prepare(Kind newKind, long newExpiryMillis, boolean relative) {
        releaseUpdate();
        kind = newKind;
        expiryMillis = newExpiryMillis;
        expiryRelative = relative;
    }

    /** Sets the time, on the loop's monotonic clock, by which the request must have its result. For a read or a report, waiting behind requests on its key that succeed postpones it. */
    public final void setDeadlineNanos(long newDeadlineNanos) {
        deadlineNanos = newDeadlineNanos;
    }

    public final long getDeadlineNanos() {
        return deadlineNanos;
    }

    /** Returns the key and the value of a write. After a success it has the result of a read, or the version of a write. */
    public final RecordBuffer getRecord() {
        return record;
    }

    /** Returns the cluster time at which a GET found its value unexpired. It is valid only if that value has an expiry. */
    public final TimeBounds getReadTime() {
        return readTime;
    }

    public final void setReadTime(TimeBounds time) {
        readTime = time;
    }

    /** Returns, while the request is being submitted, whether its client has no other running request that it must follow. */
    public boolean isOnlyRequestOfClient() {
        return false;
    }

    /** Returns an object that is the same for all requests whose order must be kept, or null if that holds for all. */
    public @Nullable Object getClient() {
        return null;
    }

    public final Kind getKind() {
        return kind;
    }

    public final Expiry getExpiry() {
        return new Expiry(expiryMillis, expiryRelative);
    }

    /**
     * A blind write stays with its coordinator, where no single node's death fails it. So does the write of a job, which
     * decides its retries by the state that it has met.
     */
    boolean isForwardable() {
        return kind != Kind.SET
                && !isReport()
                && getRequestId() == null
                && !isForwarded()
                && (update == null || update.canForward(updatedValueBytes));
    }

    /** Returns whether another coordinator has sent this request, and awaits it. */
    boolean isForwarded() {
        return false;
    }

    /** Notes that an accept with the changes of this request's batch is being sent. */
    void recordAccept() {}

    /** Returns whether this request is forwarded, and goes back to its sender without running. */
    boolean isReturnedToSender() {
        return false;
    }

    /** Makes {@link #isReturnedToSender} true for this request, which is forwarded, and for the later ones of its message. */
    void returnToSender() {
        throw new IllegalStateException("only a forwarded request has a sender");
    }

    /** See {@link ClientCall#canPostponeDeadline}. */
    boolean canPostponeDeadline() {
        return true;
    }

    /** Returns whether the request is older than the request timeout, and its client has closed the connection. */
    public boolean isCancelled(long nowNanos) {
        return false;
    }

    /** Returns whether {@link #isCancelled} needs some milliseconds more to find that out. The query is repeated meanwhile. */
    public boolean isProbingClient(long nowNanos) {
        return false;
    }

    final boolean needsFixedDeadline() {
        return !isRead() && !isReport();
    }

    final boolean isAbandonedWrite(long nowNanos) {
        return needsFixedDeadline() && isCancelled(nowNanos);
    }

    final boolean isRead() {
        return kind == Kind.GET;
    }

    final boolean isReport() {
        return kind == Kind.SET_NEWER;
    }

    final boolean hasEventTime() {
        return isReport() || (update != null && update.getEventTimeMillis().isPresent());
    }

    final @Nullable RequestId getRequestId() {
        return update == null ? null : update.getRequestId();
    }

    /** See {@link KeyUpdate#checksRequestId}. */
    final boolean checksRequestId() {
        return update != null && update.checksRequestId();
    }

    /** See {@link KeyUpdate#getPaddedValueBytes}. */
    final int getPaddedValueBytes() {
        return update == null ? 0 : update.getPaddedValueBytes();
    }

    final boolean needsOwnBatch() {
        return exclusiveOperation != null
                || (update != null && (update.isExclusive() || update.getRequestId() != null));
    }

    /** Returns whether the result depends on the bytes of the present value, or may keep them, as a write that does not run does. */
    final boolean needsValue() {
        return isRead() || isReturnedToSender() || (update != null && update.needsValue());
    }

    /** Makes {@code found} the result of a read at {@code now}; null means that the key has no value. */
    final void setReadResult(@Nullable RecordBuffer found, TimeBounds now) {
        if (found == null) {
            record.setAbsent();
            return;
        }
        if (found.getExpiresAtMillis() != VersionedValue.NO_EXPIRY) {
            readTime = now;
        }
        if (!found.equals(record)) {
            record.copyRecord(found);
        }
    }

    /**
     * Returns, during {@link #reserveReadBytes}, whether a write of this request's batch may have taken effect. A refusal
     * then makes all those writes UNCERTAIN.
     */
    public final boolean isPossiblyApplied() {
        return possiblyApplied;
    }

    public final void setPossiblyApplied(boolean newValue) {
        possiblyApplied = newValue;
    }

    final boolean isExpiryRelative() {
        return expiryRelative;
    }

    final long computeExpiresAtMillis(TimeBounds now) {
        return getExpiry().toUnixTime(now.getEarliestMillis());
    }

    public final long getEventTimeMillis() {
        return eventTimeMillis;
    }

    /**
     * Returns the size of the largest value that the request has room to read. It is positive. A read that shares the query of
     * an earlier request on its key can get a larger value.
     */
    public abstract int getMaxReadBytes();

    /**
     * Raises {@link #getMaxReadBytes} to at least {@code valueBytes}, or fails with a {@link RequestException}. {@code
     * completion} runs in a later task of the loop, before the deadline. At most one reservation may be pending.
     */
    public abstract void reserveReadBytes(int valueBytes, Completion completion);

    /**
     * Reserves memory for a result with its own value of {@code valueBytes}, if there is room now. Otherwise the request
     * starts the next batch, where it can wait in {@link #reserveReadBytes}.
     */
    public boolean tryReserveResultBytes(int valueBytes) {
        return valueBytes <= getMaxReadBytes();
    }

    /** {@code keyExisted} tells whether a DEL removed a value. Below feature level 5, that test is not atomic with the write. */
    public abstract void onSuccess(boolean keyExisted);

    public abstract void onFailure(RequestException cause);
}
