package dev.tessaline.core.node;

import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.node.NodeListener.StopReason;
import dev.tessaline.core.node.identity.ClusterName;
import dev.tessaline.core.node.identity.ClusterRoster;
import dev.tessaline.core.node.identity.IdentityRecord;
import dev.tessaline.core.node.identity.PeerProgressTable;
import dev.tessaline.core.node.identity.Progress;
import dev.tessaline.core.ownership.OwnershipService;
import dev.tessaline.core.ownership.persistence.StartMode;
import dev.tessaline.core.ring.ClusterIdentity;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.DiskInspection;
import dev.tessaline.core.store.MetadataBatch;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a process from its start to serving as a member, and tells it when to stop. Confined to the control loop.
 *
 * <p>A founder accepts the genesis record, and a blank process with an unused name joins. Any other process continues
 * an existing member. If a {@link PredecessorCheck} shows that the member's earlier processes got further than the
 * data directory, the directory is stale.
 *
 * <p>Invariant: a generation is durable before any message contains it, and the verdict on the directory is durable
 * with it. Otherwise a second restart would find the new generation ahead of every peer, and trust a stale directory.
 */
final class NodeLifecycle implements ClusterJoin.Lifecycle {
    private static final Duration PROGRESS_PERSIST_INTERVAL = Duration.ofSeconds(10);

    private final ControlContext context;
    private final NodeServices services;
    private final MembershipService membership;
    private final PeerProgressTable peerProgress;
    private final DiskInspection disk;
    private final NodeListener listener;
    private final ClusterJoin join;
    private final PredecessorCheck predecessorCheck;
    private final long initialDurablePosition;
    private @Nullable IdentityRecord identity;
    private boolean stopped;
    private volatile boolean started;

    NodeLifecycle(
            ControlContext context,
            NodeServices services,
            PeerProgressTable peerProgress,
            DiskInspection disk,
            NodeListener listener) {
        this.context = context;
        this.services = services;
        this.membership = services.getMembership();
        this.peerProgress = peerProgress;
        this.disk = disk;
        this.listener = listener;
        this.initialDurablePosition = context.localProcess().createStamp().durablePosition();
        this.identity = IdentityRecord.load(context.metadata());
        this.join = new ClusterJoin(context, listener, this);
        this.predecessorCheck = new PredecessorCheck(context, peerProgress, membership);
    }

    void start() {
        join.getNameCheck().checkName(membership.getMembers(), this::startFromDirectory, this::rejectSettings);
    }

    private void startFromDirectory() {
        NodeSettings settings = context.settings();
        if (identity == null) {
            join.start();
        } else if (identity.member().name().equals(settings.name())) {
            Member known = PredecessorCheck.selectLatest(
                    identity.member(), membership.getMember(identity.member().id()));
            Progress local = new Progress(identity.member().generation(), initialDurablePosition);
            continueMember(new ClusterRoster(identity.cluster(), membership.getMembers(), false), known, local);
        } else {
            stop(
                    StopReason.REJECTED,
                    "the data directory belongs to node %s, but --name is %s"
                            .formatted(identity.member().name(), settings.name()));
        }
    }

    ClusterName getClusterName() {
        return join.getNameCheck().getName();
    }

    Discovery getDiscovery() {
        return join.getDiscovery();
    }

    /** Returns whether the process has started as a member. Any thread may call this method. */
    boolean isStarted() {
        return started;
    }

    /** Returns the cluster of a started process. */
    ClusterIdentity getCluster() {
        return Objects.requireNonNull(identity).cluster();
    }

    @Override
    public @Nullable ClusterRoster getRoster() {
        return started ? new ClusterRoster(getCluster(), membership.getMembers(), false) : null;
    }

    @Override
    public void startFounder(ClusterRoster genesis, Member founder) {
        persistAndStart(genesis, founder, StartMode.FOUNDER);
    }

    @Override
    public void startBlankMember(ClusterRoster roster, Member member) {
        continueMember(roster, member, Progress.NONE);
    }

    @Override
    public void rejectSettings(String message) {
        stop(StopReason.REJECTED, message);
    }

    private void continueMember(ClusterRoster roster, Member known, Progress local) {
        if (!checkRack(roster, known)) {
            return;
        }
        context.localProcess().setIdentity(roster.cluster().clusterId(), known.id(), 0);
        checkPredecessors(roster.members(), known, findings -> {
            // Peers may hold a record of this id in another rack, which release 0.3.0 allowed.
            if (checkRack(roster, findings.member())) {
                persistAndStart(
                        roster,
                        createLocalState(
                                findings.member(),
                                findings.progress().max(local).generation() + 1),
                        chooseStartMode(local, findings.progress()));
            }
        });
    }

    /** Stops the process and returns false unless {@code member} is in the configured rack. */
    private boolean checkRack(ClusterRoster roster, Member member) {
        String rackName = roster.cluster().rackNames().get(member.rack());
        boolean matches = rackName.equals(context.settings().rackName());
        if (!matches) {
            rejectSettings("node %s is a member of rack %s, but --rack is %s"
                    .formatted(member.name(), rackName, context.settings().rackName()));
        }
        return matches;
    }

