package dev.tessaline.bench.load;

import dev.tessaline.checker.Operation;
import dev.tessaline.checker.OperationType;
import dev.tessaline.checker.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read of one or more keys, or a write or delete of one. A driver calls {@link #begin} just before it transmits the
 * request, and then, on any thread, one of {@link #completeRead}, {@link #completeWrite} and {@link #fail}.
 */
public final class Request {
    private static final Operation[] NOT_SENT = {};

    private final LoadWorker worker;
    private final OperationType type;
    private final int[] keys;
    private final long intendedNanos;
    private Operation[] operations = NOT_SENT;
    private Outcome outcome = Outcome.OK;
    private String target = "client";

    Request(LoadWorker worker, OperationType type, int[] keys, long intendedNanos) {
        this.worker = worker;
        this.type = type;
        this.keys = keys;
        this.intendedNanos = intendedNanos;
    }

    public OperationType getType() {
        return type;
    }

    public int getKeyCount() {
        return keys.length;
    }

    public byte[] encodeKey(int index) {
        return worker.getCodec().encodeKeyAtIndex(keys[index]);
    }

    /** Records the call in the history. {@code target} names the receiving node in reports. */
    public void begin(String target) {
        this.target = target;
        operations = new Operation[keys.length];
        for (int index = 0; index < keys.length; index++) {
            operations[index] = worker.getChecker().begin(type, keys[index], target);
        }
    }

    /** Returns the value of a WRITE. Valid after {@link #begin}. */
    public byte[] encodeValue() {
        return worker.getCodec().encodeValue(keys[0], operations[0].getValueId());
    }

    /** Completes a read with one value per key, null for an absent key. */
    public void completeRead(List<byte @Nullable []> values) {
        for (int index = 0; index < keys.length; index++) {
            int valueId = worker.getCodec().decodeValueId(keys[index], values.get(index));
            worker.getChecker().completeRead(operations[index], valueId);
        }
        worker.recordCompletion(this, null);
    }

    /** Completes a write or delete that the store acknowledged. */
    public void completeWrite() {
        worker.getChecker().complete(operations[0], Outcome.OK);
        worker.recordCompletion(this, null);
    }

    /**
     * Fails the request, which need not have begun.
     *
     * @param error its first word is the category under which failures are counted
     */
    public void fail(Outcome outcome, String error) {
        this.outcome = outcome;
        for (Operation operation : operations) {
            worker.getChecker().complete(operation, outcome, error);
        }
        int spaceIndex = error.indexOf(' ');
        worker.recordCompletion(this, (spaceIndex < 0 ? error : error.substring(0, spaceIndex)) + " at " + target);
    }

    /** Valid once the request has completed. */
    Outcome getOutcome() {
        return outcome;
    }

    int getFirstKey() {
        return keys[0];
    }

    long getIntendedNanos() {
        return intendedNanos;
    }
}
