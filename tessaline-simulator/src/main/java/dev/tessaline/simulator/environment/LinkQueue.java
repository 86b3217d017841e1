package dev.tessaline.simulator.environment;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.simulator.time.Scheduler;
import java.util.HashMap;
import java.util.Map;

/**
 * One direction of a limited link. Messages wait in one queue. Datagrams use its capacity but do not wait, since TCP keeps most
 * of a backlog in the sender's sockets.
 */
final class LinkQueue {
    private static final int MAX_PACKET_BYTES = 64 << 10;

    /** The messages that can share packets. */
    private record Burst(SimulatedHost source, SimulatedHost destination, Lane lane) {}

    private record BurstSize(long sendNanos, long byteCount) {}

    private final Scheduler scheduler;
    private final LinkCapacity capacity;
    private final Map<Burst, BurstSize> lastBursts = new HashMap<>();
    private long busyUntilNanos;

    LinkQueue(Scheduler scheduler, LinkCapacity capacity) {
        this.scheduler = scheduler;
        this.capacity = capacity;
    }

    /** Runs {@code onPassed} once the link has carried {@code packet}, which was sent at {@code sendNanos}, or drops it. */
    void enqueue(Packet packet, long sendNanos, Runnable onPassed) {
        long startNanos = Math.max(busyUntilNanos, scheduler.getTimeNanos());
        boolean fits = startNanos - scheduler.getTimeNanos()
                <= capacity.maxQueueDelay().toNanos();
        if (fits) {
            double seconds = Math.max(
                    packet.payload().length / capacity.bytesPerSecond(),
                    countNewPackets(packet, sendNanos) / capacity.packetsPerSecond());
            busyUntilNanos = startNanos + Math.round(seconds * 1e9);
        }
        if (packet.lane() == Lane.DATAGRAM) {
            onPassed.run();
        } else if (fits) {
            scheduler.scheduleAt(busyUntilNanos, onPassed);
        }
    }

    private long countNewPackets(Packet packet, long sendNanos) {
        if (packet.lane() == Lane.DATAGRAM) {
            return 1;
        }
        Burst burst = new Burst(packet.source(), packet.destination(), packet.lane());
        BurstSize last = lastBursts.get(burst);
        long earlierBytes = last != null && last.sendNanos() == sendNanos ? last.byteCount() : 0;
        long totalBytes = earlierBytes + Math.max(1, packet.payload().length);
        lastBursts.put(burst, new BurstSize(sendNanos, totalBytes));
        return Math.ceilDiv(totalBytes, MAX_PACKET_BYTES) - Math.ceilDiv(earlierBytes, MAX_PACKET_BYTES);
    }
}
