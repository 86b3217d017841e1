package dev.tessaline.core.node.lifecycle;

import dev.tessaline.core.health.Measure;
import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeListener;
import dev.tessaline.core.node.context.NodeListener.StopReason;
import dev.tessaline.core.node.context.NodeServices;
import dev.tessaline.core.node.context.NodeSettings;
import dev.tessaline.core.node.discovery.ClusterJoin;
import dev.tessaline.core.node.discovery.Discovery;
import dev.tessaline.core.node.discovery.OldClusterCheck;
import dev.tessaline.core.node.identity.ClusterName;
import dev.tessaline.core.node.identity.IdentityRecord;
import dev.tessaline.core.node.identity.MemberList;
import dev.tessaline.core.node.identity.PeerProgressTable;
import dev.tessaline.core.node.status.ClusterStatus;
import dev.tessaline.core.ownership.OwnershipService;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.persistence.StartMode;
import dev.tessaline.core.ring.ClusterIdentity;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.store.DiskInspection;
import dev.tessaline.core.store.MetadataBatch;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a process from its start to serving as a member, and tells it when to stop. Confined to the control loop.
 *
 * <p>A founder accepts the genesis record, and a blank process with an unused name joins. Any other process continues
 * an existing member. It runs a {@link PredecessorCheck}, and a {@link DiskAssessment} then gives the verdict on its
 * data directory.
 *
 * <p>Invariant: a generation is durable before any message contains it, and the verdict on the directory is durable
 * with it. Otherwise a second restart would find the new generation ahead of every peer, and trust a stale directory.
 */
public final class NodeLifecycle implements ClusterJoin.Lifecycle {
    private static final Duration PROGRESS_PERSIST_INTERVAL = Duration.ofSeconds(10);

    private final ControlContext context;
    private final NodeServices services;
    private final MembershipService membership;
    private final FeatureLevelTracker featureLevels;
    private final PeerProgressTable peerProgress;
    private final DiskAssessment assessment;
    private final NodeListener listener;
    private final ClusterJoin join;
    private final PredecessorCheck predecessorCheck;
    private final RollbackCheck rollbackCheck;
    private final NodeReplacement replacement;
    private @Nullable IdentityRecord identity;
    private ProcessRef provedPredecessor = ProcessRef.NONE;
    private boolean stopped;
    private volatile boolean started;

    /** @param statusSource passes the result of a new status poll to its argument */
    public NodeLifecycle(
            ControlContext context,
            NodeServices services,
            FeatureLevelTracker featureLevels,
            PeerProgressTable peerProgress,
            DiskInspection disk,
            NodeListener listener,
            Consumer<Consumer<ClusterStatus>> statusSource) {
        this.context = context;
        this.services = services;
        this.membership = services.getMembership();
        this.featureLevels = featureLevels;
        this.peerProgress = peerProgress;
        this.listener = listener;
        this.identity = IdentityRecord.load(context.metadata());
        this.assessment = new DiskAssessment(
                identity, context.localProcess().createStamp().durablePosition(), disk, context.getLog());
        this.join = new ClusterJoin(context, listener, this);
        this.predecessorCheck = new PredecessorCheck(context, peerProgress, membership);
        this.rollbackCheck = new RollbackCheck(context, services, peerProgress, assessment.getProgress());
        this.replacement = new NodeReplacement(context, services, statusSource);
        services.getHealth().addCheck(replacement::findBlockedReplacement);
    }

    public void start() {
        join.getNameCheck().checkName(membership.getMembers(), this::startFromDirectory, this::rejectSettings);
    }

