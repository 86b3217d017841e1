package dev.tessaline.checker;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides, while the history is being produced, whether each key is a linearizable register with deletes and uncertain
 * writes. The decision is exact: there is no sampling and no search limit. Thread-safe.
 *
 * {@snippet :
 * Operation write = checker.begin(OperationType.WRITE, key, "node-1"); // before sending
 * // ... send a value that embeds write.getValueId() ...
 * checker.complete(write, Outcome.OK);                                 // after the reply
 *
 * Operation read = checker.begin(OperationType.READ, key, "node-2");
 * checker.completeRead(read, idInValueOrAbsent);
 *
 * List<Violation> violations = checker.finish();
 * }
 *
 * <p>Real-time order is the order of the calls to this class; the clock only labels reports. Memory is 8 bytes per key,
 * plus the operations that overlap a pending one, plus the uncertain writes that nobody has read. A key is reported at
 * most once.
 */
public final class HistoryChecker {
    /** The result of a read that found no value. */
    public static final int ABSENT = -1;
    /** The result of a read that found a value from before this history; see {@link InitialState#UNKNOWN}. */
    public static final int PREEXISTING = 0;
    /** The result of a read whose bytes are not those of any write to its key. */
    public static final int CORRUPT = Integer.MAX_VALUE;

    private static final int MAX_STRIPE_COUNT = 1024;
    private static final int MAX_RETAINED_VIOLATION_COUNT = 100;

    private final int keyCount;
    private final KeyStripe[] stripes;
    private final LongSupplier clockNanos;
    private final @Nullable Consumer<HistoryEvent> listener;
    private final List<Violation> violations = new ArrayList<>();
    private long violationCount;

    /**
     * Creates a checker for the keys {@code [0, keyCount)}.
     *
     * @param listener receives every call and reply, each key's in order, on the threads that report them
     */
    public HistoryChecker(
            int keyCount,
            InitialState initialState,
            LongSupplier clockNanos,
            @Nullable Consumer<HistoryEvent> listener) {
        if (keyCount < 1) {
            throw new IllegalArgumentException("keyCount must be positive, got " + keyCount);
        }
        this.keyCount = keyCount;
        this.clockNanos = clockNanos;
        this.listener = listener;
        int stripeCount = Math.min(keyCount, MAX_STRIPE_COUNT);
        this.stripes = new KeyStripe[stripeCount];
        Arrays.setAll(stripes, _ -> new KeyStripe(keyCount, stripeCount, initialState, this::addViolation));
    }

    /**
     * Records a call. It must be invoked before the request is sent.
     *
     * @param target the node that receives the request; it only labels the {@link HistoryEvent}
     */
    public Operation begin(OperationType type, int key, String target) {
        if (key < 0 || key >= keyCount) {
            throw new IllegalArgumentException("key must be in [0, %d), got %d".formatted(keyCount, key));
        }
        KeyStripe stripe = stripes[key % stripes.length];
        synchronized (stripe) {
            Operation operation = stripe.begin(type, key);
            publishEvent(operation, null, operation.getValueId(), target);
            return operation;
        }
    }

    /** Records that a read returned {@code valueId}: the id of a write, ABSENT, PREEXISTING or CORRUPT. */
    public void completeRead(Operation read, int valueId) {
        if (!read.getType().isRead() || valueId < ABSENT) {
            throw new IllegalArgumentException(
                    "expected a read and valueId >= -1, got %s and %d".formatted(read.getType(), valueId));
        }
        recordReply(read, Outcome.OK, valueId, "");
    }

    /** Records the outcome of a write or delete, or the failure of a read. */
    public void complete(Operation operation, Outcome outcome) {
        complete(operation, outcome, "");
    }

    /** Like {@link #complete(Operation, Outcome)}, with an error text for the {@link HistoryEvent}. */
    public void complete(Operation operation, Outcome outcome, String detail) {
        if (operation.getType().isRead() && outcome == Outcome.OK) {
            throw new IllegalArgumentException("a read with outcome OK must be recorded with completeRead");
        }
        recordReply(operation, outcome, operation.getValueId(), detail);
    }

    /** Ends the history, counting pending operations as uncertain, and returns {@link #getViolations}. */
    public List<Violation> finish() {
        for (KeyStripe stripe : stripes) {
            synchronized (stripe) {
                stripe.finish();
            }
        }
        return getViolations();
    }

    /** Returns the first 100 violations so far. One among overlapping operations may appear only at {@link #finish}. */
    public synchronized List<Violation> getViolations() {
        return List.copyOf(violations);
    }

    public synchronized long getViolationCount() {
        return violationCount;
    }

    private void recordReply(Operation operation, Outcome outcome, int valueId, String detail) {
        KeyStripe stripe = stripes[operation.getKey() % stripes.length];
        synchronized (stripe) {
            if (operation.completed) {
                throw new IllegalStateException(
                        "%s of key %d was completed twice".formatted(operation.getType(), operation.getKey()));
            }
            operation.completed = true;
            publishEvent(operation, outcome, valueId, detail);
            stripe.complete(operation, outcome, valueId);
        }
    }

    private void publishEvent(Operation operation, @Nullable Outcome outcome, int valueId, String detail) {
        if (listener != null) {
            listener.accept(new HistoryEvent(
                    clockNanos.getAsLong(),
                    operation.getKey(),
                    operation.startTick,
                    operation.getType(),
                    outcome,
                    valueId,
                    detail));
        }
    }

    private synchronized void addViolation(Anomaly anomaly, int key) {
        violationCount++;
        if (violations.size() < MAX_RETAINED_VIOLATION_COUNT) {
            violations.add(new Violation(anomaly.kind(), key, clockNanos.getAsLong(), anomaly.description()));
        }
    }
}
