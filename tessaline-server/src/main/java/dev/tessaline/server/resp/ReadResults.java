package dev.tessaline.server.resp;

import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.protocol.ReplyEncoder;
import dev.tessaline.server.resp.protocol.ReplyWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Holds the results of a {@link KeyRead} until its reply is written. The values of a GET or a short MGET stay in the buffers of their
 * operations. All other results become replies at once, which frees their operations. Confined to one data loop.
 */
final class ReadResults {
    /** The heap that a result takes beyond its value. */
    static final int OVERHEAD_BYTES = 256;

    private static final int MAX_RETAINED_OPERATIONS = 256;
    private static final Reply[] NO_REPLIES = {};

    /** Turns the record of each key into a reply, and those into the reply of the command. */
    record Format(Function<RecordBuffer, Reply> formatter, Function<List<Reply>, Reply> combiner, Shape shape) {}

    /** What a reply consists of. */
    enum Shape {
        VALUE,
        ARRAY_OF_VALUES,
        OTHER
    }

    private Format format = ReadCommands.GET_FORMAT;
    private @Nullable KeyOperation[] operations = new KeyOperation[1];
    private Reply[] replies = NO_REPLIES;
    /** The number of keys if their operations are retained, and otherwise 0. */
    private int retainedCount;

    void prepare(Format newFormat, int keyCount) {
        format = newFormat;
        retainedCount = newFormat.shape != Shape.OTHER && keyCount <= MAX_RETAINED_OPERATIONS ? keyCount : 0;
        if (retainedCount == 0) {
            replies = new Reply[keyCount];
        } else if (operations.length < keyCount) {
            operations = new KeyOperation[keyCount];
        }
    }

    /** Takes ownership of {@code operation}, and returns the heap that its result occupies. */
    long addResult(KeyOperation operation, DataLoop loop) {
        if (retainedCount > 0) {
            operations[operation.keyIndex] = operation;
            return (long) operation.getRecord().getValueBytes().length + OVERHEAD_BYTES;
        }
        Reply reply = format.formatter.apply(operation.getRecord());
        replies[operation.keyIndex] = reply;
        operation.recycle(loop);
        return ReplyEncoder.getMaxSizeBytes(reply);
    }

    /** Returns the reply of the command, or null if {@link #writeValues} writes it. */
    @Nullable
    Reply combineResults() {
        return retainedCount > 0 ? null : format.combiner.apply(Arrays.asList(replies));
    }

    void writeValues(ReplyWriter writer) {
        if (format.shape == Shape.ARRAY_OF_VALUES) {
            writer.writeArrayHeader(retainedCount);
        }
        for (int index = 0; index < retainedCount; index++) {
            writer.writeValue(Objects.requireNonNull(operations[index]).getRecord());
        }
    }

    void clear(DataLoop loop) {
        if (replies.length > 0) {
            replies = NO_REPLIES;
        }
        for (int index = 0; index < retainedCount; index++) {
            KeyOperation operation = operations[index];
            if (operation != null) {
                operation.recycle(loop);
                operations[index] = null;
            }
        }
        retainedCount = 0;
    }
}