    private void startFromDirectory() {
        NodeSettings settings = context.settings();
        if (identity == null) {
            join.start();
        } else if (identity.member().name().equals(settings.name())) {
            // The table's member wins a tie, because releases before 0.6.0 could store an earlier state with a raised
            // generation.
            Member known = predecessorCheck.selectLatest(
                    Objects.requireNonNullElse(
                            membership.getMember(identity.member().id()), identity.member()),
                    identity.member());
            MemberList memberList = new MemberList(identity.cluster(), membership.getMembers(), false);
            OldClusterCheck.checkMembers(
                    context, memberList.members(), () -> continueMember(memberList, known), this::rejectSettings);
        } else {
            stop(
                    StopReason.REJECTED,
                    "the data directory belongs to node %s, but --name is %s"
                            .formatted(identity.member().name(), settings.name()));
        }
    }

    public ClusterName getClusterName() {
        return join.getNameCheck().getName();
    }

    public Discovery getDiscovery() {
        return join.getDiscovery();
    }

    /** Returns whether the process has started as a member. Any thread may call this method. */
    public boolean isStarted() {
        return started;
    }

    /** Returns the process whose restart proof this one has started with, or {@link ProcessRef#NONE}. */
    public ProcessRef getProvedPredecessor() {
        return provedPredecessor;
    }

    /** Returns the cluster of a started process. */
    public ClusterIdentity getCluster() {
        return Objects.requireNonNull(identity).cluster();
    }

    @Override
    public @Nullable MemberList getMemberList() {
        return started ? new MemberList(getCluster(), membership.getMembers(), false) : null;
    }

    @Override
    public void startFounder(MemberList genesis, Member founder) {
        // A founder votes at once with whatever its store holds, and erases the ranges that it does not own.
        if (assessment.disk().salvagedRanges().isEmpty()) {
            persistAndStart(genesis, founder, StartMode.FOUNDER, false);
        } else {
            rejectSettings(
                    "the data directory holds records but no identity, so this node cannot found a cluster; move its records/ away and start it again");
        }
    }

    @Override
    public void startBlankMember(MemberList memberList, Member member) {
        continueMember(memberList, member);
    }

    @Override
    public void rejectSettings(String message) {
        stop(StopReason.REJECTED, message);
    }

    private void continueMember(MemberList memberList, Member known) {
        if (!checkRack(memberList, known)) {
            return;
        }
        if (services.getRecordOrigin().hasForeignRecords(memberList.cluster().clusterId())) {
            rejectSettings(
                    "records/ of the data directory belongs to another cluster; attach this node's own volume or an empty one, or correct --seeds");
            return;
        }
        context.localProcess().setIdentity(memberList.cluster().clusterId(), known.id(), 0);
        checkPredecessors(
                memberList.members(),
                known,
                findings -> startAfterPredecessors(memberList, findings),
                (address, findings) -> startOrGiveWay(memberList, findings, address));
    }

    /** A proved directory has the node's acknowledged writes, so it gives way only to a process that has them all too. */
    private void startOrGiveWay(MemberList memberList, PredecessorCheck.Findings findings, NodeAddress otherAddress) {
        Runnable reject = () ->
                rejectSettings("name %s belongs to a live member at %s; choose another --name, or stop that node first"
                        .formatted(findings.member().name(), otherAddress));
        if (assessment.isProved() && !findings.member().state().isDeparted()) {
            DuplicateResolver.checkOtherProcess(
                    context, otherAddress, reject, () -> startAfterPredecessors(memberList, findings));
        } else {
            reject.run();
        }
    }

    private void startAfterPredecessors(MemberList memberList, PredecessorCheck.Findings findings) {
        if (checkRack(memberList, findings.member())) {
            long generation = findings.progress().max(assessment.getProgress()).generation() + 1;
            if (identity != null && !findings.answered()) {
                // The directory may be an old one. Under the new generation, its state would replace a later one at the
                // peers.
                membership.withholdLocalMember(findings.member(), predecessorCheck::isLater);
            }
            persistAndStart(
                    memberList,
                    createLocalState(findings.member(), generation),
                    assessment.chooseStartMode(findings.progress()),
                    !findings.formerAddresses().isEmpty());
        }
    }

