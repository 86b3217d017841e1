package dev.tessaline.server.resp.connection;

import dev.tessaline.server.resp.connection.KeyCommand.Aggregation;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.protocol.ReplyEncoder;
import dev.tessaline.server.resp.protocol.ReplyWriter;
import dev.tessaline.server.system.HeapPages;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Holds the results of a {@link MultiKeyCommand} until its reply is written. The values of a short MGET stay in the
 * buffers of their operations. Those of a long one are copied, which takes less memory. Confined to one data loop.
 */
final class KeyResults {
    /** The heap that a result takes beyond its value. */
    static final int OVERHEAD_BYTES = 256;

    private static final int MAX_RETAINED_OPERATIONS = 256;
    private static final Reply[] NO_REPLIES = {};

    private Aggregation aggregation = Aggregation.LAST;
    private @Nullable MultiKeyOperation[] operations = new MultiKeyOperation[0];
    private Reply[] replies = NO_REPLIES;
    /** The number of keys if their operations are retained, and otherwise 0. */
    private int retainedCount;

    private long sum;
    private Reply lastReply = Reply.OK;

    void prepare(Aggregation newAggregation, int keyCount) {
        aggregation = newAggregation;
        sum = 0;
        if (aggregation == Aggregation.VALUES && keyCount > MAX_RETAINED_OPERATIONS) {
            replies = new Reply[keyCount];
        } else if (aggregation == Aggregation.VALUES) {
            retainedCount = keyCount;
            operations = operations.length < keyCount ? new MultiKeyOperation[keyCount] : operations;
        }
    }

    /** Returns the heap that a result with a value of {@code valueBytes} occupies beyond what {@link #addResult} returns. */
    int getPaddingBytes(int valueBytes) {
        return aggregation == Aggregation.VALUES ? HeapPages.getPaddingBytes(valueBytes) : 0;
    }

    /** Takes ownership of {@code operation}, and returns the heap that its result occupies without padding. */
    long addResult(MultiKeyOperation operation, boolean keyExisted) {
        if (retainedCount > 0) {
            operations[operation.precedingKeyCount] = operation;
            return (long) operation.getRecord().getValueBytes().length + OVERHEAD_BYTES;
        }
        Reply reply = operation.formatReply(keyExisted);
        switch (aggregation) {
            case LAST -> lastReply = reply;
            case SUM -> sum += ((Reply.Int) reply).value();
            case VALUES -> replies[operation.precedingKeyCount] = reply;
        }
        operation.releaseValues();
        return aggregation == Aggregation.VALUES ? ReplyEncoder.getMaxSizeBytes(reply) : 0;
    }

    /** Returns the reply of the command, or null if {@link #writeValues} writes it. */
    @Nullable
    Reply aggregateResults() {
        return switch (aggregation) {
            case LAST -> lastReply;
            case SUM -> Reply.ofInteger(sum);
            case VALUES -> retainedCount > 0 ? null : Reply.ofArray(Arrays.asList(replies));
        };
    }

    void writeValues(ReplyWriter writer) {
        writer.writeArrayHeader(retainedCount);
        for (int index = 0; index < retainedCount; index++) {
            writer.writeValue(Objects.requireNonNull(operations[index]).getRecord());
        }
    }

    void clear() {
        if (replies.length > 0) {
            replies = NO_REPLIES;
        }
        for (int index = 0; index < retainedCount; index++) {
            MultiKeyOperation operation = operations[index];
            if (operation != null) {
                operation.releaseValues();
                operations[index] = null;
            }
        }
        retainedCount = 0;
    }
}
