package dev.tessaline.bench.faults;

import dev.tessaline.core.runtime.Arguments;

/**
 * What a node's link carries in each direction; 0 means no limit. A packet is what the kernel hands to the device, of up to
 * 64 KiB, as on a virtual machine whose host pays per packet.
 */
public record LinkCapacity(double megabitsPerSecond, int packetsPerSecond) {
    public static final LinkCapacity UNLIMITED = new LinkCapacity(0, 0);

    private static final long MAX_PACKET_BYTES = 65_535;
    private static final long MIN_BURST_BYTES = 2 * MAX_PACKET_BYTES;
    private static final long QUEUE_MILLIS = 20;

    public LinkCapacity {
        Arguments.checkRange("megabitsPerSecond", megabitsPerSecond, 0.0, 100_000.0);
        Arguments.checkRange("packetsPerSecond", packetsPerSecond, 0, 200_000);
    }

    public boolean isLimited() {
        return megabitsPerSecond > 0 || packetsPerSecond > 0;
    }

    /** Returns the arguments of {@code tc qdisc}. Packets are limited by charging each for a minimum size. */
    String formatQueueDiscipline() {
        if (!isLimited()) {
            return "pfifo limit 10000";
        }
        long bytesPerSecond = Math.min(
                megabitsPerSecond > 0 ? Math.round(megabitsPerSecond * 1e6 / Byte.SIZE) : Long.MAX_VALUE,
                packetsPerSecond > 0 ? packetsPerSecond * MAX_PACKET_BYTES : Long.MAX_VALUE);
        return "tbf rate %dbps burst %d latency %dms mpu %d"
                .formatted(
                        bytesPerSecond,
                        Math.max(MIN_BURST_BYTES, bytesPerSecond / 1000),
                        QUEUE_MILLIS,
                        packetsPerSecond > 0 ? bytesPerSecond / packetsPerSecond : 0);
    }
}
