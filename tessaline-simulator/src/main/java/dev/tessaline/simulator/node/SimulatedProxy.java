package dev.tessaline.simulator.node;

import dev.tessaline.core.proxy.Proxy;
import dev.tessaline.core.proxy.ProxySettings;
import dev.tessaline.core.replication.Coordinator;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.environment.SimulatedLoop;
import dev.tessaline.simulator.environment.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A proxy on a host of its own, across its processes. While it serves, it takes the requests that clients would send to
 * one node, so every workload and checker applies to it.
 */
public final class SimulatedProxy {
    private final NodeRegistry registry;
    private final SimulatedHost host;
    private final @Nullable String rackName;
    private @Nullable String clusterName;
    private @Nullable List<NodeAddress> seeds;
    private boolean clusterReplaced;
    private @Nullable Proxy proxy;
    private List<Coordinator> coordinators = List.of();

    SimulatedProxy(NodeRegistry registry, SimulatedHost host, @Nullable String rackName) {
        this.registry = registry;
        this.host = host;
        this.rackName = rackName;
        host.excludeFromWallClockRange();
    }

    public void start() {
        ClusterSettings settings = registry.getSettings();
        SimulatedProcess process = host.startProcess(settings.dataLoopCount());
        proxy = new Proxy(
                new ProxySettings(
                        host.getName(),
                        rackName,
                        clusterName,
                        () -> Objects.requireNonNullElseGet(seeds, registry::getSeeds),
                        List::of,
                        settings.protocol().replication().requestTimeout()),
                process.getLocalProcess(),
                createLoop(process.getControlLoop()),
                process.getDataLoops().stream().map(SimulatedProxy::createLoop).toList(),
                new Proxy.Listener() {
                    @Override
                    public void onStart(List<Coordinator> started) {
                        coordinators = started;
                    }

                    @Override
                    public void onClusterReplaced(String message) {
                        clusterReplaced = true;
                    }

                    @Override
                    public void onRejection(String message) {
                        throw new IllegalStateException(message);
                    }

                    @Override
                    public void measureKeyRates(Duration duration, Consumer<byte[]> onRates) {
                        process.getControlLoop().eventLoop().schedule(duration, () -> onRates.accept(new byte[1]));
                    }
                });
        proxy.start();
    }

    public void setClusterName(String name) {
        clusterName = name;
    }

    public void setSeeds(List<SimulatedNode> seedNodes) {
        seeds = seedNodes.stream().map(node -> node.getHost().getAddress()).toList();
    }

    /** Returns whether the running process has asked to be replaced, because its cluster was created anew. */
    public boolean isClusterReplaced() {
        return clusterReplaced;
    }

    public void crash() {
        clusterReplaced = false;
        proxy = null;
        coordinators = List.of();
        host.crash();
        registry.notifyObservers(observer -> observer.onProxyCrashed(this));
    }

    public boolean isServing() {
        return !coordinators.isEmpty();
    }

    public Coordinator getCoordinator(int loopIndex) {
        return coordinators.get(loopIndex);
    }

    public Proxy getProxy() {
        return Objects.requireNonNull(proxy, () -> "proxy %s is not running".formatted(this));
    }

    public SimulatedHost getHost() {
        return host;
    }

    @Override
    public String toString() {
        return host.getName();
    }

    private static Proxy.Loop createLoop(SimulatedLoop loop) {
        return new Proxy.Loop(loop.environment(), loop.transport(), loop.dispatcher());
    }
}
