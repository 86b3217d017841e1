package dev.tessaline.server.resp.connection;

import dev.tessaline.core.runtime.Clock;
import dev.tessaline.server.system.TcpInfo;
import io.netty.channel.Channel;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.socket.DuplexChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import java.time.Duration;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a client still awaits a write that may be older than the request timeout, having waited in the
 * node, in its socket or in a partitioned network. If it has closed its
 * connection, it may have repeated the write elsewhere and made later ones, which this one would undo. The client's kernel sends the
 * close only after all earlier input, so the probe reads ahead until the socket is quiet. Confined to the connection's loop.
 *
 * <p>A client that has only shut down its output sends the same FIN, but does not answer replies with a reset. So it counts as
 * waiting while its connection has been served steadily for longer than a reset takes, even through a proxy.
 */
final class ClientProbe {
    private static final long MIN_QUIET_NANOS = Duration.ofMillis(2).toNanos();
    private static final long MAX_QUIET_NANOS = Duration.ofMillis(50).toNanos();
    private static final int MAX_INTERVAL_COUNT = 10;

    /** An overloaded node checks every write, which would otherwise cost a system call each. */
    private static final long INFO_VALIDITY_NANOS = Duration.ofMillis(1).toNanos();

    /** Linux repeats a SYN-ACK after this time, and doubles it with each retransmission. */
    private static final long SYN_ACK_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    private static final int MAX_SYN_ACK_RETRANSMISSIONS = 10;

    /** Linux accepts a SYN cookie for this long. */
    private static final long MAX_SYN_COOKIE_AGE_NANOS = Duration.ofMinutes(2).toNanos();

    private final ClientConnection connection;
    private final Channel channel;
    private final Clock clock;
    private final PauseDetector pauses;
    private final long validityNanos;

    /** Steady service has no longer gap, and has lasted at least this long. */
    private final long steadyNanos;

    private long validUntilNanos;
    private boolean running;
    private boolean receivedInput;
    private boolean followsSilence;
    private int timeStepCount;

    private @Nullable TcpInfo info;
    private long infoExpiryNanos;

    /** The first and the last event of the present run of steady service. */
    private long serviceStartNanos;

    private long lastServiceNanos;

    private boolean closeObserved;
    private long closeObservedNanos;
    private boolean closedEarly;
    private boolean halfCloseConfirmed;

    ClientProbe(
            ClientConnection connection, Channel channel, Clock clock, PauseDetector pauses, Duration requestTimeout) {
        this.pauses = pauses;
        this.timeStepCount = pauses.getTimeStepCount();
        this.channel = channel;
        this.connection = connection;
        this.clock = clock;
        this.validityNanos = requestTimeout.toNanos() / 2;
        this.steadyNanos = requestTimeout.toNanos() / 4;
        this.validUntilNanos = clock.getTimeNanos();
        this.infoExpiryNanos = validUntilNanos;
        this.serviceStartNanos = validUntilNanos;
        this.lastServiceNanos = validUntilNanos;
    }

    boolean isRunning() {
        return running;
    }

    /**
     * Returns the longest time for which the client may have had its connection. That includes the handshake, whose last packet a
     * partition can delay. The kernel measures its duration unless it has repeated the SYN-ACK. Call it before any output.
     */
    long measureAcceptDelayNanos() {
        TcpInfo state = readInfo();
        return state == null
                ? 0
                : estimateHandshakeNanos(state) + state.outputIdleTime().toNanos();
    }

    /** After a SYN cookie without TCP timestamps, the kernel has neither a duration nor a retransmission. */
    static long estimateHandshakeNanos(TcpInfo state) {
        if (state.retransmissionCount() > 0) {
            return SYN_ACK_TIMEOUT_NANOS << (Math.min(state.retransmissionCount(), MAX_SYN_ACK_RETRANSMISSIONS) + 1);
        }
        return state.roundTripMeasured() ? state.minRoundTripTime().toNanos() : MAX_SYN_COOKIE_AGE_NANOS;
    }

    void recordInput() {
        receivedInput = true;
    }

    /** Records that the network may have held the input, whose rest then takes round trips to arrive. */
    void recordSilence() {
        followsSilence = true;
    }

