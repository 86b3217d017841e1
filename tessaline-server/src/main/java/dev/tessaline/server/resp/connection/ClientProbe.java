package dev.tessaline.server.resp.connection;

import dev.tessaline.core.runtime.Clock;
import io.netty.channel.Channel;
import io.netty.channel.socket.nio.NioChannelOption;
import java.time.Duration;
import jdk.net.ExtendedSocketOptions;

/**
 * Finds out whether a client still awaits a write that may be older than the request timeout, having waited in the
 * node, in its socket or in a partitioned network. If it has closed its
 * connection, it may have repeated the write elsewhere and made later ones, which this one would undo. The end of the stream lies behind
 * the unread input, so the probe reads ahead until the socket is quiet. Confined to the connection's loop.
 */
final class ClientProbe {
    private static final Duration QUIET_INTERVAL = Duration.ofMillis(2);
    private static final int MAX_INTERVAL_COUNT = 10;

    private final ClientConnection connection;
    private final Channel channel;
    private final Clock clock;
    private final long validityNanos;
    private long validUntilNanos;
    private boolean running;
    private boolean receivedInput;

    ClientProbe(ClientConnection connection, Channel channel, Clock clock, Duration validity) {
        this.channel = channel;
        this.connection = connection;
        this.clock = clock;
        this.validityNanos = validity.toNanos();
        this.validUntilNanos = clock.getTimeNanos();
    }

    boolean isRunning() {
        return running;
    }

    void recordInput() {
        receivedInput = true;
    }

    /** Returns whether a recent probe has finished. Otherwise one runs, after which the connection makes progress. */
    boolean tryFinish(long nowNanos) {
        if (nowNanos - validUntilNanos < 0) {
            return true;
        }
        if (!running) {
            running = true;
            receivedInput = true;
            awaitQuietSocket(MAX_INTERVAL_COUNT);
        }
        return false;
    }

    /** The first interval never counts, since the loop may not have polled the socket during it. */
    private void awaitQuietSocket(int remainingCount) {
        // After a retransmission, the client's kernel sends more only once that is acknowledged, which Linux delays by
        // 40 ms.
        if (channel.isActive()) {
            var _ = channel.config().setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_QUICKACK), true);
        }
        connection.getLoop().schedule(QUIET_INTERVAL, () -> {
            if (receivedInput && remainingCount > 1) {
                receivedInput = false;
                awaitQuietSocket(remainingCount - 1);
            } else {
                running = false;
                validUntilNanos = clock.getTimeNanos() + validityNanos;
                connection.scheduleProgress();
            }
        });
    }
}
