package dev.tessaline.server.resp.connection;

import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.protocol.ReplyEncoder;
import dev.tessaline.server.resp.protocol.ReplyWriter;
import dev.tessaline.server.system.HeapPages;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Holds the results of a {@link MultiKeyRead} until its reply is written. The values of a short MGET stay in the buffers of their
 * operations. Those of a long one are copied, which takes less memory. Confined to one data loop.
 */
final class ReadResults {
    /** The heap that a result takes beyond its value. */
    static final int OVERHEAD_BYTES = 256;

    private static final int MAX_RETAINED_OPERATIONS = 256;
    private static final Reply[] NO_REPLIES = {};

    private @Nullable KeyOperation[] operations = new KeyOperation[0];
    private Reply[] replies = NO_REPLIES;
    /** The number of keys if their operations are retained, and otherwise 0. */
    private int retainedCount;

    private int valueCount;

    void prepare(boolean returnsValues, int keyCount) {
        valueCount = 0;
        if (returnsValues && keyCount > MAX_RETAINED_OPERATIONS) {
            replies = new Reply[keyCount];
        } else if (returnsValues) {
            retainedCount = keyCount;
            operations = operations.length < keyCount ? new KeyOperation[keyCount] : operations;
        }
    }

    /** Returns the heap that a result with a value of {@code valueBytes} occupies beyond what {@link #addResult} returns. */
    int getPaddingBytes(int valueBytes) {
        return retainedCount > 0 || replies.length > 0 ? HeapPages.getPaddingBytes(valueBytes) : 0;
    }

    /** Takes ownership of {@code operation}, and returns the heap that its result occupies without padding. */
    long addResult(KeyOperation operation, DataLoop loop) {
        RecordBuffer record = operation.getRecord();
        if (retainedCount > 0) {
            operations[operation.keyIndex] = operation;
            return (long) record.getValueBytes().length + OVERHEAD_BYTES;
        }
        valueCount += record.hasValue() ? 1 : 0;
        long sizeBytes = 0;
        if (replies.length > 0) {
            replies[operation.keyIndex] = Reply.ofValue(record);
            sizeBytes = ReplyEncoder.getMaxSizeBytes(replies[operation.keyIndex]);
        }
        operation.recycle(loop);
        return sizeBytes;
    }

    /** Returns the reply of the command, or null if {@link #writeValues} writes it. */
    @Nullable
    Reply combineResults() {
        if (retainedCount > 0) {
            return null;
        }
        return replies.length > 0 ? Reply.ofArray(Arrays.asList(replies)) : Reply.ofInteger(valueCount);
    }

    void writeValues(ReplyWriter writer) {
        writer.writeArrayHeader(retainedCount);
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
