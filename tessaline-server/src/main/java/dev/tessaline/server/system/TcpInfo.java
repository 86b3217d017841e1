package dev.tessaline.server.system;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.SelectableChannel;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The kernel's state of one TCP connection. It shows the peer's FIN or reset even while unread input precedes it.
 *
 * @param established false once a FIN or a reset has arrived
 * @param halfClosed whether a FIN has arrived, but no reset
 * @param retransmitting whether the acknowledgement of some output is overdue
 * @param retransmissionCount all retransmitted segments, including those of the handshake
 * @param roundTripMeasured if false, {@code minRoundTripTime} is zero
 * @param outputIdleTime the time since the last output, or without any, since the connection was established
 */
public record TcpInfo(
        boolean established,
        boolean halfClosed,
        boolean retransmitting,
        int retransmissionCount,
        boolean roundTripMeasured,
        Duration minRoundTripTime,
        Duration outputIdleTime) {
    private static final int TCP_INFO = 11;
    private static final int STATE_ESTABLISHED = 1;
    private static final int STATE_CLOSE_WAIT = 8;

    // Offsets in struct tcp_info of linux/tcp.h.
    private static final int STATE_OFFSET = 0;
    private static final int RETRANSMIT_COUNT_OFFSET = 2;
    private static final int LAST_DATA_SENT_MILLIS_OFFSET = 44;
    private static final int TOTAL_RETRANSMISSIONS_OFFSET = 100;
    private static final int MIN_RTT_MICROS_OFFSET = 148;

    /** Returns null if {@code channel} is closed or the JVM hides its descriptor. No other thread may close it meanwhile. */
    public static @Nullable TcpInfo read(SelectableChannel channel) {
        int descriptor = NativeSocket.getDescriptor(channel);
        if (descriptor == NativeSocket.NO_DESCRIPTOR) {
            return null;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment info = arena.allocate(MIN_RTT_MICROS_OFFSET + Integer.BYTES, Long.BYTES);
            if (!TcpSockets.tryGetOption(descriptor, TCP_INFO, info, arena)) {
                return null;
            }
            int state = info.get(JAVA_BYTE, STATE_OFFSET);
            // The minimum is -1 until a round trip has been measured.
            long roundTripMicros = info.get(JAVA_INT, MIN_RTT_MICROS_OFFSET);
            return new TcpInfo(
                    state == STATE_ESTABLISHED,
                    state == STATE_CLOSE_WAIT,
                    info.get(JAVA_BYTE, RETRANSMIT_COUNT_OFFSET) != 0,
                    info.get(JAVA_INT, TOTAL_RETRANSMISSIONS_OFFSET),
                    roundTripMicros >= 0,
                    Duration.ofNanos(Math.max(0, roundTripMicros) * 1000),
                    Duration.ofMillis(Math.max(0, info.get(JAVA_INT, LAST_DATA_SENT_MILLIS_OFFSET))));
        }
    }
}
