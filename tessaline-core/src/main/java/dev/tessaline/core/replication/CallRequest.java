package dev.tessaline.core.replication;

import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A request that reports to a {@link ClientCall}, for callers that can afford an allocation. */
final class CallRequest<T extends @Nullable Object> extends KeyRequest {
    private final ClientCall<T> call;
    private final Function<KeyRequest, T> result;

    private CallRequest(Key key, ClientCall<T> call, Function<KeyRequest, T> result) {
        this.call = call;
        this.result = result;
        getRecord().setKey(key);
        setDeadlineNanos(call.getDeadlineNanos());
    }

    static KeyRequest createGet(Key key, ClientCall<@Nullable VersionedValue> call) {
        return new CallRequest<@Nullable VersionedValue>(
                key, call, request -> request.getRecord().toRecord());
    }

    static CallRequest<WriteResult> createWrite(Key key, ClientCall<WriteResult> call) {
        return new CallRequest<>(
                key, call, request -> new WriteResult(request.getRecord().getVersion(), request.keyExisted));
    }

    static <T extends @Nullable Object> KeyRequest createUpdate(
            Key key, KeyUpdate update, ClientCall<T> call, Function<UpdateResult, T> result) {
        var request = new CallRequest<T>(key, call, finished -> result.apply(finished.getUpdateResult()));
        request.prepareUpdate(update);
        return request;
    }

    static KeyRequest createRecordRead(Key key, ClientCall<@Nullable VersionedValue> call) {
        var request = new CallRequest<@Nullable VersionedValue>(key, call, ReadRecord::decodeResult);
        request.prepareUpdate(ReadRecord.INSTANCE);
        return request;
    }

    /** A forwarded batch neither returns the version of a record, nor tells the home that a task is repeated. */
    @Override
    boolean isForwardable() {
        KeyUpdate update = getKind() == Kind.UPDATE ? getUpdate() : null;
        return super.isForwardable()
                && !(update instanceof ReadRecord)
                && !(update instanceof JobUpdate job && job.isRepeated());
    }

    void prepareReport(EventTimeWrite report) {
        prepareSetNewer(
                report.eventTimeMillis(),
                report.expiry().millis(),
                report.expiry().relative());
        getRecord().shareValue(report.value());
    }

    @Override
    public @Nullable Object getClient() {
        return call.getClient();
    }

    @Override
    boolean canPostponeDeadline() {
        return call.canPostponeDeadline();
    }

    @Override
    public boolean isCancelled(long nowNanos) {
        return call.isCancelled(nowNanos);
    }

    @Override
    public boolean isProbingClient(long nowNanos) {
        return call.isProbingClient(nowNanos);
    }

    @Override
    public int getMaxReadBytes() {
        return call.getMaxReadBytes();
    }

    @Override
    public void reserveReadBytes(int valueBytes, Completion completion) {
        call.reserveReadBytes(valueBytes, completion);
    }

    @Override
    public void onSuccess(boolean existed) {
        keyExisted = existed;
        call.onSuccess(result.apply(this));
    }

    @Override
    public void onFailure(RequestException cause) {
        call.onFailure(cause);
    }
}
