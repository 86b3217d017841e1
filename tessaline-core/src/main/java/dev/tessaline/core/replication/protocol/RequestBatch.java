package dev.tessaline.core.replication.protocol;

import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A list of queries or of stores for one replica. An empty batch is a probe, which is only acknowledged. Since feature
 * level 3. Confined to one data loop.
 *
 * <pre>endPosition:varint timeoutMillis:varint count:varint {@link ReplicaRequest}*</pre>
 */
public final class RequestBatch implements Message {
    public static final int QUERY_TYPE = 85;
    public static final int STORE_TYPE = 86;
    public static final int MAX_REQUEST_COUNT = 1024;

    private static final int MAX_TIMEOUT_MILLIS = Integer.MAX_VALUE;

    private final RequestKind kind;
    private final List<ReplicaRequest> requests;
    private int count;
    private long endPosition;
    private long timeoutNanos;

    public RequestBatch(RequestKind kind) {
        this(kind, 0);
    }

    public RequestBatch(RequestKind kind, int capacity) {
        this.kind = kind;
        this.requests = new ArrayList<>(capacity);
    }

    /** Adds a request that its owner does not change while the batch is in use. A batch that decodes must not use this. */
    public void addRequest(ReplicaRequest request) {
        requests.add(request);
        count++;
    }

    public void setHeader(long newEndPosition, long newTimeoutNanos) {
        endPosition = newEndPosition;
        timeoutNanos = newTimeoutNanos;
    }

    public RequestKind getKind() {
        return kind;
    }

    public int getRequestCount() {
        return count;
    }

    public ReplicaRequest getRequest(int index) {
        return requests.get(index);
    }

    /** Returns the position in the sender's queue that follows the last request. The replica acknowledges it. */
    public long getEndPosition() {
        return endPosition;
    }

    /** Returns the time from sending until no request of the batch is awaited any more. */
    public long getTimeoutNanos() {
        return timeoutNanos;
    }

    @Override
    public int getType() {
        return kind == RequestKind.QUERY ? QUERY_TYPE : STORE_TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarLong(endPosition);
        writer.writeVarInt(Math.clamp(Math.ceilDiv(timeoutNanos, 1_000_000), 0, MAX_TIMEOUT_MILLIS));
        writer.writeVarInt(count);
        for (int index = 0; index < count; index++) {
            requests.get(index).encode(writer);
        }
    }

    /** Replaces the contents by those of {@code reader}. They are valid until {@link #releaseMessage}. */
    public void decode(WireReader reader) {
        setHeader(reader.readVarLong(), TimeUnit.MILLISECONDS.toNanos(reader.readVarInt()));
        decodeRequests(reader, reader.readVarInt(MAX_REQUEST_COUNT));
    }

    /** Like {@link #decode}, for {@code newCount} requests without a header. */
    public void decodeRequests(WireReader reader, int newCount) {
        for (count = 0; count < newCount; count++) {
            if (count == requests.size()) {
                requests.add(new ReplicaRequest(kind, new RecordBuffer()));
            }
            requests.get(count).decode(reader);
        }
    }

    public void releaseMessage() {
        for (int index = 0; kind == RequestKind.STORE && index < count; index++) {
            requests.get(index).releaseMessage();
        }
    }
}
