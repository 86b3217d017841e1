package dev.tessaline.simulator.environment;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.simulator.time.Scheduler;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Carries encoded messages between hosts, subject to {@link NetworkConditions} and {@link NetworkRule}s. */
public final class SimulatedNetwork {
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final Map<NodeAddress, SimulatedHost> hosts = new HashMap<>();
    private final TrafficCounter traffic = new TrafficCounter();
    // Filters and listeners may add and remove rules while a packet is being sent.
    private final List<NetworkRule> rules = new CopyOnWriteArrayList<>();
    private final List<NetworkRule> delayRules = new CopyOnWriteArrayList<>();
    private final List<Consumer<Packet>> sendListeners = new CopyOnWriteArrayList<>();
    private final Map<SimulatedHost, LinkQueue> outboundLinks = new HashMap<>();
    private final Map<SimulatedHost, LinkQueue> inboundLinks = new HashMap<>();
    private NetworkConditions conditions = NetworkConditions.RELIABLE;

    SimulatedNetwork(Scheduler scheduler, RandomGenerator random) {
        this.scheduler = scheduler;
        this.random = random;
    }

    public void setConditions(NetworkConditions conditions) {
        this.conditions = conditions;
    }

    /** Limits each direction of the link of {@code host}, until the result is cancelled or {@link #heal}. */
    public Cancellable limitLink(SimulatedHost host, LinkCapacity capacity) {
        LinkQueue outbound = new LinkQueue(scheduler, capacity);
        LinkQueue inbound = new LinkQueue(scheduler, capacity);
        outboundLinks.put(host, outbound);
        inboundLinks.put(host, inbound);
        return () -> {
            outboundLinks.remove(host, outbound);
            inboundLinks.remove(host, inbound);
        };
    }

    public NetworkRule drop(Predicate<Packet> filter) {
        return addRule(new NetworkRule(this, filter, (_, _) -> {}));
    }

    /** Drops each matching packet with the given {@code probability}. */
    public NetworkRule drop(Predicate<Packet> filter, double probability) {
        return drop(filter.and(_ -> random.nextDouble() < probability));
    }

    /** Holds the matching packets until {@link NetworkRule#release}. */
    public NetworkRule hold(Predicate<Packet> filter) {
        return addRule(new NetworkRule(this, filter, NetworkRule::holdDelivery));
    }

    /** Delays each matching packet that is neither dropped nor held by up to {@code maxDelay} in addition. */
    public NetworkRule delay(Predicate<Packet> filter, Duration maxDelay) {
        NetworkRule rule = new NetworkRule(
                this,
                filter,
                (_, delivery) -> scheduler.schedule(
                        Duration.ofNanos(random.nextLong(maxDelay.toNanos())), () -> scheduleDelivery(delivery)));
        delayRules.add(rule);
        return rule;
    }

    /** Cuts {@code side} off from all other hosts, in both directions. */
    public NetworkRule partition(Collection<SimulatedHost> side) {
        return partition(side, EnumSet.allOf(Lane.class));
    }

    /** Cuts {@code side} off from all other hosts on {@code lanes} only. */
    public NetworkRule partition(Collection<SimulatedHost> side, Set<Lane> lanes) {
        Set<SimulatedHost> inside = Set.copyOf(side);
        return drop(packet -> lanes.contains(packet.lane())
                && inside.contains(packet.source()) != inside.contains(packet.destination()));
    }

    /** Drops what {@code sources} send to {@code destinations}, replies included. */
    public NetworkRule cutOneWay(Collection<SimulatedHost> sources, Collection<SimulatedHost> destinations) {
        Set<SimulatedHost> sourceSet = Set.copyOf(sources);
        Set<SimulatedHost> destinationSet = Set.copyOf(destinations);
        return drop(packet -> sourceSet.contains(packet.source()) && destinationSet.contains(packet.destination()));
    }

    /** Releases every active rule and lifts the limits of links. The conditions stay. */
    public void heal() {
        rules.forEach(NetworkRule::release);
        delayRules.clear();
        outboundLinks.clear();
        inboundLinks.clear();
    }

    /** Reports each packet as it is sent, before any fault applies. The result removes the listener. */
    public Cancellable addSendListener(Consumer<Packet> listener) {
        sendListeners.add(listener);
        return () -> sendListeners.remove(listener);
    }

    /** Returns the traffic that all hosts have sent. */
    public TrafficCounter getTraffic() {
        return traffic;
    }

    void addHost(SimulatedHost host) {
        if (hosts.putIfAbsent(host.getAddress(), host) != null) {
            throw new IllegalArgumentException("host name %s is already in use".formatted(host));
        }
    }

    @Nullable
    SimulatedHost findHost(NodeAddress address) {
        return hosts.get(address);
    }

    void removeRule(NetworkRule rule) {
        rules.remove(rule);
        delayRules.remove(rule);
    }

    /** Runs {@code delivery} once for each copy of {@code packet} that arrives. */
    void transmitPacket(Packet packet, Runnable delivery) {
        traffic.countPacket(packet);
        packet.source().getSentTraffic().countPacket(packet);
        sendListeners.forEach(listener -> listener.accept(packet));
        if (outboundLinks.isEmpty() || packet.source().equals(packet.destination())) {
            applyFaults(packet, delivery);
        } else {
            long sendNanos = scheduler.getTimeNanos();
            Runnable enterDestination = () -> passLink(
                    inboundLinks.get(packet.destination()), packet, sendNanos, () -> applyFaults(packet, delivery));
            passLink(outboundLinks.get(packet.source()), packet, sendNanos, enterDestination);
        }
    }

    private static void passLink(@Nullable LinkQueue link, Packet packet, long sendNanos, Runnable onPassed) {
        if (link == null) {
            onPassed.run();
        } else {
            link.enqueue(packet, sendNanos, onPassed);
        }
    }

    private void applyFaults(Packet packet, Runnable delivery) {
        if (applyFirstMatch(rules, packet, delivery) || applyFirstMatch(delayRules, packet, delivery)) {
            return;
        }
        if (random.nextDouble() >= conditions.lossProbability()) {
            scheduleDelivery(delivery);
            if (random.nextDouble() < conditions.duplicationProbability()) {
                scheduleDelivery(delivery);
            }
        }
    }

    void scheduleDelivery(Runnable delivery) {
        scheduler.scheduleAt(scheduler.getTimeNanos() + conditions.drawDelayNanos(random), delivery);
    }

    /** Returns the loop that now listens on the packet's address and lane, or null if there is none. */
    @Nullable
    SimulatedLoop findListeningLoop(Packet packet) {
        if (!packet.destination().isRunning()) {
            return null;
        }
        SimulatedProcess process = packet.destination().getProcess();
        if (packet.lane() != Lane.DATA) {
            return process.getControlLoop();
        }
        List<SimulatedLoop> dataLoops = process.getDataLoops();
        return dataLoops.isEmpty() ? null : dataLoops.get(random.nextInt(dataLoops.size()));
    }

    private static boolean applyFirstMatch(List<NetworkRule> candidates, Packet packet, Runnable delivery) {
        for (NetworkRule rule : candidates) {
            if (rule.interceptPacket(packet, delivery)) {
                return true;
            }
        }
        return false;
    }

    private NetworkRule addRule(NetworkRule rule) {
        rules.add(rule);
        return rule;
    }
}
