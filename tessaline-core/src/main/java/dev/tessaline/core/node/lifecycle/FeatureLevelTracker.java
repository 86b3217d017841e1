package dev.tessaline.core.node.lifecycle;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.LoopContext;
import dev.tessaline.core.node.context.NodeServices;
import dev.tessaline.core.ownership.persistence.StartMode;
import dev.tessaline.core.proxy.ProxyService;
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
 * Raises this node's feature level once one poll finds every member to support a higher one, or a message shows that a
 * member has activated one. Confined to the control loop.
 *
 * <p>A silent member may run an earlier release, so it blocks the raise until it answers or departs. A
 * departed one blocks it while it answers, because it still serves clients and must learn that its peers know of the departure.
 * Meanwhile this node asks only one such member and one random peer, so the traffic does not grow with the cluster.
 *
 * <p>A member answers for the proxies that follow it too, so the raise disconnects no running proxy.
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
    private final ProxyService proxies;
    private final LoopContext controlLoop;
    private final List<LoopContext> dataLoops;
    private final Level5StartTracker level5Start;

    /** The highest level that the cluster is known to have. */
    private int requiredNumber;

    private boolean started;
    private boolean level5Started;
    private boolean persisting;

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
    static FeatureLevel addStartLevel(MetadataBatch batch, LocalProcess process, StartMode mode) {
        FeatureLevel level =
                process.isActive(FeatureLevel.OLDEST_SERVED) ? process.getFeatureLevel() : FeatureLevel.OLDEST_SERVED;
        addLevel(batch, level);
        if (mode == StartMode.FOUNDER && level.isAtLeast(FeatureLevel.LEVEL_5)) {
            Level5StartTracker.addGenesis(batch);
        }
        return level;
    }

    /** Adds {@code level} to the state that {@link #loadLevel} reads. */
    private static void addLevel(MetadataBatch batch, FeatureLevel level) {
        batch.put(KEY, level);
        batch.setFeatureLevel(level);
    }

    /** Must be constructed before any message can arrive. */
    public FeatureLevelTracker(
            ControlContext context, NodeServices services, LoopContext controlLoop, List<LoopContext> dataLoops) {
        this.context = context;
        this.localProcess = context.localProcess();
        this.view = services.getMembership();
        this.proxies = services.getProxies();
        this.controlLoop = controlLoop;
        this.dataLoops = dataLoops;
        this.level5Start = new Level5StartTracker(context, view, services.getClusterTime());
        dataLoops.forEach(this::deferHigherLevels);
    }

    /** Starts once the process is a member. */
    void start() {
        context.rpc()
                .register(
                        GET_LEVELS,
                        (_, _, reply) ->
                                reply.accept(new Levels(getActiveNumber(), proxies.getSupportedLevelNumber())));
        // Until now, the control loop needed the replies of members at any level, and stored nothing of them.
        deferHigherLevels(controlLoop);
        started = true;
        applyActiveLevel();
        pollAllPeers();
    }

    private void deferHigherLevels(LoopContext loop) {
        loop.dispatcher().deferHigherLevels(level -> context.getLoop().execute(() -> raiseLevel(level.getNumber())));
    }

    private void applyActiveLevel() {
        if (localProcess.isActive(FeatureLevel.LEVEL_5) && !level5Started) {
            level5Started = true;
            level5Start.start();
        }
        controlLoop.dispatcher().dispatchDeferredMessages();
        dataLoops.forEach(loop -> loop.environment().loop().execute(loop.dispatcher()::dispatchDeferredMessages));
        raiseLevel(requiredNumber);
    }

    private void pollAllPeers() {
        pollPeers(getOtherMembers(), replies -> {
            // The members are read again, because one may have joined during the poll.
            List<Member> blockers = getOtherMembers().stream()
                    .filter(peer -> isBlocking(replies, peer.id()))
                    .toList();
            if (proxies.getSupportedLevelNumber() <= getActiveNumber()) {
                scheduleBlockerPoll(localProcess.getNodeId());
            } else if (blockers.isEmpty()) {
                int commonNumber = replies.values().stream()
                        .mapToInt(Levels::supportedNumber)
                        .reduce(proxies.getSupportedLevelNumber(), Math::min);
                raiseLevel(commonNumber);
                if (commonNumber < getSupportedNumber()) {
                    scheduleBlockerPoll(localProcess.getNodeId());
                }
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

    /** Ends the polls once the supported level is active, as it is after the reply of any peer that has raised it. */
    private void pollPeers(List<Member> peers, Consumer<Map<NodeId, Levels>> onReplies) {
        if (getActiveNumber() < getSupportedNumber()) {
            context.createPoll(GET_LEVELS, POLL_TIMEOUT).collectReplies(peers, Empty.INSTANCE, onReplies);
        }
    }

    private void raiseLevel(int number) {
        requiredNumber = Math.max(requiredNumber, number);
        if (!started || persisting || requiredNumber <= getActiveNumber()) {
            return;
        }
        persisting = true;
        FeatureLevel level = FeatureLevel.fromNumber(requiredNumber);
        MetadataBatch batch = new MetadataBatch();
        addLevel(batch, level);
        context.persist(batch, () -> {
            localProcess.setFeatureLevel(level);
            context.getLog()
                    .info("every member supports feature level %d, which is now active".formatted(level.getNumber()));
            persisting = false;
            applyActiveLevel();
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
