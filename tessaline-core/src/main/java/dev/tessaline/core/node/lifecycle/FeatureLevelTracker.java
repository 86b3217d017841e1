package dev.tessaline.core.node.lifecycle;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.wire.Empty;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Raises this node's feature level to the highest one that one poll finds every member to support, or any member to have
 * activated. Confined to the control loop.
 *
 * <p>A silent member may run an earlier release, so it blocks the raise until it answers or departs. A
 * departed one blocks it while it answers, because it still serves clients and must learn that its peers know of the departure.
 * Meanwhile this node asks only one such member and one random peer, so the traffic does not grow with the cluster.
 *
 * <p>An older process that starts during or after the deciding poll cannot exchange messages with the nodes that have
 * raised their level. To the protocols that is a partition.
 */
public final class FeatureLevelTracker {
    private static final String KEY = "node/feature-level";
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final RpcMethod<Empty, Levels> GET_LEVELS =
            new RpcMethod<>(8, Lane.DATAGRAM, Empty::decode, Levels::decode);

    private final ControlContext context;
    private final LocalProcess localProcess;
    private final ClusterView view;

    /** The fields are numbers, because a later release names levels that this one does not know. */
    private record Levels(int activeNumber, int supportedNumber) implements Encodable {
        static Levels decode(WireReader reader) {
            return new Levels(reader.readByte(), reader.readByte());
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeByte(activeNumber);
            writer.writeByte(supportedNumber);
        }
    }

    /** Activates the stored level, so it must precede every component that reads the level. */
    public static void loadLevel(ControlContext context) {
        byte[] bytes = context.metadata().load(KEY).get(KEY);
        context.localProcess()
                .setFeatureLevel(
                        bytes == null ? FeatureLevel.LEVEL_1 : new WireReader(bytes).read(FeatureLevel::decode));
    }

    /** Adds and returns the level at which {@code process} starts as a member. */
    static FeatureLevel addStartLevel(MetadataBatch batch, LocalProcess process) {
        FeatureLevel level =
                process.isActive(FeatureLevel.OLDEST_SERVED) ? process.getFeatureLevel() : FeatureLevel.OLDEST_SERVED;
        addLevel(batch, level);
        return level;
    }

    /** Adds {@code level} to the state that {@link #loadLevel} reads. */
    private static void addLevel(MetadataBatch batch, FeatureLevel level) {
        batch.put(KEY, level);
        batch.setFeatureLevel(level);
    }

    FeatureLevelTracker(ControlContext context, ClusterView view) {
        this.context = context;
        this.localProcess = context.localProcess();
        this.view = view;
    }

    /** Starts once the process is a member. */
    void start() {
        context.rpc()
                .register(
                        GET_LEVELS, (_, _, reply) -> reply.accept(new Levels(getActiveNumber(), getSupportedNumber())));
        pollUnlessAtSupportedLevel();
    }

    private void pollUnlessAtSupportedLevel() {
        if (!localProcess.isActive(localProcess.getSupportedLevel())) {
            pollAllPeers();
        }
    }

    private void pollAllPeers() {
        pollPeers(getOtherMembers(), replies -> {
            // The members are read again, because one may have joined during the poll.
            List<Member> blockers = getOtherMembers().stream()
                    .filter(peer -> isBlocking(replies, peer.id()))
                    .toList();
            if (blockers.isEmpty()) {
                raiseLevel(replies.values().stream()
                        .mapToInt(Levels::supportedNumber)
                        .filter(number -> number > getActiveNumber())
                        .min()
                        .orElse(getSupportedNumber()));
            } else {
                scheduleBlockerPoll(drawMember(blockers).id());
            }
        });
    }

    private void scheduleBlockerPoll(NodeId blockerId) {
        context.getLoop().schedule(POLL_INTERVAL, () -> pollBlocker(blockerId));
    }

    private void pollBlocker(NodeId blockerId) {
        Member blocker = view.getMember(blockerId);
        if (blocker == null || getPeers().isEmpty()) {
            pollAllPeers();
            return;
        }
        pollPeers(Stream.of(blocker, drawMember(getPeers())).distinct().toList(), replies -> {
            if (isBlocking(replies, blockerId)) {
                scheduleBlockerPoll(blockerId);
            } else {
                pollAllPeers();
            }
        });
    }

    /** Raises the level if one of {@code peers} has; otherwise passes their replies to {@code onReplies}. */
    private void pollPeers(List<Member> peers, Consumer<Map<NodeId, Levels>> onReplies) {
        context.createPoll(GET_LEVELS, POLL_TIMEOUT).collectReplies(peers, Empty.INSTANCE, replies -> {
            int highestNumber = replies.values().stream()
                    .mapToInt(Levels::activeNumber)
                    .max()
                    .orElse(0);
            if (highestNumber > getActiveNumber()) {
                raiseLevel(highestNumber);
            } else {
                onReplies.accept(replies);
            }
        });
    }

    private void raiseLevel(int number) {
        FeatureLevel level = FeatureLevel.fromNumber(Math.min(number, getSupportedNumber()));
        MetadataBatch batch = new MetadataBatch();
        addLevel(batch, level);
        context.persist(batch, () -> {
            localProcess.setFeatureLevel(level);
            context.getLog()
                    .info("every member supports feature level %d, which is now active".formatted(level.getNumber()));
            pollUnlessAtSupportedLevel();
        });
    }

    private boolean isBlocking(Map<NodeId, Levels> replies, NodeId id) {
        Levels levels = replies.get(id);
        if (levels != null) {
            return levels.supportedNumber <= getActiveNumber();
        }
        Member member = view.getMember(id);
        return member != null && !member.state().isDeparted();
    }

    private int getActiveNumber() {
        return localProcess.getFeatureLevel().getNumber();
    }

    private int getSupportedNumber() {
        return localProcess.getSupportedLevel().getNumber();
    }

    private List<Member> getPeers() {
        return getOtherMembers().stream()
                .filter(member -> !member.state().isDeparted())
                .toList();
    }

    private List<Member> getOtherMembers() {
        return view.getMembers().stream()
                .filter(member -> !member.id().equals(localProcess.getNodeId()))
                .toList();
    }

    private Member drawMember(List<Member> members) {
        return members.get(context.environment().random().nextInt(members.size()));
    }
}
