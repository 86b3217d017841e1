package dev.tessaline.server.resp.session;

import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.Revision;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.store.Key;
import dev.tessaline.server.resp.protocol.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The MULTI block and the WATCH of a connection, which share one key. Confined to that connection's loop. */
public final class TransactionState {
    /**
     * Libraries throw for a failed WATCH, and return its connection to their pool without UNWATCH. A caller that ignores the
     * error uses the key, or opens its block, within this time.
     */
    private static final long FAILED_WATCH_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

    private final List<Step> steps = new ArrayList<>(0);
    private long execSequenceNumber = Long.MIN_VALUE;
    private boolean open;
    private boolean failed;
    private int sizeBytes;
    private int reservedBytes;
    private @Nullable Semaphore budget;
    private @Nullable Key key;
    private @Nullable Watch watch;

    /** A queued command. {@code format} also gets a result that is an error. */
    public record Step(KeyUpdate update, int repeatedElementCount, Function<UpdateResult, Reply> format) {}

    /** The outcome of a WATCH. */
    public static final class Watch {
        /** Null if the WATCH has failed, so that the block must not run. */
        public @Nullable Revision revision;

        /** Whether a WATCH of a further key was refused, so that the block must not run. */
        public boolean incomplete;

        /** Runs when the watch ends. */
        public @Nullable Runnable endListener;

        /** When the last WATCH was answered. */
        public long replyNanos;

        /** When {@code revision} was read. */
        public long revisionNanos;

        private boolean keyUsed;

        /**
         * Lets the next WATCH replace this one if it is old. Call it after refusing a further key: that caller sends no
         * UNWATCH, so a watch without a caller would refuse all other keys for good.
         */
        public void failIfAbandoned(long nowNanos) {
            if (nowNanos - revisionNanos >= FAILED_WATCH_TIMEOUT_NANOS) {
                revision = null;
            }
        }
    }

    public boolean isOpen() {
        return open;
    }

    public void open() {
        open = true;
    }

    public void recordExec(long sequenceNumber) {
        execSequenceNumber = sequenceNumber;
    }

    /** Returns whether the command before that of {@code sequenceNumber} was the EXEC of a block. */
    public boolean followsExec(long sequenceNumber) {
        return sequenceNumber - 1 == execSequenceNumber;
    }

    /** Makes the EXEC of the open block fail, if there is one. */
    public void markFailed() {
        failed |= open;
    }

    public boolean hasFailed() {
        return failed || (watch != null && watch.incomplete);
    }

    public @Nullable Key getKey() {
        return key;
    }

    /** Returns false if the block or the WATCH already has another key. A failed WATCH of another key ends instead. */
    public boolean tryBindKey(Key newKey) {
        if (hasFailedWatch() && !hasFailed() && steps.isEmpty() && key != null && !key.equals(newKey)) {
            endWatch();
            key = null;
        }
        if (key == null) {
            key = newKey;
        }
        return key.equals(newKey);
    }

    public @Nullable Watch findWatch() {
        return watch;
    }

    /** It also holds while a WATCH is running. */
    public boolean hasFailedWatch() {
        return watch != null && watch.revision == null;
    }

    /** Records a command on {@code token}. A failed watch of that key, or of one that it has not stored, then lasts until its block. */
    public void recordKeyUse(long token) {
        if (watch != null && (key == null || watch.incomplete || key.getToken() == token)) {
            watch.keyUsed = true;
        }
    }

    /** Ends a failed watch that its caller has abandoned. No WATCH may be running. */
    public void expireFailedWatch(long nowNanos) {
        if (watch != null
                && watch.revision == null
                && !open
                && !watch.keyUsed
                && nowNanos - watch.replyNanos >= FAILED_WATCH_TIMEOUT_NANOS) {
            clear();
        }
    }

    /** Returns the present watch, or else a new one. */
    public Watch beginWatch() {
        if (watch == null) {
            watch = new Watch();
        }
        return watch;
    }

    public List<Step> getSteps() {
        return List.copyOf(steps);
    }

    public int getSizeBytes() {
        return sizeBytes;
    }

    public void addStep(Step step, int stepBytes) {
        steps.add(step);
        sizeBytes += stepBytes;
    }

    /** Takes {@code byteCount} from {@code sharedBudget} until {@link #clear}, or returns false. */
    public boolean tryReserve(Semaphore sharedBudget, int byteCount) {
        if (!sharedBudget.tryAcquire(byteCount)) {
            return false;
        }
        budget = sharedBudget;
        reservedBytes += byteCount;
        return true;
    }

    /** Returns what this block has taken from the shared budget. The caller releases it, instead of {@link #clear}. */
    public int transferReservation() {
        int byteCount = reservedBytes;
        reservedBytes = 0;
        return byteCount;
    }

    /** Ends the block and the WATCH. */
    public void clear() {
        if (budget != null) {
            budget.release(reservedBytes);
        }
        endWatch();
        budget = null;
        reservedBytes = 0;
        steps.clear();
        open = false;
        failed = false;
        sizeBytes = 0;
        key = null;
    }

    private void endWatch() {
        if (watch != null && watch.endListener != null) {
            watch.endListener.run();
        }
        watch = null;
    }
}
