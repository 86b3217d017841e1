package dev.tessaline.core.health;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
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
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Probes one peer per rack and the watched members, and writes the results to the {@link PeerTable}. The rounds use TCP,
 * as requests do and heartbeats do not, so they find a member that is UP and yet unreachable, and one that is DOWN only
 * because UDP is blocked. Confined to the control loop.
 */
public final class PeerStatusExchange {
    public static final RpcMethod<Empty, Reply> GET_STATUS =
            new RpcMethod<>(40, Lane.CONTROL, Empty::decode, Reply::decode);

    private static final Duration INTERVAL = Duration.ofSeconds(2);
    private static final Duration SINGLE_PROBE_TIMEOUT = Duration.ofSeconds(1);
    private static final int MAX_DOWN_PEERS_PER_RACK = 3;

    /** A verdict outlasts a restart or a partition by a few seconds. */
    private static final int MIN_DOWN_REPLY_COUNT = 3;

    private final Environment environment;
    private final Rpc rpc;
    private final LocalProcess localProcess;
    private final ClusterView view;
    private final PeerTable table;
    private List<PeerRecord> monitoredPeers = List.of();
    private boolean viewChanged = true;
    private boolean monitoring;
    private List<Member> downMembers = List.of();

    /** Whether the process votes on some range. */
    public record Reply(boolean voting) implements Encodable {
        static Reply decode(WireReader reader) {
            return new Reply(reader.readBoolean());
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeBoolean(voting);
        }
    }

    public PeerStatusExchange(
            Environment environment,
            Rpc rpc,
            LocalProcess localProcess,
            ClusterView view,
            PeerTable table,
            BooleanSupplier isVoting) {
        this.environment = environment;
        this.rpc = rpc;
        this.localProcess = localProcess;
        this.view = view;
        this.table = table;
        rpc.register(GET_STATUS, (_, _, reply) -> reply.accept(new Reply(isVoting.getAsBoolean())));
        view.addListener(() -> viewChanged = true);
    }

    /** Starts the rounds, which at first probe only the watched members. */
    public void start() {
        environment.loop().scheduleRepeatedly(INTERVAL, this::runRound);
    }

    /** Adds one peer per rack to the rounds, and reports their results to {@code health}. */
    public void startMonitoring(LocalHealth health) {
        // One slow peer lengthens one round trip. Only a fault at this node lengthens the shortest.
        health.addOptionalMeasure(
                Measure.ROUND_TRIP_MICROS,
                () -> getRoundTrips().values().stream()
                        .filter(roundTrip -> !roundTrip.equals(PeerRecord.TIMEOUT))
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
        monitoring = true;
        viewChanged = true;
    }

    /** Asks {@code peer} once, without the cost of a connection. */
    public void requestStatus(Member peer) {
        PeerRecord status = table.getRecord(peer);
        rpc.call(
                GET_STATUS.withLane(Lane.DATAGRAM),
                peer.address(),
                Empty.INSTANCE,
                PeerRecord.TIMEOUT,
                (stamp, reply) -> recordVoting(status, stamp, reply));
    }

    /** Probes {@code peer} over TCP now, and runs {@code onDone} once the table has the result. */
    public void probePeer(Member peer, Runnable onDone) {
        callPeer(table.getRecord(peer), SINGLE_PROBE_TIMEOUT, _ -> onDone.run(), onDone);
    }

    public Optional<String> describeBlockedUdp() {
        List<String> names =
                findNames(status -> table.isAnswering(status) && status.downReplyCount >= MIN_DOWN_REPLY_COUNT);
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
            List<PeerRecord> previousPeers = monitoredPeers;
            monitoredPeers = monitoring ? selectPeers() : List.of();
            monitoredPeers.stream()
                    .filter(status -> !previousPeers.contains(status))
                    .forEach(PeerRecord::clearRoundTrips);
            downMembers = view.getMembers().stream()
                    .filter(member -> !member.state().isDeparted() && !view.isUp(member.id()))
                    .toList();
        }
        monitoredPeers.forEach(this::measureRoundTrip);
        downMembers.stream()
                .filter(table::isWatched)
                .map(table::getRecord)
                .filter(status -> !monitoredPeers.contains(status))
                .forEach(this::measureRoundTrip);
    }

    private void measureRoundTrip(PeerRecord status) {
        long startNanos = environment.clock().getTimeNanos();
        boolean up = view.isUp(status.member.id());
        if (!up) {
            status.clearRoundTrips();
        }
        Consumer<ProcessStamp> onReply = stamp -> {
            if (stamp.processId() == status.member.processId()) {
                status.addRoundTrip(Duration.ofNanos(environment.clock().getTimeNanos() - startNanos));
                status.downReplyCount = up ? 0 : status.downReplyCount + 1;
            }
        };
        callPeer(status, PeerRecord.TIMEOUT, onReply, up ? () -> status.addRoundTrip(PeerRecord.TIMEOUT) : () -> {});
    }

    /** Any process of the member shows that it runs. Another node at its address is no better than a timeout. */
    private void callPeer(PeerRecord status, Duration timeout, Consumer<ProcessStamp> onReply, Runnable onTimeout) {
        long requestNanos = environment.clock().getTimeNanos();
        rpc.call(
                GET_STATUS,
                status.member.address(),
                Empty.INSTANCE,
                timeout,
                (stamp, reply) -> {
                    if (stamp.nodeId().equals(status.member.id())) {
                        table.recordReply(status);
                    } else {
                        table.recordTimeout(status, requestNanos);
                    }
                    recordVoting(status, stamp, reply);
                    onReply.accept(stamp);
                },
                () -> {
                    table.recordTimeout(status, requestNanos);
                    onTimeout.run();
                });
    }

    /** A process that votes does so until it ends, leaves or becomes a spare, and replies can be reordered. */
    private void recordVoting(PeerRecord status, ProcessStamp stamp, Reply reply) {
        status.voting |= reply.voting && stamp.processId() == status.member.processId() && !table.isSpare(status);
    }

    /** Selects each rack's members that follow this node in id order, up to the first that is UP. So every member is some node's peer. */
    private List<PeerRecord> selectPeers() {
        List<Member> members = view.getMembers();
        int localIndex = Collections.binarySearch(
                members,
                Objects.requireNonNull(view.getMember(localProcess.getNodeId())),
                Comparator.comparing(Member::id));
        int[] downCounts = new int[Member.RACK_COUNT];
        BitSet completeRacks = new BitSet();
        List<PeerRecord> peers = new ArrayList<>();
        for (int distance = 1;
                distance < members.size() && completeRacks.cardinality() < Member.RACK_COUNT;
                distance++) {
            Member member = members.get((localIndex + distance) % members.size());
            boolean up = view.isUp(member.id());
            if (!member.state().isDeparted()
                    && !completeRacks.get(member.rack())
                    && (up || (member.isActive() && downCounts[member.rack()]++ < MAX_DOWN_PEERS_PER_RACK))) {
                completeRacks.set(member.rack(), up);
                peers.add(table.getRecord(member));
            }
        }
        return peers;
    }

    private List<String> findNames(Predicate<PeerRecord> condition) {
        return monitoredPeers.stream()
                .filter(condition)
                .map(status -> status.member.name())
                .sorted()
                .toList();
    }

    private Optional<Problem> findBlockedTcp(String localName) {
        List<String> silentNames = findNames(status -> status.isSilent() && view.isUp(status.member.id()));
        boolean localFault = silentNames.size() > 1 && monitoredPeers.stream().noneMatch(table::isAnswering);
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
