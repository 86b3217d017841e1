package dev.tessaline.server.transport;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.runtime.Metrics;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts peer traffic, and logs rejected input at a bounded rate. Thread-safe. */
final class TransportMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(TransportMonitor.class);
    private static final long LOG_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

    private final Map<Lane, Metrics.Counter> sentBytes = new EnumMap<>(Lane.class);
    private final Metrics.Counter droppedMessages;
    private final Metrics.Counter rejections;
    private final Metrics.Counter proxyPauses;
    private final AtomicInteger proxyConnectionCount = new AtomicInteger();
    private final AtomicInteger connectionCount = new AtomicInteger();
    private volatile long nextLogNanos = System.nanoTime();

    TransportMonitor(Metrics metrics) {
        for (Lane lane : Lane.values()) {
            String label = lane.name().toLowerCase(Locale.ROOT);
            sentBytes.put(lane, metrics.registerCounter("peer_sent_bytes", "Bytes sent to peers.", "lane", label));
        }
        droppedMessages = metrics.registerCounter("peer_dropped_messages", "Messages dropped at a full send queue.");
        rejections = metrics.registerCounter(
                "peer_rejections", "Peer connections and datagrams rejected as unauthenticated or malformed.");
        metrics.registerGauge("peer_connections", "Open peer connections.", connectionCount::get);
        metrics.registerGauge("proxy_connections", "Open peer connections from proxies.", proxyConnectionCount::get);
        proxyPauses = metrics.registerCounter(
                "proxy_read_pauses", "Times that a proxy's connection was not read, because of outstanding stores.");
    }

    Metrics.Counter getProxyPauses() {
        return proxyPauses;
    }

    /** Returns the new count. */
    int addProxyConnections(int delta) {
        return proxyConnectionCount.addAndGet(delta);
    }

    void recordSent(Lane lane, int byteCount) {
        Objects.requireNonNull(sentBytes.get(lane)).add(byteCount);
    }

    void recordDrop() {
        droppedMessages.increment();
    }

    void addConnections(int delta) {
        connectionCount.addAndGet(delta);
    }

    void recordRejection(@Nullable SocketAddress peer, @Nullable String reason) {
        rejections.increment();
        long nowNanos = System.nanoTime();
        if (nowNanos - nextLogNanos >= 0) {
            nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
            LOGGER.warn("rejected peer {}: {}", peer, reason);
        }
    }
}
