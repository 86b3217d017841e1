package dev.tessaline.core.node.lifecycle;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.core.wire.Empty;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds and stores {@link LocalProcess#getLevel5StartMicros}. Confined to the control loop.
 *
 * <p>Only a member that is durably at level 5 answers this class's request. A node adopts the time of any peer that has
 * one. Otherwise it takes the present, once every member has answered. A departed member may still serve clients, so it
 * is asked too, but only once.
 */
final class Level5StartTracker {
    private static final String KEY = "node/level-5-start";
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final int MAX_POLLED_MEMBER_COUNT = 50;
    private static final RpcMethod<Empty, StartTime> GET_START_TIME =
            new RpcMethod<>(15, Lane.DATAGRAM, Empty::decode, StartTime::decode);

    private final ControlContext context;
    private final ClusterView view;
    private final ClusterClock clock;
    private final Set<NodeId> confirmedIds = new HashSet<>();

    private record StartTime(OptionalLong micros) implements Encodable {
        static StartTime decode(WireReader reader) {
            return new StartTime(reader.readBoolean() ? OptionalLong.of(reader.readLong()) : OptionalLong.empty());
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeBoolean(micros.isPresent());
            micros.ifPresent(writer::writeLong);
        }
    }

    Level5StartTracker(ControlContext context, ClusterView view, ClusterClock clock) {
        this.context = context;
        this.view = view;
        this.clock = clock;
    }

    /** Adds the time of a cluster that was never below level 5. */
    static void addGenesis(MetadataBatch batch) {
        batch.put(KEY, new StartTime(OptionalLong.of(0)));
    }

    /** Starts once the process is a member at level 5. */
    void start() {
        LocalProcess process = context.localProcess();
        context.rpc()
                .register(GET_START_TIME, (_, _, reply) -> reply.accept(new StartTime(process.getLevel5StartMicros())));
        byte[] bytes = context.metadata().load(KEY).get(KEY);
        if (bytes == null) {
            confirmedIds.add(process.getNodeId());
            pollMembers();
        } else {
            new WireReader(bytes).read(StartTime::decode).micros.ifPresent(process::setLevel5StartMicros);
        }
    }

    /** Also asks one confirmed peer, which may have learned the time while a member is silent. */
    private void pollMembers() {
        List<Member> peers = new ArrayList<>(view.getMembers());
        peers.removeIf(member -> member.id().equals(context.localProcess().getNodeId()));
        Collections.shuffle(peers, context.environment().random());
        List<Member> polledPeers = Stream.concat(
                        peers.stream().filter(peer -> !isConfirmed(peer)).limit(MAX_POLLED_MEMBER_COUNT),
                        peers.stream()
                                .filter(peer ->
                                        isConfirmed(peer) && !peer.state().isDeparted())
                                .limit(1))
                .toList();
        context.createPoll(GET_START_TIME, POLL_TIMEOUT)
                .collectReplies(polledPeers, Empty.INSTANCE, replies -> applyReplies(polledPeers, replies));
    }

    private void applyReplies(List<Member> polledPeers, Map<NodeId, StartTime> replies) {
        polledPeers.stream()
                .filter(peer -> replies.containsKey(peer.id()) || peer.state().isDeparted())
                .forEach(peer -> confirmedIds.add(peer.id()));
        OptionalLong knownMicros = replies.values().stream()
                .flatMapToLong(reply -> reply.micros.stream())
                .min();
        TimeBounds now = clock.getTime();
        if (knownMicros.isPresent()) {
            persistTime(knownMicros.getAsLong());
        } else if (now.isKnown() && view.getMembers().stream().allMatch(this::isConfirmed)) {
            persistTime(now.latestMicros() + ClusterClock.MAX_WRITER_SKEW_MICROS);
        } else {
            context.getLoop().schedule(POLL_INTERVAL, this::pollMembers);
        }
    }

    private boolean isConfirmed(Member member) {
        return confirmedIds.contains(member.id());
    }

    private void persistTime(long timeMicros) {
        MetadataBatch batch = new MetadataBatch();
        batch.put(KEY, new StartTime(OptionalLong.of(timeMicros)));
        context.persist(batch, () -> context.localProcess().setLevel5StartMicros(timeMicros));
    }
}
