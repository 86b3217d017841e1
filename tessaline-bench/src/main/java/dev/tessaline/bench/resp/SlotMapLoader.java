package dev.tessaline.bench.resp;

import dev.tessaline.core.ring.NodeAddress;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Keeps a slot map current as a cluster client does: it asks a random node every 5 s, and within 250 ms of a redirect or an
 * error. A failed reload keeps the previous map, which is only a hint. Thread-safe.
 */
final class SlotMapLoader {
    private static final long TICK_MILLIS = 250;
    private static final int TICKS_PER_RELOAD = 20;

    private final EventLoop loop;
    private final RespSettings settings;
    private final AtomicInteger version = new AtomicInteger();
    private volatile List<NodeAddress> hosts = List.of();
    private volatile SlotMap slotMap = SlotMap.EMPTY;
    private volatile boolean reloadRequested;
    /** Confined to {@code loop}. */
    private long tickCount;

    private long loadedTick;

    SlotMapLoader(EventLoop loop, RespSettings settings) {
        this.loop = loop;
        this.settings = settings;
    }

    /** Returns a number that changes after the map or the hosts have. */
    int getVersion() {
        return version.get();
    }

    SlotMap getSlotMap() {
        return slotMap;
    }

    List<NodeAddress> getHosts() {
        return hosts;
    }

    void setHosts(List<NodeAddress> newHosts) {
        if (newHosts.isEmpty()) {
            throw new IllegalArgumentException("hosts must not be empty");
        }
        hosts = List.copyOf(newHosts);
        version.incrementAndGet();
    }

    void requestReload() {
        reloadRequested = true;
    }

    void startReloading() {
        var _ = loop.scheduleWithFixedDelay(this::reloadIfDue, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Loads the first map, and returns the node's reply. */
    CompletableFuture<RespReply> loadFrom(NodeAddress node) {
        return loadFrom(node, 0);
    }

    private CompletableFuture<RespReply> loadFrom(NodeAddress node, long tick) {
        return SingleCommand.execute(loop, node, settings, "CLUSTER", "SLOTS").thenApply(reply -> {
            // The late reply of a slow node must not replace a later map.
            if (!(reply instanceof RespReply.Failure) && tick >= loadedTick) {
                loadedTick = tick;
                slotMap = SlotMap.parse(reply);
                version.incrementAndGet();
            }
            return reply;
        });
    }

    private void reloadIfDue() {
        if (++tickCount % TICKS_PER_RELOAD == 0 || reloadRequested) {
            reloadRequested = false;
            List<NodeAddress> nodes = settings.followsRedirects()
                    ? Stream.concat(hosts.stream(), slotMap.streamNodes())
                            .distinct()
                            .toList()
                    : hosts;
            var _ = loadFrom(nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())), tickCount);
        }
    }
}