    /** Stops the process and returns false unless {@code member} is in the configured rack. */
    private boolean checkRack(MemberList memberList, Member member) {
        String rackName = memberList.cluster().rackNames().get(member.rack());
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
    private void checkPredecessors(
            List<Member> members,
            Member known,
            Consumer<PredecessorCheck.Findings> action,
            BiConsumer<NodeAddress, PredecessorCheck.Findings> onRunningElsewhere) {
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
                onRunningElsewhere);
    }

    private Member createLocalState(Member member, long generation) {
        return member.withProcess(
                context.settings().address(), generation, context.localProcess().getProcessId());
    }

    private void persistAndStart(MemberList memberList, Member local, StartMode mode, boolean relocated) {
        IdentityRecord record = new IdentityRecord(memberList.cluster(), local, mode);
        MetadataBatch batch = record.createBatch();
        FeatureLevel level = FeatureLevelTracker.addStartLevel(batch, context.localProcess(), mode);
        rollbackCheck.addStart(batch, mode, local.generation(), level);
        join.getNameCheck().addName(batch);
        boolean restarted = identity != null;
        if (identity != null
                && mode == StartMode.INTACT
                && assessment.disk().lostRanges().isEmpty()) {
            provedPredecessor = new ProcessRef(local.id(), identity.member().processId());
        }
        if (!restarted) {
            join.addRecords(batch, memberList);
            MembershipService.addMembers(batch, memberList.members());
            MembershipService.addMembers(batch, List.of(local));
        }
        if (mode == StartMode.FOUNDER) {
            OwnershipService.addGenesis(
                    batch, context.settings().protocol().membership().createTokenMap(memberList.members()), local.id());
        }
        context.persist(batch, () -> {
            context.localProcess().setFeatureLevel(level);
            applyIdentity(record);
            context.getLog()
                    .info("starting as %s in rack %s: state %s, generation %d, start mode %s"
                            .formatted(
                                    local.name(),
                                    context.settings().rackName(),
                                    local.state(),
                                    local.generation(),
                                    mode));
            services.getHealth().addMeasure(Measure.STARTED_STALE, () -> mode == StartMode.STALE ? 1 : 0);
            DuplicateResolver duplicates = new DuplicateResolver(context, services, local, this::rejectSettings);

            services.start(
                    local,
                    mode,
                    relocated,
                    rollbackCheck,
                    () -> persistIntactIdentity(local, () -> {
                        assessment.disk().acknowledge().run();
                        watchOtherProcesses(duplicates);
                    }));
            membership.addListener(this::stopIfDeparted);
            featureLevels.start();
            if (restarted) {
                join.resumeInvitations(membership);
            }
            new NameConflictResolver(context, membership).start();
            new TokenSetSelector(context, membership, replacement).start();
            context.getLoop()
                    .scheduleRepeatedly(PROGRESS_PERSIST_INTERVAL, () -> peerProgress.persistChanges(membership));
            started = true;
            listener.onStart();
            stopIfDeparted();
        });
    }

    /** When gossip prefers another process of this node, this one either stops or raises its generation. */
    private void watchOtherProcesses(DuplicateResolver duplicates) {
        membership.setSupersededListener(otherGeneration -> {
            membership.setSupersededListener(_ -> {});
            checkPredecessors(
                    membership.getMembers(),
                    Objects.requireNonNull(identity).member(),
                    findings -> raiseGeneration(
                            Math.max(otherGeneration, findings.progress().generation()), duplicates),
                    (address, _) ->
                            duplicates.compareRanks(address, () -> raiseGeneration(otherGeneration, duplicates)));
        });
    }

    private void raiseGeneration(long otherGeneration, DuplicateResolver duplicates) {
        long generation = otherGeneration + 1;
        Member current = Objects.requireNonNull(
                membership.getMember(context.localProcess().getNodeId()));
        persistIntactIdentity(createLocalState(current, generation), () -> {
            context.getLog()
                    .warn("another process of this node used generation %d; continuing as generation %d"
                            .formatted(otherGeneration, generation));
            membership.raiseGeneration(generation);
            watchOtherProcesses(duplicates);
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
