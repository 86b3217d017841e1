package dev.tessaline.core.replication.protocol;

import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * Requests on one key that their coordinator asks the key's home to run, in order and at most once.
 *
 * @param senderId random for each data loop that forwards
 * @param batchId counts the batches of that loop
 * @param firstUnfinishedId the sender awaits no batch with a lower id
 * @param deadline the ticket of the home, advanced to the deadline of the requests
 * @param leaseMarginNanos how long before that deadline the home stops giving the writes versions, unless a later copy has less
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared, and nobody modifies the array.
public record ForwardedBatch(
        long senderId,
        long batchId,
        long firstUnfinishedId,
        ForwardTicket deadline,
        long leaseMarginNanos,
        Key key,
        byte[] encodedRequests)
        implements Message {
    public static final int TYPE = 90;

    /** The outcome of each request of a batch, or none while it is running. */
    @SuppressWarnings("ArrayRecordComponent") // As above.
    public record Results(long senderId, long batchId, byte[] encodedResults) implements Message {
        public static final int TYPE = 91;

        public static Results decode(WireReader reader) {
            return new Results(reader.readLong(), reader.readVarLong(), reader.readBytes());
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeLong(senderId);
            writer.writeVarLong(batchId);
            writer.writeBytes(encodedResults);
        }
    }

    public ForwardedBatch withLeaseMargin(long newMarginNanos) {
        return new ForwardedBatch(senderId, batchId, firstUnfinishedId, deadline, newMarginNanos, key, encodedRequests);
    }

    public Results createResults(byte[] encodedResults) {
        return new Results(senderId, batchId, encodedResults);
    }

    public static ForwardedBatch decode(WireReader reader) {
        return new ForwardedBatch(
                reader.readLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                ForwardTicket.decode(reader),
                reader.readVarLong(),
                Key.decode(reader),
                reader.readBytes());
    }

    @Override
    public int getType() {
        return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeLong(senderId);
        writer.writeVarLong(batchId);
        writer.writeVarLong(firstUnfinishedId);
        deadline.encode(writer);
        writer.writeVarLong(leaseMarginNanos);
        key.encode(writer);
        writer.writeBytes(encodedRequests);
    }
}
