package dev.tessaline.core.replication.protocol;

import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * A batch of queries or a scan, followed by the advertised time of its coordinator. Since feature level 5.
 *
 * <pre>query timeMillis:varint</pre>
 */
public record TimedQuery(Message query, long timeMillis) implements Message {
    /** Reads what follows a decoded query. That is {@link ClusterClock#NO_PEER_TIME} if it has no time. */
    public static long readTimeMillis(WireReader reader) {
        return reader.getRemainingBytes() > 0 ? reader.readVarLong() : ClusterClock.NO_PEER_TIME;
    }

    @Override
    public int getType() {
        return query.getType();
    }

    @Override
    public void encode(WireWriter writer) {
        query.encode(writer);
        writer.writeVarLong(Math.max(0, timeMillis));
    }
}
