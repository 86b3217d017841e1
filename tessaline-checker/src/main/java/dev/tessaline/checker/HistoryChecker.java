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
 * plus the operations that overlap a pending one, the uncertain writes that nobody has read, and a bit per refused write. A key is reported at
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
    /** Consecutive keys share a lock, which then stays in the cache of a thread that writes them in turn. */
    private static final int KEYS_PER_BLOCK = 128;

    private static final int MAX_RETAINED_VIOLATION_COUNT = 100;

    private final int keyCount;
    private final boolean optimistic;
    private final KeyStates states;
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
        this(keyCount, initialState, clockNanos, listener, false);
    }

    private HistoryChecker(
            int keyCount,
            InitialState initialState,
            LongSupplier clockNanos,
            @Nullable Consumer<HistoryEvent> listener,
            boolean optimistic) {
        if (keyCount < 1) {
            throw new IllegalArgumentException("keyCount must be positive, got " + keyCount);
        }
        this.keyCount = keyCount;
        this.clockNanos = clockNanos;
        this.listener = listener;
        this.optimistic = optimistic;
        this.states = new KeyStates(keyCount, initialState);
        this.stripes = new KeyStripe[Math.min(Math.ceilDiv(keyCount, KEYS_PER_BLOCK), MAX_STRIPE_COUNT)];
        Arrays.setAll(stripes, _ -> new KeyStripe(states, this::addViolation));
    }

    /**
     * Creates a checker for a history without deletes. It is as exact, but a read takes no lock if it returns the value that its
     * key certainly held at its start: it can be linearized at that instant, and so constrains no other operation.
     */
    public static HistoryChecker createWithoutDeletes(
            int keyCount, InitialState initialState, LongSupplier clockNanos) {
        return new HistoryChecker(keyCount, initialState, clockNanos, null, true);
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
        if (optimistic && type == OperationType.DELETE) {
            throw new IllegalArgumentException("type must not be DELETE in a checker from createWithoutDeletes");
        }
        if (optimistic && type.isRead()) {
            long state = states.getState(key);
            if (KeyStates.getValueId(state) >= ABSENT) {
                Operation read = new Operation(key, type, ABSENT, Operation.OPTIMISTIC);
                read.startState = state;
                return read;
            }
        }
        KeyStripe stripe = getStripe(key);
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
        if (read.startTick == Operation.OPTIMISTIC
                && !read.completed
                && valueId == KeyStates.getValueId(read.startState)) {
            read.completed = true;
        } else {
            recordReply(read, Outcome.OK, valueId, "");
        }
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
        KeyStripe stripe = getStripe(operation.getKey());
        synchronized (stripe) {
            if (operation.completed) {
                throw new IllegalStateException(
                        "%s of key %d was completed twice".formatted(operation.getType(), operation.getKey()));
            }
            operation.completed = true;
            publishEvent(operation, outcome, valueId, detail);
            if (operation.startTick != Operation.OPTIMISTIC) {
                stripe.complete(operation, outcome, valueId);
            } else if (outcome == Outcome.OK) {
                stripe.completeOptimisticRead(operation, valueId);
            }
        }
    }

    private KeyStripe getStripe(int key) {
        return stripes[key / KEYS_PER_BLOCK % MAX_STRIPE_COUNT];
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
