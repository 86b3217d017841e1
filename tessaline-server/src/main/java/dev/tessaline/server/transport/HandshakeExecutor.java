package dev.tessaline.server.transport;

import dev.tessaline.core.ring.NodeAddress;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLException;

/**
 * Runs the cryptography of TLS handshakes on a few threads, so that a burst of new connections never stalls a data loop. Thread-safe.
 *
 * <p>Handshakes that have begun go first, and then the newest. In arrival order, a queue longer than the clients' timeout would serve
 * only clients that are about to give up. Each connection has at most one task in the queue.
 */
public final class HandshakeExecutor implements AutoCloseable {
    /** It includes the time in the queue. */
    private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(60);

    private static final int MIN_BACKLOG_COUNT = 8;
    private static final Duration BACKLOG_RETENTION = Duration.ofSeconds(1);

    /** Loops that keep up delay the handshakes by microseconds. If a turn takes 100 ms, they get a tenth of the time. */
    private static final Duration SLICE_DURATION = Duration.ofMillis(10);

    private static final Duration MAX_YIELD_DURATION = Duration.ofSeconds(1);

    private final ThreadPoolExecutor threads;
    private final Iterable<EventExecutor> preferredLoops;
    private volatile long sliceEndNanos = System.nanoTime();
    private final AtomicLong handshakeCount = new AtomicLong();
    private volatile long backlogEndNanos = System.nanoTime();

    public HandshakeExecutor(int threadCount) {
        this(threadCount, List.of());
    }

    /** Creates threads that yield to {@code preferredLoops}: after each {@link #SLICE_DURATION}, they wait for a turn of each. */
    HandshakeExecutor(int threadCount, Iterable<EventExecutor> preferredLoops) {
        this.preferredLoops = preferredLoops;
        threads = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new PriorityBlockingQueue<>(),
                new DefaultThreadFactory("tls-handshake", true));
    }

    /** Returns the TLS handler for {@code channel}. It enables half-closure only afterwards, so a client that gives up costs nothing. */
    public SslHandler createHandler(SslContext context, Channel channel) {
        SslHandler handler = context.newHandler(channel.alloc(), createExecutor(channel));
        handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT.toMillis());
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
        var _ = handler.handshakeFuture()
                .addListener(_ -> channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true));
        return handler;
    }

    /**
     * Adds the client's TLS handler to {@code channel}, and then runs {@code onAdded} on its loop, unless it closes before. The
     * handler would generate the keys of its first message on that loop, which takes most of a millisecond.
     */
    void addClientHandler(SslContext context, Channel channel, NodeAddress server, Runnable onAdded) {
        Executor executor = createExecutor(channel);
        executor.execute(() -> {
            SslHandler handler = context.newHandler(channel.alloc(), server.host(), server.getPeerPort(), executor);
            try {
                handler.engine().beginHandshake();
                channel.eventLoop().execute(() -> {
                    if (channel.isOpen()) {
                        channel.pipeline().addLast(handler);
                        onAdded.run();
                    }
                });
            } catch (SSLException | RejectedExecutionException _) {
                var _ = channel.close();
            }
        });
    }

    Executor createExecutor(Channel channel) {
        AtomicLong priority = new AtomicLong(handshakeCount.incrementAndGet());
        return step -> {
            Task task = new Task(priority.getAndSet(Long.MAX_VALUE), () -> {
                step.run();
                yieldIfDue();
            });
            threads.execute(task);
            if (threads.getQueue().size() >= MIN_BACKLOG_COUNT) {
                backlogEndNanos = System.nanoTime() + BACKLOG_RETENTION.toNanos();
            }
            var _ = channel.closeFuture().addListener(_ -> threads.remove(task));
        };
    }

    /** A lower priority would do the same, but a starved thread delays every safepoint of the JVM. */
    private void yieldIfDue() {
        if (System.nanoTime() - sliceEndNanos < 0 || threads.getQueue().size() < MIN_BACKLOG_COUNT) {
            return;
        }
        try {
            for (EventExecutor loop : preferredLoops) {
                var _ = loop.submit(() -> {}).awaitUninterruptibly(MAX_YIELD_DURATION.toMillis());
            }
        } catch (RejectedExecutionException _) {
            // The process is stopping.
        }
        sliceEndNanos = System.nanoTime() + SLICE_DURATION.toNanos();
    }

    /** Returns whether handshakes have waited for each other in the last second. */
    boolean hasBacklog() {
        return threads.getQueue().size() >= MIN_BACKLOG_COUNT || System.nanoTime() - backlogEndNanos < 0;
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private record Task(long priority, Runnable step) implements Runnable, Comparable<Task> {
        @Override
        public void run() {
            step.run();
        }

        @Override
        public int compareTo(Task other) {
            return Long.compare(other.priority, priority);
        }
    }
}
