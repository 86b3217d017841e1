package dev.tessaline.core.health;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.wire.Empty;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Asks one peer per rack whether it votes, and measures the round trip. The rounds use TCP, as requests do and heartbeats do not,
 * so they find a member that is UP and yet unreachable, and one that is DOWN only because UDP is blocked. Confined to the control loop.
 */
public final class PeerStatusExchange {
    static final RpcMethod<Empty, Reply> GET_STATUS = new RpcMethod<>(40, Lane.CONTROL, Empty::decode, Reply::decode);

    private static final Duration INTERVAL = Duration.ofSeconds(2);
    private static final int MAX_DOWN_PEERS_PER_RACK = 3;

    /** A verdict outlasts a restart or a partition by a few seconds. */
    private static final int MIN_DOWN_REPLY_COUNT = 3;

    private final Environment environment;
    private final Rpc rpc;
    private final LocalProcess localProcess;
    private final ClusterView view;
    private final Map<NodeId, PeerStatus> statuses = new TreeMap<>();
    private List<PeerStatus> monitoredPeers = List.of();
    private boolean viewChanged = true;
    private long roundNumber;

    record Reply(boolean voting) implements Encodable {
        static Reply decode(WireReader reader) {
            return new Reply(reader.readBoolean());
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeBoolean(voting);
        }
    }

    public PeerStatusExchange(
            Environment environment, Rpc rpc, LocalProcess localProcess, ClusterView view, BooleanSupplier isVoting) {
        this.environment = environment;
        this.rpc = rpc;
        this.localProcess = localProcess;
        this.view = view;
        rpc.register(GET_STATUS, (_, _, reply) -> reply.accept(new Reply(isVoting.getAsBoolean())));
        view.addListener(() -> {
            viewChanged = true;
            statuses.values().removeIf(status -> !isCurrent(status.member));
        });
    }

    public void start(LocalHealth health) {
        // One slow peer lengthens one round trip. Only a fault at this node lengthens the shortest.
        health.addOptionalMeasure(
                Measure.ROUND_TRIP_MICROS,
                () -> getRoundTrips().values().stream()
                        .filter(roundTrip -> !roundTrip.equals(PeerStatus.TIMEOUT))
                        .mapToLong(TimeUnit.MICROSECONDS::convert)
                        .min());
        health.addCheck(this::findBlockedTcp);
        health.addCheck(
                localName -> describeBlockedUdp()
                        .map(
                                cause -> new Problem(
                                        ProblemKind.UDP_BLOCKED,
                                        null,
                                        "at %s, %s".formatted(localName, cause),
                                        "allow UDP on the peer port between all nodes; until then no node can join, leave or finish a restart")));
        environment.loop().scheduleRepeatedly(INTERVAL, this::runRound);
    }

    /** Asks {@code peer} once, without the cost of a connection. */
    public void requestStatus(Member peer) {
        callPeer(getStatus(peer), Lane.DATAGRAM, () -> {}, () -> {});
    }

    /** Returns the peers that are known to vote on some range, and that are UP or answer over TCP. */
    public List<Member> listVoters() {
        return statuses.values().stream()
                .filter(status -> status.voting && (view.isUp(status.member.id()) || isAnswering(status)))
                .map(status -> status.member)
                .toList();
    }

    /** Returns whether a peer that is DOWN answers over TCP, so that the verdicts do not show which members run. */
    public boolean hasRefutedVerdict() {
        return monitoredPeers.stream()
                .anyMatch(status -> isAnswering(status) && status.downReplyCount > 0 && !view.isUp(status.member.id()));
    }

    public Optional<String> describeBlockedUdp() {
        List<String> names = findNames(status -> isAnswering(status) && status.downReplyCount >= MIN_DOWN_REPLY_COUNT);
        return names.isEmpty()
                ? Optional.empty()
                : Optional.of("TCP reaches %s, but the heartbeats over UDP are missing"
                        .formatted(OperatorText.formatNames(names)));
    }

