package dev.tessaline.simulator.schedule;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.environment.SimulatedNetwork;
import dev.tessaline.simulator.node.SimulatedNode;
import dev.tessaline.simulator.node.SimulatedProxy;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Puts proxies in front of some nodes, and injects faults into their hosts beside those of the schedule. The wall clock
 * of any proxy may be wrong by any amount in every profile. Other faults strike only a proxy whose requests may fail.
 */
final class ProxyFaults {
    private static final double PROXY_PROBABILITY = 0.6;
    private static final Duration MAX_SKEW = Duration.ofDays(50 * 365);

    private final FaultContext context;
    private final RandomChoices random;
    private final SimulatedNetwork network;
    private final Map<SimulatedProxy, Boolean> mayFailByProxy = new LinkedHashMap<>();
    private boolean stopped;

    private enum Kind {
        SKEW_CLOCK,
        CRASH,
        PAUSE_LOOPS,
        SUSPEND,
        SUSPEND_WITH_WALL_CLOCK,
        ADVANCE_CLOCK_SOURCE,
        CUT_NODES,
        CUT_LANE,
        DELAY
    }

    /** Starts the proxies. Their faults end with all others. */
    ProxyFaults(FaultContext context) {
        this.context = context;
        this.random = context.random;
        this.network = context.cluster.getNetwork();
        for (SimulatedNode node : context.nodes.getActiveNodes()) {
            if (mayFailByProxy.isEmpty() || random.drawBoolean(PROXY_PROBABILITY)) {
                SimulatedProxy proxy = context.nodes.addProxy(node, random.drawBoolean(0.5));
                mayFailByProxy.put(proxy, context.parameters.profile().allowsFailedRequestAt(node));
                skewClock(proxy);
                proxy.start();
            }
        }
        context.beginFault(
                "faults of " + mayFailByProxy.keySet(), FaultSchedule.WHOLE_RUN_DURATION, () -> stopped = true);
        scheduleFault();
    }

    /** Waits until every proxy is ready, and has the token map of the members. */
    void awaitCurrentViews() {
        Predicate<SimulatedProxy> isCurrent =
                proxy -> proxy.getProxy().findReadinessProblem().isEmpty()
                        && context.nodes.getRunningMembers().stream()
                                .allMatch(node ->
                                        proxy.getProxy().getClusterView().isUp(node.getId())
                                                && node.getView().getTokenMap().getDigest()
                                                        == proxy.getProxy()
                                                                .getClusterView()
                                                                .getTokenMap()
                                                                .getDigest());
        if (!context.scheduler.runUntil(
                () -> mayFailByProxy.keySet().stream().allMatch(isCurrent),
                Duration.ofSeconds(30),
                Duration.ofMillis(200))) {
            throw new CheckFailure(
                    Check.P5_TOKEN_MAP_AGREEMENT,
                    "the views of %s are outdated"
                            .formatted(mayFailByProxy.keySet().stream()
                                    .filter(isCurrent.negate())
                                    .toList()));
        }
    }

    private void scheduleFault() {
        context.scheduler.schedule(random.drawMillis(100, 8000), () -> {
            if (!stopped) {
                Map.Entry<SimulatedProxy, Boolean> target = random.drawElement(List.copyOf(mayFailByProxy.entrySet()));
                if (target.getKey().getHost().isRunning()) {
                    injectFault(
                            target.getValue() ? random.drawElement(List.of(Kind.values())) : Kind.SKEW_CLOCK,
                            target.getKey());
                }
                scheduleFault();
            }
        });
    }

    private void injectFault(Kind kind, SimulatedProxy proxy) {
        SimulatedHost host = proxy.getHost();
        String description = "%s of %s".formatted(kind, proxy);
        switch (kind) {
            case SKEW_CLOCK -> skewClock(proxy);
            case CRASH -> {
                context.beginFault(description, proxy::start);
                proxy.crash();
            }
            case PAUSE_LOOPS ->
                new ProcessFaults(context)
                        .pauseLoops(
                                proxy.toString(),
                                random.drawSubset(host.getProcess().getLoops(), 0.7),
                                context.drawFaultDuration());
            case SUSPEND -> context.beginFault(description, host.suspend());
            case SUSPEND_WITH_WALL_CLOCK -> context.beginFault(description, host.suspendWithWallClock());
            case ADVANCE_CLOCK_SOURCE -> {
                Duration step = random.drawMillis(10, 3_600_000);
                context.log(description + " by " + step);
                host.advanceClockSource(step);
            }
            case CUT_NODES -> {
                List<SimulatedHost> hosts = random.drawSubset(context.nodes.getActiveNodes(), 0.5).stream()
                        .map(SimulatedNode::getHost)
                        .toList();
                context.beginFault(
                        description + " from " + hosts,
                        network.drop(packet ->
                                packet.involvesHost(host) && hosts.stream().anyMatch(packet::involvesHost))::remove);
            }
            case CUT_LANE -> {
                Lane lane = random.drawBoolean(0.7) ? Lane.CONTROL : Lane.DATA;
                context.beginFault(description + ": " + lane, network.partition(List.of(host), Set.of(lane))::remove);
            }
            case DELAY ->
                context.beginFault(
                        description,
                        network.delay(
                                packet -> packet.involvesHost(host),
                                random.drawMillis(10, NetworkFaults.MAX_LANE_DELAY_MILLIS))::remove);
        }
    }

    private void skewClock(SimulatedProxy proxy) {
        Duration skew =
                random.drawMillis(10, (double) MAX_SKEW.toMillis()).multipliedBy(random.drawBoolean(0.5) ? 1 : -1);
        context.log("skew the clock of %s by %s".formatted(proxy, skew));
        proxy.getHost().setClockSkew(skew);
    }
}
