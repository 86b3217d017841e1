package dev.tessaline.bench.resp;

import dev.tessaline.bench.load.Driver;
import dev.tessaline.bench.load.Request;
import dev.tessaline.bench.resp.RespSettings.Routing;
import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.NodeAddress;
import io.netty.channel.EventLoop;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Routes the requests of one generator thread to nodes. Confined to its event loop. */
final class RoutingSession implements Driver.Session {
    private final EventLoop loop;
    private final RespSettings settings;
    private final SlotMapLoader loader;
    private final Map<NodeAddress, ConnectionPool> pools = new LinkedHashMap<>();
    /** Caches what {@code slotMap} and {@code hosts} say. */
    private final @Nullable ConnectionPool[] poolsBySlot = new ConnectionPool[KeyTokens.SLOT_COUNT];

    private SlotMap slotMap = SlotMap.EMPTY;
    private List<NodeAddress> hosts = List.of();
    private int loaderVersion = -1;
    private int nextHostIndex;

    RoutingSession(EventLoop loop, RespSettings settings, SlotMapLoader loader) {
        this.loop = loop;
        this.settings = settings;
        this.loader = loader;
    }

    RespSettings getSettings() {
        return settings;
    }

    @Override
    public void send(Request request) {
        if (loaderVersion != loader.getVersion()) {
            loaderVersion = loader.getVersion();
            slotMap = loader.getSlotMap();
            hosts = loader.getHosts();
            Arrays.fill(poolsBySlot, null);
        }
        if (request.getKeyCount() > 1 && settings.splitsMgets()) {
            request.splitByNode(this::choosePool).forEach((pool, part) -> pool.enqueue(new RequestCommand(part, this)));
        } else {
            RequestCommand command = new RequestCommand(request, this);
            choosePool(command.getFirstKey()).enqueue(command);
        }
    }

    @Override
    public void flush() {
        pools.values().forEach(ConnectionPool::flush);
    }

    /** Sends {@code command} to {@code node} at the next flush. */
    void redirect(RequestCommand command, NodeAddress node) {
        getPool(node).enqueue(command);
        loader.requestReload();
    }

    void recordError() {
        if (settings.followsRedirects()) {
            loader.requestReload();
        }
    }

    private ConnectionPool choosePool(byte[] key) {
        if (settings.routing() != Routing.PLAIN) {
            int slot = KeyTokens.computeSlot(key);
            ConnectionPool cached = poolsBySlot[slot];
            if (cached != null) {
                return cached;
            }
            for (NodeAddress node : slotMap.getNodes(slot)) {
                NodeAddress target = settings.routing() == Routing.SLOTS ? node : SlotMap.findListedHost(hosts, node);
                if (target != null) {
                    ConnectionPool pool = getPool(target);
                    poolsBySlot[slot] = pool;
                    return pool;
                }
            }
        }
        nextHostIndex = (nextHostIndex + 1) % hosts.size();
        return getPool(hosts.get(nextHostIndex));
    }

    private ConnectionPool getPool(NodeAddress node) {
        return pools.computeIfAbsent(node, address -> new ConnectionPool(loop, address, settings));
    }
}
