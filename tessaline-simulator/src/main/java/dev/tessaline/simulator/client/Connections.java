package dev.tessaline.simulator.client;

import dev.tessaline.checker.Outcome;
import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.check.ReplyOutcomeChecker;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.environment.SimulatedLoop;
import dev.tessaline.simulator.node.NodeObserver;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import dev.tessaline.simulator.node.SimulatedProxy;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Carries requests to coordinators, and fails those of a process that crashes as a closed connection would. */
final class Connections implements NodeObserver {
    /** Every this many calls, one starts without room for any value, and so has to reserve it and query again. */
    private static final int CALLS_PER_SMALL_READ_LIMIT = 7;

    private final NodeRegistry nodes;
    private final RandomGenerator random;
    private final Duration requestTimeout;
    private final Map<Call, SimulatedHost> openCalls = new LinkedHashMap<>();
    private int callCount;
    private boolean overloaded;

    /** Requests of one connection reach one data loop, in the order in which they are sent. That is a loop of {@code proxy}, if any. */
    record Connection(SimulatedNode node, @Nullable SimulatedProxy proxy, int loopIndex) {}

    Connections(NodeRegistry nodes) {
        this.nodes = nodes;
        this.random = nodes.getSimulation().createRandom();
        this.requestTimeout = nodes.getSettings().protocol().replication().requestTimeout();
    }

    void announceReportRestore(Key key) {
        nodes.notifyObservers(observer -> observer.onReportRestoreStarted(key));
    }

    /** Returns the label of a call that starts now, by which a trace shows it. */
    String describeCall(SimulatedNode node) {
        return "%s at %d ms"
                .formatted(
                        Objects.requireNonNullElse(findProxy(node), node),
                        nodes.getSimulation().getScheduler().getTime().toMillis());
    }

    boolean hasOpenCalls() {
        return !openCalls.isEmpty();
    }

    void setOverloaded(boolean overloaded) {
        this.overloaded = overloaded;
    }

    /** Returns whether {@code node} stores proposals by now. Before that, its DEL is a blind write with an inexact count. */
    static boolean canPropose(SimulatedNode node) {
        return node.isMember() && node.getHost().getProcess().getLocalProcess().isActive(FeatureLevel.LEVEL_5);
    }

    /** Runs {@code request} on a random data loop of {@code node}, and completes {@code call} after {@code onSuccess}. */
    <T extends @Nullable Object> void sendRequest(
            SimulatedNode node, Call call, BiConsumer<KeyValueService, ClientCall<T>> request, Consumer<T> onSuccess) {
        sendRequest(openConnection(node), call, request, onSuccess);
    }

    Connection openConnection(SimulatedNode node) {
        return new Connection(
                node, findProxy(node), random.nextInt(nodes.getSettings().dataLoopCount()));
    }

    /** The clients of a member at feature level 4 expect its rules, so they stay with it. */
    private @Nullable SimulatedProxy findProxy(SimulatedNode node) {
        return node.isMember() && !canPropose(node) ? null : nodes.findServingProxy(node);
    }

    <T extends @Nullable Object> void sendRequest(
            Connection connection,
            Call call,
            BiConsumer<KeyValueService, ClientCall<T>> request,
            Consumer<T> onSuccess) {
        SimulatedNode node = connection.node;
        SimulatedProxy proxy = connection.proxy;
        if (proxy == null ? !node.isMember() : !proxy.isServing()) {
            call.complete(Outcome.REFUSED);
            return;
        }
        SimulatedHost host = proxy == null ? node.getHost() : proxy.getHost();
        openCalls.put(call, host);
        call.addListener(() -> openCalls.remove(call));
        List<SimulatedLoop> dataLoops = host.getProcess().getDataLoops();
        int loopIndex = connection.loopIndex;
        EventLoop loop = dataLoops.get(loopIndex).eventLoop();
        Callback<T> callback = Callback.<T>of(
                result -> {
                    onSuccess.accept(result);
                    call.complete(Outcome.OK);
                },
                failure -> {
                    host.getProcess().info("request failed: " + failure.getMessage());
                    call.completeWithFailure((RequestException) failure);
                });
        int maxReadBytes = ++callCount % CALLS_PER_SMALL_READ_LIMIT == 0 ? 1 : VersionedValue.MAX_VALUE_BYTES;
        Environment environment = dataLoops.get(loopIndex).environment();
        loop.execute(() -> {
            request.accept(
                    proxy == null ? node.getNode().getCoordinator(loopIndex) : proxy.getCoordinator(loopIndex),
                    overloaded && random.nextBoolean()
                            ? new OverloadedCall<T>(environment, requestTimeout, random, callback)
                            : new SimulatedCall<T>(environment, requestTimeout, maxReadBytes, callback));
            ReplyOutcomeChecker.watchDeadline(loop, requestTimeout, call::isDone);
        });
    }

    @Override
    public void onRangesChanged(SimulatedNode node) {
        if (!node.isRunning()) {
            failOpenCalls(node.getHost());
        }
    }

    @Override
    public void onProxyCrashed(SimulatedProxy proxy) {
        failOpenCalls(proxy.getHost());
    }

    private void failOpenCalls(SimulatedHost host) {
        openCalls.keySet().stream()
                .filter(call -> host.equals(openCalls.get(call)))
                .toList()
                .forEach(call -> call.complete(Outcome.UNCERTAIN));
    }
}
