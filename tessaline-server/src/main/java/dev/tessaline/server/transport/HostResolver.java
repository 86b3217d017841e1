package dev.tessaline.server.transport;

import dev.tessaline.core.ring.NodeAddress;
import io.netty.util.NetUtil;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** Resolves host names away from the event loops, and reuses each result for a while. Thread-safe. */
final class HostResolver {
    private static final long REFRESH_NANOS = Duration.ofSeconds(10).toNanos();

    private final Map<String, Resolution> resolutions = new ConcurrentHashMap<>();

    private record Resolution(CompletableFuture<InetAddress> address, long startNanos) {}

    /** Passes the peer port of {@code destination} to {@code action} on {@code loop}, unless the host is unknown. */
    void resolve(NodeAddress destination, Executor loop, Consumer<InetSocketAddress> action) {
        Consumer<InetAddress> addPort =
                address -> action.accept(new InetSocketAddress(address, destination.getPeerPort()));
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(destination.host());
        if (literal != null) {
            addPort.accept(literal);
            return;
        }
        long nowNanos = System.nanoTime();
        Resolution resolution = resolutions.get(destination.host());
        if (resolution == null || (resolution.address.isDone() && nowNanos - resolution.startNanos > REFRESH_NANOS)) {
            resolution = new Resolution(
                    CompletableFuture.supplyAsync(() -> lookUpHost(destination.host()), Thread::startVirtualThread),
                    nowNanos);
            resolutions.put(destination.host(), resolution);
        }
        var _ = resolution.address.thenAcceptAsync(addPort, loop);
    }

    private static InetAddress lookUpHost(String host) {
        try {
            return InetAddress.getByName(host);
        } catch (UnknownHostException e) {
            LoggerFactory.getLogger(HostResolver.class).warn("cannot resolve peer host {}", e.getMessage());
            throw new UncheckedIOException(e);
        }
    }
}
