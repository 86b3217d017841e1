package dev.tessaline.bench.load;

import dev.tessaline.checker.HistoryChecker;
import dev.tessaline.checker.Operation;
import dev.tessaline.checker.OperationType;
import dev.tessaline.checker.Outcome;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A read of one or more keys, or a write or delete of one. A driver calls {@link #begin} just before it transmits the
 * request, and then, on any thread, one of {@link #completeRead}, {@link #completeWrite} and {@link #fail}.
 */
public final class Request {
    private static final Operation[] NOT_SENT = {};

    /** What the parts of one read share. */
    static final class Split {
        int pendingPartCount;
        int successfulKeyCount;
    }

    private final LoadWorker worker;
    private final OperationType type;
    private final int[] keys;
    private final long intendedNanos;
    private Operation[] operations = NOT_SENT;
    private @Nullable Split split;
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

    /**
     * Replaces a read that has not begun by one read for each of the nodes that {@code findNode} returns for its keys. All of
     * them count with the latency of the slowest.
     */
    public <N> Map<N, Request> splitByNode(Function<byte[], N> findNode) {
        Map<N, IntStream.Builder> keysByNode = new LinkedHashMap<>();
        for (int index = 0; index < keys.length; index++) {
            keysByNode
                    .computeIfAbsent(findNode.apply(encodeKey(index)), _ -> IntStream.builder())
                    .accept(keys[index]);
        }
        Split shared = new Split();
        shared.pendingPartCount = keysByNode.size();
        Map<N, Request> parts = new LinkedHashMap<>();
        keysByNode.forEach((node, partKeys) -> {
            Request part = new Request(worker, type, partKeys.build().toArray(), intendedNanos);
            part.split = shared;
            parts.put(node, part);
        });
        return parts;
    }

    /** Names the node to which the request was redirected. */
    public void setTarget(String newTarget) {
        target = newTarget;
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

    /** Returns the number of this WRITE among those of its key. Valid after {@link #begin}. */
    public int getValueId() {
        return operations[0].getValueId();
    }

    public int computeValueSize() {
        return worker.getCodec().computeValueSize(keys[0], getValueId());
    }

    /** Like {@link #encodeValue}, without an array of its own. */
    public void writeValue(byte[] destination, int offset) {
        worker.getCodec().writeValue(keys[0], getValueId(), destination, offset);
    }

    /** Checks the value of the key at {@code index}; a negative {@code length} means absent. The last key completes the read. */
    public void completeKey(int index, byte[] bytes, int offset, int length) {
        int valueId = length < 0
                ? HistoryChecker.ABSENT
                : worker.getCodec().decodeValueId(keys[index], bytes, offset, length);
        worker.getChecker().completeRead(operations[index], valueId);
        if (index == keys.length - 1) {
            worker.recordCompletion(this, null);
        }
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

    /** Returns null unless this is a result of {@link #splitByNode}. */
    @Nullable
    Split getSplit() {
        return split;
    }

    int getFirstKey() {
        return keys[0];
    }

    long getIntendedNanos() {
        return intendedNanos;
    }
}
