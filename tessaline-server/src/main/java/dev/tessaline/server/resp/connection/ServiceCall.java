package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.KeyRequest;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.server.resp.protocol.Reply;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets a {@link KeyOperation} call a method of the coordinator other than {@link KeyValueService#submit}. A scan can
 * fail while some of its reads still run, so the coordinator may use the call after its end. Confined to one data loop.
 */
public final class ServiceCall<T> implements ClientCall<T>, ReplyFormat {
    /** Calls the method. */
    @FunctionalInterface
    public interface Starter<T> {
        void startCall(KeyValueService service, Key key, ClientCall<T> call);
    }

    private final Starter<T> starter;
    private final Function<T, Reply> formatter;
    private final int transferBytes;
    private final int resultBytes;

    @SuppressWarnings("NullAway.Init") // start() sets it before the coordinator has the call.
    private KeyOperation operation;

    @SuppressWarnings("NullAway.Init") // As above.
    private CommandAdmission admission;

    private int maxReadBytes = RecordBuffer.MAX_REUSED_VALUE_BYTES;
    private @Nullable Reply reply;

    /** Creates a call with a small result. */
    public ServiceCall(Starter<T> starter, Function<T, Reply> formatter) {
        this(starter, formatter, 0, 0);
    }

    /**
     * Creates a call with estimates of its size.
     *
     * @param transferBytes what the call is likely to exchange with one replica, beyond the arguments of its command
     * @param resultBytes the memory to reserve for the result before the call starts
     */
    public ServiceCall(Starter<T> starter, Function<T, Reply> formatter, int transferBytes, int resultBytes) {
        this.starter = starter;
        this.formatter = formatter;
        this.transferBytes = transferBytes;
        this.resultBytes = resultBytes;
    }

    int getTransferBytes() {
        return transferBytes;
    }

    int getResultBytes() {
        return resultBytes;
    }

    void start(KeyValueService service, KeyOperation newOperation) {
        operation = newOperation;
        admission = operation.connection.getAdmission();
        starter.startCall(service, operation.getRecord().toKey(), this);
    }

    @Override
    public long getDeadlineNanos() {
        return operation.getDeadlineNanos();
    }

    @Override
    public boolean isCancelled(long nowNanos) {
        return !operation.isRunning() || operation.isCancelled(nowNanos);
    }

    @Override
    public boolean isProbingClient(long nowNanos) {
        return operation.isRunning() && operation.isProbingClient(nowNanos);
    }

    @Override
    public int getMaxReadBytes() {
        return maxReadBytes;
    }

    @Override
    public void reserveReadBytes(int valueBytes, Completion completion) {
        admission.awaitRoom(() -> tryGrow(valueBytes), this::isCancelled, getDeadlineNanos(), completion);
    }

    private boolean isCancelled() {
        return !operation.isRunning() || (!operation.isWrite() && operation.isOutcomeDiscarded());
    }

    private boolean tryGrow(int valueBytes) {
        boolean reserved = operation.isRunning() && operation.tryGrow(resultBytes + valueBytes);
        maxReadBytes = Math.max(maxReadBytes, reserved ? valueBytes : 0);
        return reserved;
    }

    @Override
    public void onSuccess(T result) {
        reply = formatter.apply(result);
        operation.onSuccess(false);
    }

    @Override
    public void onFailure(Exception cause) {
        operation.onFailure((RequestException) cause);
    }

    @Override
    public Reply formatReply(KeyRequest finishedOperation, boolean keyExisted) {
        return Objects.requireNonNull(reply);
    }
}
