package dev.tessaline.core.replication.protocol;

import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * A node's consent to run forwarded batches. Its readings precede its arrival, so the sender of a batch can state a
 * deadline in the clocks of that node that is no later than its own.
 *
 * @param processId the only process that may run a batch with this ticket
 * @param monotonicNanos a reading of that process's monotonic clock
 * @param clusterTimeMicros a reading of its cluster time, which also advances while the machine is suspended
 */
public record ForwardTicket(long probeId, long processId, long monotonicNanos, long clusterTimeMicros)
        implements Message {
    public static final int TYPE = 89;

    /** Asks for a ticket. A node that accepts no batches does not answer. */
    public record Probe(long probeId) implements Message {
        public static final int TYPE = 88;

        public static Probe decode(WireReader reader) {
            return new Probe(reader.readLong());
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeLong(probeId);
        }
    }

    public static ForwardTicket decode(WireReader reader) {
        return new ForwardTicket(reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong());
    }

    /** Returns the ticket whose clocks read {@code nanos} later. */
    public ForwardTicket addNanos(long nanos) {
        return new ForwardTicket(probeId, processId, monotonicNanos + nanos, clusterTimeMicros + nanos / 1000);
    }

    @Override
    public int getType() {
        return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeLong(probeId);
        writer.writeLong(processId);
        writer.writeLong(monotonicNanos);
        writer.writeLong(clusterTimeMicros);
    }
}
