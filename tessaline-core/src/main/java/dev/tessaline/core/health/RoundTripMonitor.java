package dev.tessaline.core.health;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Measures the round trip to a few peers in each rack. It uses TCP, as requests do and heartbeats do not, so it also finds a
 * member that is UP and yet unreachable. Confined to the control loop.
 */
public final class RoundTripMonitor {
    private static final RpcMethod<Empty, Empty> PING =
            new RpcMethod<>(161, Lane.CONTROL, Empty::decode, Empty::decode);
    private static final int PEERS_PER_RACK = 2;
    private static final int SAMPLE_COUNT = 5;
    private static final Duration INTERVAL = Duration.ofSeconds(2);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Environment environment;
    private final Rpc rpc;
    private final LocalProcess localProcess;
    private final ClusterView view;

    /** The latest round trips. An unanswered ping counts as {@link #TIMEOUT}. */
    private final Map<String, Deque<Duration>> samplesByPeerName = new TreeMap<>();

    public RoundTripMonitor(Environment environment, Rpc rpc, LocalProcess localProcess, ClusterView view) {
        this.environment = environment;
        this.rpc = rpc;
        this.localProcess = localProcess;
        this.view = view;
        rpc.register(PING, (_, _, reply) -> reply.accept(Empty.INSTANCE));
    }

    public void start(LocalHealth health) {
        // One slow peer lengthens one round trip. Only a fault at this node lengthens the shortest.
        health.addOptionalMeasure(
                Measure.ROUND_TRIP_MICROS,
                () -> getRoundTrips().values().stream()
                        .filter(roundTrip -> !roundTrip.equals(TIMEOUT))
                        .mapToLong(TimeUnit.MICROSECONDS::convert)
                        .min());
        health.addCheck(this::findUnreachableNode);
        environment.loop().scheduleRepeatedly(INTERVAL, this::pingPeers);
    }

    /** Returns the median round trip by peer name. */
    public Map<String, Duration> getRoundTrips() {
        Map<String, Duration> roundTrips = new TreeMap<>();
        samplesByPeerName.forEach((name, samples) -> {
            if (samples.size() > SAMPLE_COUNT / 2) {
                roundTrips.put(name, samples.stream().sorted().toList().get((samples.size() - 1) / 2));
            }
        });
        return roundTrips;
    }

    private void pingPeers() {
        List<Member> peers = selectPeers();
        samplesByPeerName.keySet().retainAll(peers.stream().map(Member::name).toList());
        for (Member peer : peers) {
            Deque<Duration> samples = samplesByPeerName.computeIfAbsent(peer.name(), _ -> new ArrayDeque<>());
            long startNanos = environment.clock().getTimeNanos();
            rpc.call(
                    PING,
                    peer.address(),
                    Empty.INSTANCE,
                    TIMEOUT,
                    (_, _) -> addSample(
                            samples, Duration.ofNanos(environment.clock().getTimeNanos() - startNanos)),
                    () -> addSample(samples, TIMEOUT));
        }
    }

    /** Selects the UP members that follow this node in id order, so that every member is some node's peer. */
    private List<Member> selectPeers() {
        List<Member> successors = view.getMembers().stream()
                .filter(member -> view.isUp(member.id()) && !member.id().equals(localProcess.getNodeId()))
                .sorted(Comparator.comparing(member -> member.id().compareTo(localProcess.getNodeId()) < 0))
                .toList();
        int[] rackCounts = new int[Member.RACK_COUNT];
        List<Member> peers = new ArrayList<>();
        for (Member member : successors) {
            if (rackCounts[member.rack()]++ < PEERS_PER_RACK) {
                peers.add(member);
            }
        }
        return peers;
    }

    private static void addSample(Deque<Duration> samples, Duration roundTrip) {
        samples.addLast(roundTrip);
        if (samples.size() > SAMPLE_COUNT) {
            samples.removeFirst();
        }
    }

    private Optional<Problem> findUnreachableNode(String localName) {
        List<String> silentNames = samplesByPeerName.entrySet().stream()
                .filter(peer -> peer.getValue().stream().filter(TIMEOUT::equals).count() == SAMPLE_COUNT)
                .map(Map.Entry::getKey)
                .toList();
        boolean localFault = silentNames.size() > 1 && silentNames.size() == samplesByPeerName.size();
        return silentNames.stream()
                .findFirst()
                .map(firstName -> new Problem(
                        ProblemKind.NODE_UNREACHABLE,
                        localFault ? localName : firstName,
                        "%s gets no answer over TCP from %s, although heartbeats arrive"
                                .formatted(localName, OperatorText.formatNames(silentNames)),
                        "check the firewall rules of the peer port, and the peer certificates"));
    }
}
