package dev.tessaline.simulator.environment;

import dev.tessaline.core.messaging.Lane;
import java.util.Arrays;

/** Counts sent messages and their encoded bytes, without envelopes. A reply counts under the type of its request. */
public final class TrafficCounter {
    private static final int TYPE_COUNT = 256;

    private final long[] messageCounts = new long[TYPE_COUNT];
    private final long[] byteCounts = new long[TYPE_COUNT];
    private int maxDatagramBytes;

    void countPacket(Packet packet) {
        messageCounts[packet.requestType()]++;
        byteCounts[packet.requestType()] += packet.payload().length;
        if (packet.lane() == Lane.DATAGRAM) {
            maxDatagramBytes = Math.max(maxDatagramBytes, packet.payload().length);
        }
    }

    public long getByteCount() {
        return getByteCount(0, TYPE_COUNT - 1);
    }

    /** Returns the bytes of the types from {@code firstType} to {@code lastType}, both included. */
    public long getByteCount(int firstType, int lastType) {
        return Arrays.stream(byteCounts, firstType, lastType + 1).sum();
    }

    public long getMessageCount() {
        return getMessageCount(0, TYPE_COUNT - 1);
    }

    public long getMessageCount(int firstType, int lastType) {
        return Arrays.stream(messageCounts, firstType, lastType + 1).sum();
    }

    public int getMaxDatagramBytes() {
        return maxDatagramBytes;
    }

    public void reset() {
        Arrays.fill(messageCounts, 0);
        Arrays.fill(byteCounts, 0);
        maxDatagramBytes = 0;
    }
}