    void recordOutput(long nowNanos) {
        if (nowNanos - lastServiceNanos > steadyNanos) {
            serviceStartNanos = nowNanos;
        }
        lastServiceNanos = nowNanos;
    }

    /** Records that the input has ended after the only unanswered command, before the client can have timed out. */
    void recordEarlyClose() {
        closedEarly = true;
    }

    /** A command on many keys has no output until it ends. After an early close, its operations count as service instead. */
    void recordSuccess() {
        if (closedEarly) {
            recordOutput(clock.getTimeNanos());
        }
    }

    /** Returns whether the client has ended its input, and nothing shows that it still reads. */
    boolean mayHaveClosed(long nowNanos) {
        forgetEvidenceAfterTimeStep(nowNanos);
        TcpInfo state = getInfo(nowNanos);
        boolean inputEnded = ((DuplexChannel) channel).isInputShutdown() || (state != null && !state.established());
        if (!inputEnded) {
            return false;
        }
        if (state == null || !state.halfClosed() || !channel.isActive()) {
            return true;
        }
        if (!closeObserved) {
            closeObserved = true;
            closeObservedNanos = nowNanos;
        }
        boolean steady = !state.retransmitting()
                && nowNanos - lastServiceNanos <= steadyNanos
                && lastServiceNanos - serviceStartNanos >= steadyNanos;
        // No library half-closes a connection, so no later stall makes this client repeat its writes.
        halfCloseConfirmed |= steady && !closedEarly && lastServiceNanos - closeObservedNanos >= steadyNanos;
        return !steady && !halfCloseConfirmed;
    }

    /** Returns whether a recent probe has finished. Otherwise one runs, after which the connection makes progress. */
    boolean tryFinish(long nowNanos) {
        forgetEvidenceAfterTimeStep(nowNanos);
        if (nowNanos - validUntilNanos < 0) {
            return true;
        }
        if (!running) {
            running = true;
            receivedInput = true;
            TcpInfo state = followsSilence ? getInfo(nowNanos) : null;
            followsSilence = false;
            long roundTripNanos = state == null ? 0 : state.minRoundTripTime().toNanos();
            awaitQuietSocket(
                    Duration.ofNanos(Math.clamp(2 * roundTripNanos, MIN_QUIET_NANOS, MAX_QUIET_NANOS)),
                    MAX_INTERVAL_COUNT);
        }
        return false;
    }

    /** The first interval never counts, since the loop may not have polled the socket during it. */
    private void awaitQuietSocket(Duration interval, int remainingCount) {
        // After a retransmission, the client's kernel sends more only once that is acknowledged, which Linux delays by
        // 40 ms.
        if (channel.isActive()) {
            var _ = channel.config().setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_QUICKACK), true);
        }
        connection.getLoop().schedule(interval, () -> {
            if (receivedInput && remainingCount > 1) {
                receivedInput = false;
                awaitQuietSocket(interval, remainingCount - 1);
            } else {
                running = false;
                infoExpiryNanos = clock.getTimeNanos() - INFO_VALIDITY_NANOS;
                validUntilNanos = clock.getTimeNanos() + validityNanos;
                connection.scheduleProgress();
            }
        });
    }

    /** What seems recent by the monotonic clock may precede a pause that stopped it. */
    private void forgetEvidenceAfterTimeStep(long nowNanos) {
        int count = pauses.getTimeStepCount();
        if (count != timeStepCount) {
            timeStepCount = count;
            validUntilNanos = nowNanos;
            infoExpiryNanos = nowNanos;
            serviceStartNanos = nowNanos;
            followsSilence = true;
        }
    }

    private @Nullable TcpInfo getInfo(long nowNanos) {
        if (nowNanos - infoExpiryNanos >= 0) {
            infoExpiryNanos = nowNanos + INFO_VALIDITY_NANOS;
            info = readInfo();
        }
        return info;
    }

    private @Nullable TcpInfo readInfo() {
        return channel.unsafe() instanceof AbstractNioChannel.NioUnsafe socket ? TcpInfo.read(socket.ch()) : null;
    }
}
