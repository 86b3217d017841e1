package dev.tessaline.core.replication;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The client operations of the cluster. An instance is confined to one data loop, where its callbacks run, possibly
 * before the method returns. Operations on one key take effect in call order. Every failure is a {@link
 * RequestException}.
 */
public interface KeyValueService {
    /** Returns how far an event time may be ahead of cluster time. Any thread may call this method. */
    Duration getMaxEventTimeLead();

    /** Returns whether every member supports {@code level}. */
    boolean isActive(FeatureLevel level);

    /** Starts {@code request}, which the caller must not use until one of its callbacks runs. */
    void submit(KeyRequest request);

    /**
     * Returns how much of its wait since {@code sinceNanos} counts towards the timeout of a request on {@code token}: the time in which
     * its replicas have formed no quorum.
     *
     * @param readNanos when the request was read, which is after {@code sinceNanos} if it may have waited in the socket
     * @param pipelineWaitNanos the wait until the last timeout of an earlier request of the same client, which counts if the cause is unknown
     */
    default long getCountedWaitNanos(
            long token, boolean write, long sinceNanos, long readNanos, long nowNanos, long pipelineWaitNanos) {
        return pipelineWaitNanos;
    }

    /** Like the other method, for a request whose key is still unknown. */
    default long getCountedWaitNanos(long sinceNanos, long nowNanos) {
        return 0;
    }

    /** Returns whether many round trips are queued for {@code key}. A client that has running requests should then add none. */
    default boolean hasBacklog(RecordBuffer key) {
        return false;
    }

    /** Reads a key. The result is null if the key is absent, deleted or expired, so it is never a tombstone. */
    default void get(Key key, ClientCall<@Nullable VersionedValue> call) {
        submit(CallRequest.createGet(key, call));
    }

    /** Like {@link #get}, but also returns a permanent tombstone. The version identifies the value. Needs feature level 5. */
    default void readRecord(Key key, ClientCall<@Nullable VersionedValue> call) {
        submit(CallRequest.createRecordRead(key, call));
    }

    default void set(Key key, byte[] value, Expiry expiry, ClientCall<WriteResult> call) {
        KeyRequest request = CallRequest.createWrite(key, call);
        request.prepareSet(expiry.millis(), expiry.relative());
        request.getRecord().shareValue(value);
        submit(request);
    }

    default void delete(Key key, ClientCall<WriteResult> call) {
        KeyRequest request = CallRequest.createWrite(key, call);
        request.prepareDelete();
        submit(request);
    }

    /** Applies {@code update} atomically. A result with an error fails the call. */
    default void update(Key key, KeyUpdate update, ClientCall<UpdateResult> call) {
        submit(CallRequest.createUpdate(key, update, call, result -> result));
    }

    /** See {@link ResetEventTime}. The result is whether the floor was lowered. */
    default void resetEventTime(Key key, ClientCall<Boolean> call) {
        submit(CallRequest.createUpdate(key, ResetEventTime.INSTANCE, call, result -> result.number() == 1));
    }

    /** See {@link KeyRequest.Kind#SET_NEWER}. */
    default void setNewer(Key key, EventTimeWrite report, ClientCall<WriteResult> call) {
        CallRequest<WriteResult> request = CallRequest.createWrite(key, call);
        request.prepareReport(report);
        submit(request);
    }

    /**
     * Like {@link #setNewer}, but also stores {@code report} if the key was deleted or has expired since. The result is
     * false if the key keeps a later value.
     */
    default void restoreReport(Key key, EventTimeWrite report, ClientCall<Boolean> call) {
        submit(CallRequest.createUpdate(key, new RestoreReport(report), call, result -> result.number() == 1));
    }

    /** Runs one step of a {@link JobUpdate} for {@code record}. */
    default void importRecord(Key key, ImportedRecord record, ClientCall<ImportedRecord.Outcome> call) {
        RecordImport.submitImport(this, key, record, call);
    }

    /**
     * Lists the first keys of {@code range} in token order, examining about {@code recordCount} records, or fewer with long keys. A page holds
     * every key of its tokens that had a value throughout the call, and none that had no value throughout it.
     */
    void scan(TokenRange range, int recordCount, ClientCall<ScanPage> call);
}
