package dev.tessaline.server.resp.connection;

import dev.tessaline.core.store.RecordBuffer;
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

    /** {@link #OVERHEAD_BYTES} covers a key of this length. A result does not keep a longer one. */
    private static final int MAX_RETAINED_KEY_BYTES = 64;

    private static final Reply[] NO_REPLIES = {};

    private Aggregation aggregation = Aggregation.LAST;
    private @Nullable RecordBuffer[] records = new RecordBuffer[0];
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
            records = records.length < keyCount ? new RecordBuffer[keyCount] : records;
        }
    }

    /** Returns the heap that a result with a value of {@code valueBytes} occupies beyond what {@link #addResult} returns. */
    int getPaddingBytes(int valueBytes) {
        return aggregation == Aggregation.VALUES ? HeapPages.getPaddingBytes(valueBytes) : 0;
    }

    /** Takes ownership of {@code operation}, and returns the heap that its result occupies without padding. */
    long addResult(MultiKeyOperation operation, boolean keyExisted) {
        if (retainedCount > 0) {
            RecordBuffer record = operation.getRecord();
            if (record.getKeyLength() > MAX_RETAINED_KEY_BYTES) {
                record = new RecordBuffer();
                record.copyRecord(operation.getRecord());
                operation.releaseValues();
            }
            records[operation.precedingKeyCount] = record;
            return (long) record.getValueBytes().length + OVERHEAD_BYTES;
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
            writer.writeValue(Objects.requireNonNull(records[index]));
        }
    }

    void clear() {
        if (replies.length > 0) {
            replies = NO_REPLIES;
        }
        for (int index = 0; index < retainedCount; index++) {
            RecordBuffer record = records[index];
            if (record != null) {
                record.setAbsent();
                records[index] = null;
            }
        }
        retainedCount = 0;
    }
}
