package dev.tessaline.bench.resp;

import dev.tessaline.bench.load.Driver;
import dev.tessaline.bench.resp.RespSettings.Routing;
import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.NodeAddress;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Sends the generator's requests as RESP commands. It retries none, so every error that a node causes is counted. Thread-safe. */
public final class RespDriver implements Driver, AutoCloseable {
    private final RespSettings settings;
    private final EventLoopGroup loaderLoop =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("slot-map", true), EpollIoHandler.newFactory());
    private final SlotMapLoader loader;

    private RespDriver(RespSettings settings) {
        this.settings = settings;
        this.loader = new SlotMapLoader(loaderLoop.next(), settings);
    }

    /** Creates a driver, or throws IllegalStateException if none of {@code hosts} answers. */
    public static RespDriver connect(List<NodeAddress> hosts, RespSettings settings) {
        RespDriver driver = new RespDriver(settings);
        try {
            driver.setHosts(hosts);
            driver.loadSlotMap();
        } catch (RuntimeException exception) {
            driver.close();
            throw exception;
        }
        if (settings.routing() != Routing.PLAIN) {
            driver.loader.startReloading();
        }
        return driver;
    }

    /** Probes the listed nodes in turn, and throws IllegalStateException if none answers. */
    public void loadSlotMap() {
        List<String> errors = new ArrayList<>();
        for (NodeAddress host : loader.getHosts()) {
            if (!(probeHost(host).join() instanceof RespReply.Failure(String text))) {
                return;
            }
            errors.add(host + ": " + text);
        }
        throw new IllegalStateException("no host is usable: " + String.join("; ", errors));
    }

    /** Replaces the listed nodes. Requests that were already routed are not affected. */
    public void setHosts(List<NodeAddress> hosts) {
        loader.setHosts(hosts);
    }

    /** Returns the node that the present slot map names for {@code key}, by its listed address if it has one. */
    public NodeAddress findSlotNode(byte[] key) {
        return loader.getSlotMap().getNodes(KeyTokens.computeSlot(key)).stream()
                .findFirst()
                .map(node -> Objects.requireNonNullElse(SlotMap.findListedHost(loader.getHosts(), node), node))
                .orElseThrow(
                        () -> new IllegalStateException("no slot map is loaded with routing " + settings.routing()));
    }

    /** Returns a test of whether {@code node} is a replica of a key. It asks that node once per slot, and is not thread-safe. */
    public Predicate<byte[]> createReplicaTest(NodeAddress node) {
        Map<Integer, Boolean> resultsBySlot = new HashMap<>();
        return key -> resultsBySlot.computeIfAbsent(
                KeyTokens.computeSlot(key),
                _ -> executeCommand(node, "TESSALINE", "LOCATE", new String(key, StandardCharsets.UTF_8))
                        .contains("\"" + node + "\""));
    }

    /** Sends a command outside the checked history, and returns its reply, which must be a bulk string. */
    public String executeCommand(NodeAddress node, String... arguments) {
        RespReply reply = SingleCommand.execute(loaderLoop.next(), node, settings, arguments)
                .join();
        if (reply instanceof RespReply.Bulk bulk && bulk.bytes() != null) {
            return new String(bulk.bytes(), StandardCharsets.UTF_8);
        }
        throw new IllegalStateException("%s answered %s with %s".formatted(node, List.of(arguments), reply));
    }

    @Override
    public Session openSession(EventLoop loop) {
        return new RoutingSession(loop, settings, loader);
    }

    @Override
    public void close() {
        loaderLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    /** Loads the slot map from a host or, with plain routing, pings it. */
    private CompletableFuture<RespReply> probeHost(NodeAddress host) {
        return settings.routing() == Routing.PLAIN
                ? SingleCommand.execute(loaderLoop.next(), host, settings, "PING")
                : loader.loadFrom(host);
    }
}