    /** Returns the median round trip by peer name. */
    public Map<String, Duration> getRoundTrips() {
        Map<String, Duration> roundTrips = new TreeMap<>();
        monitoredPeers.forEach(status ->
                status.findMedianRoundTrip().ifPresent(median -> roundTrips.put(status.member.name(), median)));
        return roundTrips;
    }

    private void runRound() {
        if (viewChanged) {
            viewChanged = false;
            List<PeerStatus> previousPeers = monitoredPeers;
            monitoredPeers = selectPeers();
            monitoredPeers.stream()
                    .filter(status -> !previousPeers.contains(status))
                    .forEach(PeerStatus::clearRoundTrips);
        }
        roundNumber++;
        monitoredPeers.forEach(this::measureRoundTrip);
    }

    private void measureRoundTrip(PeerStatus status) {
        long startNanos = environment.clock().getTimeNanos();
        boolean up = view.isUp(status.member.id());
        if (!up) {
            status.clearRoundTrips();
        }
        Runnable onReply = () -> {
            status.addRoundTrip(Duration.ofNanos(environment.clock().getTimeNanos() - startNanos));
            status.lastAnsweredRound = roundNumber;
            status.downReplyCount = up ? 0 : status.downReplyCount + 1;
        };
        callPeer(status, Lane.CONTROL, onReply, up ? () -> status.addRoundTrip(PeerStatus.TIMEOUT) : () -> {});
    }

    private void callPeer(PeerStatus status, Lane lane, Runnable onReply, Runnable onTimeout) {
        rpc.call(
                GET_STATUS.withLane(lane),
                status.member.address(),
                Empty.INSTANCE,
                PeerStatus.TIMEOUT,
                (stamp, reply) -> {
                    if (stamp.processId() == status.member.processId()) {
                        // A process that votes does so until it ends or leaves, and replies can be reordered.
                        status.voting |= reply.voting;
                        onReply.run();
                    }
                },
                onTimeout);
    }

    /** Selects each rack's members that follow this node in id order, up to the first that is UP. So every member is some node's peer. */
    private List<PeerStatus> selectPeers() {
        List<Member> members = view.getMembers();
        int localIndex = Collections.binarySearch(
                members,
                Objects.requireNonNull(view.getMember(localProcess.getNodeId())),
                Comparator.comparing(Member::id));
        int[] downCounts = new int[Member.RACK_COUNT];
        BitSet completeRacks = new BitSet();
        List<PeerStatus> peers = new ArrayList<>();
        for (int distance = 1;
                distance < members.size() && completeRacks.cardinality() < Member.RACK_COUNT;
                distance++) {
            Member member = members.get((localIndex + distance) % members.size());
            boolean up = view.isUp(member.id());
            if (!member.state().isDeparted()
                    && !completeRacks.get(member.rack())
                    && (up || downCounts[member.rack()]++ < MAX_DOWN_PEERS_PER_RACK)) {
                completeRacks.set(member.rack(), up);
                peers.add(getStatus(member));
            }
        }
        return peers;
    }

    private PeerStatus getStatus(Member peer) {
        return statuses.computeIfAbsent(peer.id(), _ -> new PeerStatus(peer));
    }

    private boolean isCurrent(Member peer) {
        Member latest = view.getMember(peer.id());
        return latest != null
                && latest.processId() == peer.processId()
                && !latest.state().isDeparted();
    }

    private boolean isAnswering(PeerStatus status) {
        return status.lastAnsweredRound >= roundNumber - 1;
    }

    private List<String> findNames(Predicate<PeerStatus> condition) {
        return monitoredPeers.stream()
                .filter(condition)
                .map(status -> status.member.name())
                .sorted()
                .toList();
    }

    private Optional<Problem> findBlockedTcp(String localName) {
        List<String> silentNames = findNames(status -> status.isSilent() && view.isUp(status.member.id()));
        boolean localFault = silentNames.size() > 1 && monitoredPeers.stream().noneMatch(this::isAnswering);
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
