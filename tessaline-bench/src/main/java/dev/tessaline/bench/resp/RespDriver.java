package dev.tessaline.bench.resp;

import dev.tessaline.bench.load.Driver;
import dev.tessaline.bench.load.Request;
import dev.tessaline.bench.resp.RespSettings.Routing;
import dev.tessaline.core.ring.NodeAddress;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Routes requests to nodes. It never retries or fails over, so every error that a node causes is counted. The slot map
 * is refreshed on a thread of its own. Thread-safe.
 */
public final class RespDriver implements Driver, AutoCloseable {
    private static final long SLOT_REFRESH_SECONDS = 5;

    private final RespSettings settings;
    private final EventLoopGroup refreshLoop =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("slot-map", true), EpollIoHandler.newFactory());
    private volatile List<NodeAddress> hosts;
    private volatile SlotMap slotMap = SlotMap.EMPTY;

    private RespDriver(List<NodeAddress> hosts, RespSettings settings) {
        this.hosts = copyHosts(hosts);
        this.settings = settings;
    }

    /** Creates a driver, or throws IllegalStateException if none of {@code hosts} answers. */
    public static RespDriver connect(List<NodeAddress> hosts, RespSettings settings) {
        RespDriver driver = new RespDriver(hosts, settings);
        List<String> errors = new ArrayList<>();
        for (NodeAddress host : hosts) {
            if (!(driver.probeHost(host).join() instanceof RespReply.Failure(String text))) {
                driver.scheduleSlotRefresh();
                return driver;
            }
            errors.add(host + ": " + text);
        }
        driver.close();
        throw new IllegalStateException("no host is usable: " + String.join("; ", errors));
    }

    /** Replaces the listed nodes. Requests that were already routed are not affected. */
    public void setHosts(List<NodeAddress> newHosts) {
        hosts = copyHosts(newHosts);
    }

    @Override
    public Session openSession(EventLoop loop) {
        return new RoutingSession(loop);
    }

    @Override
    public void close() {
        refreshLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private static List<NodeAddress> copyHosts(List<NodeAddress> hosts) {
        if (hosts.isEmpty()) {
            throw new IllegalArgumentException("hosts must not be empty");
        }
        return List.copyOf(hosts);
    }

    /** Loads the slot map from a host or, with plain routing, pings it. */
    private CompletableFuture<RespReply> probeHost(NodeAddress host) {
        if (settings.routing() == Routing.PLAIN) {
            return SingleCommand.execute(refreshLoop.next(), host, settings, "PING");
        }
        return SingleCommand.execute(refreshLoop.next(), host, settings, "CLUSTER", "SLOTS")
                .thenApply(reply -> {
                    if (!(reply instanceof RespReply.Failure)) {
                        slotMap = SlotMap.parse(reply);
                    }
                    return reply;
                });
    }

    private void scheduleSlotRefresh() {
        if (settings.routing() != Routing.PLAIN) {
            var _ = refreshLoop.scheduleWithFixedDelay(
                    this::refreshSlotMap, SLOT_REFRESH_SECONDS, SLOT_REFRESH_SECONDS, TimeUnit.SECONDS);
        }
    }

    /** A failed refresh keeps the previous map, which is only a hint. */
    private void refreshSlotMap() {
        List<NodeAddress> listed = hosts;
        var _ = probeHost(listed.get(ThreadLocalRandom.current().nextInt(listed.size())));
    }

    private final class RoutingSession implements Session {
        private final EventLoop loop;
        private final Map<NodeAddress, ConnectionPool> pools = new LinkedHashMap<>();
        private int nextHostIndex;

        RoutingSession(EventLoop loop) {
            this.loop = loop;
        }

        @Override
        public void send(Request request) {
            pools.computeIfAbsent(chooseNode(request), address -> new ConnectionPool(loop, address, settings))
                    .enqueue(request);
        }

        @Override
        public void flush() {
            pools.values().forEach(ConnectionPool::flush);
        }

        private NodeAddress chooseNode(Request request) {
            List<NodeAddress> listed = hosts;
            for (NodeAddress node : slotMap.getNodes(request.encodeKey(0))) {
                if (settings.routing() == Routing.SLOTS || listed.contains(node)) {
                    return node;
                }
            }
            nextHostIndex = (nextHostIndex + 1) % listed.size();
            return listed.get(nextHostIndex);
        }
    }
}