    /**
     * Runs {@code action} unless the member has departed or is running elsewhere. A member that left without any peer
     * learning of it starts once more, to gossip that.
     */
    private void checkPredecessors(List<Member> members, Member known, Consumer<PredecessorCheck.Findings> action) {
        predecessorCheck.run(
                members,
                known,
                findings -> {
                    if (findings.departureKnown() || findings.member().state() == NodeState.REMOVED) {
                        stopAsDeparted(findings.member());
                    } else {
                        action.accept(findings);
                    }
                },
                address -> stop(
                        StopReason.REJECTED,
                        "name %s belongs to a live member at %s; choose another --name, or stop that node first"
                                .formatted(known.name(), address)));
    }

    private Member createLocalState(Member member, long generation) {
        return member.withProcess(
                context.settings().address(), generation, context.localProcess().getProcessId());
    }

    private StartMode chooseStartMode(Progress local, Progress seen) {
        if (identity == null || identity.startMode() == StartMode.STALE || disk.condition() == DiskCondition.CORRUPT) {
            return StartMode.STALE;
        }
        if (seen.isAheadOf(local)) {
            context.getLog()
                    .warn(
                            "data directory is stale: it is at generation %d position %d, and peers saw generation %d position %d"
                                    .formatted(
                                            local.generation(),
                                            local.durablePosition(),
                                            seen.generation(),
                                            seen.durablePosition()));
            return StartMode.STALE;
        }
        return identity.startMode() == StartMode.COPIED || disk.condition() == DiskCondition.COPIED
                ? StartMode.COPIED
                : StartMode.INTACT;
    }

    private void persistAndStart(ClusterRoster roster, Member local, StartMode mode) {
        IdentityRecord record = new IdentityRecord(roster.cluster(), local, mode);
        MetadataBatch batch = record.createBatch();
        if (identity == null) {
            FeatureLevelTracker.addLevel(batch, context.localProcess().getFeatureLevel());
            join.addRecords(batch, roster);
            MembershipService.addMembers(batch, roster.members());
            MembershipService.addMembers(batch, List.of(local));
        }
        if (mode == StartMode.FOUNDER) {
            OwnershipService.addGenesis(
                    batch, context.settings().protocol().membership().createTokenMap(roster.members()), local.id());
        }
        context.persist(batch, () -> {
            applyIdentity(record);
            context.getLog()
                    .info("starting as %s in rack %s: state %s, generation %d, start mode %s"
                            .formatted(
                                    local.name(),
                                    context.settings().rackName(),
                                    local.state(),
                                    local.generation(),
                                    mode));
            services.start(
                    local,
                    mode,
                    () -> persistIntactIdentity(local, () -> {
                        disk.acknowledge().run();
                        membership.setSupersededListener(this::raiseGeneration);
                    }));
            membership.addListener(this::stopIfDeparted);
            new FeatureLevelTracker(context, membership).start();
            new NameConflictResolver(context, membership).start();
            context.getLoop()
                    .scheduleRepeatedly(PROGRESS_PERSIST_INTERVAL, () -> peerProgress.persistChanges(membership));
            started = true;
            listener.onStart();
            stopIfDeparted();
        });
    }

    /** Outranks a process of this node that gossip knows, but that no peer reachable at the start did. */
    private void raiseGeneration(long otherGeneration) {
        membership.setSupersededListener(_ -> {});
        Member local = Objects.requireNonNull(identity).member();
        checkPredecessors(membership.getMembers(), local, findings -> {
            long generation = Math.max(otherGeneration, findings.progress().generation()) + 1;
            persistIntactIdentity(createLocalState(local, generation), () -> {
                context.getLog()
                        .warn("another process of this node used generation %d; continuing as generation %d"
                                .formatted(otherGeneration, generation));
                membership.raiseGeneration(generation);
                membership.setSupersededListener(this::raiseGeneration);
            });
        });
    }

    private void persistIntactIdentity(Member local, Runnable onDurable) {
        IdentityRecord record = new IdentityRecord(getCluster(), local, StartMode.INTACT);
        context.persist(record.createBatch(), () -> {
            applyIdentity(record);
            onDurable.run();
        });
    }

    private void applyIdentity(IdentityRecord record) {
        identity = record;
        context.localProcess()
                .setIdentity(
                        record.cluster().clusterId(),
                        record.member().id(),
                        record.member().generation());
    }

    private void stopIfDeparted() {
        Member local = membership.getMember(context.localProcess().getNodeId());
        if (local != null && local.state() == NodeState.LEFT) {
            membership.confirmLocalState(() -> stopAsDeparted(local));
        } else if (local != null && local.state() == NodeState.REMOVED) {
            stopAsDeparted(local);
        }
    }

    private void stopAsDeparted(Member member) {
        boolean left = member.state() == NodeState.LEFT;
        Member winner = NameConflictResolver.findWinner(membership.getMembers(), member);
        if (left && winner != null) {
            rejectSettings(
                    NameConflictResolver.describeConflict(winner)
                            + ", and this node has left the cluster; to join again, start it with another --name and an empty data directory");
            return;
        }
        stop(
                left ? StopReason.LEFT : StopReason.REMOVED,
                "node %s %s the cluster; to join again, start it with an empty data directory"
                        .formatted(member.name(), left ? "has left" : "was removed from"));
    }

    private void stop(StopReason reason, String message) {
        if (!stopped) {
            stopped = true;
            listener.onStop(reason, message);
        }
    }
}
