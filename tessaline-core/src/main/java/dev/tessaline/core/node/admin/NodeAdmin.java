package dev.tessaline.core.node.admin;

import dev.tessaline.core.healing.HealingWait;
import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.node.context.AdminException;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeServices;
import dev.tessaline.core.node.discovery.ClusterCreation;
import dev.tessaline.core.node.lifecycle.NameConflictResolver;
import dev.tessaline.core.node.lifecycle.NodeLifecycle;
import dev.tessaline.core.node.status.Availability;
import dev.tessaline.core.node.status.ClusterStatus;
import dev.tessaline.core.node.status.ConfirmationOutcome;
import dev.tessaline.core.node.status.InitProgress;
import dev.tessaline.core.node.status.KeyLocation;
import dev.tessaline.core.node.status.KeyLocation.ReplicaLocation;
import dev.tessaline.core.node.status.PlannedMove;
import dev.tessaline.core.node.status.RebalanceEstimate;
import dev.tessaline.core.node.status.RecoveryPlan;
import dev.tessaline.core.node.status.StopCheck;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.message.RecoveryRequest;
import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.ring.TokenSets;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The operator's commands. Confined to the control loop. A refusal is an {@link AdminException}. Commands that start a
 * move complete once the request is durable, and may be repeated; {@link #getStatus} shows their progress.
 */
public final class NodeAdmin {
    private final ControlContext context;
    private final NodeLifecycle lifecycle;
    private final NodeServices services;
    private final MembershipService membership;
    private final ClusterCreation creation;
    private final DiskConfirmation diskConfirmation;
    private final StatusCollector statusCollector;
    private final Rebalancer rebalancer;
    private final RecoveryAdmin recovery;

    /** The members whose removal is accepted but not yet published. */
    private final List<NodeId> removingIds = new ArrayList<>();

    public NodeAdmin(ControlContext context, NodeLifecycle lifecycle, NodeServices services) {
        this.context = context;
        this.lifecycle = lifecycle;
        this.services = services;
        this.membership = services.getMembership();
        this.diskConfirmation = new DiskConfirmation(context, lifecycle, services.getOwnership());
        this.rebalancer = new Rebalancer(context);
        this.creation = new ClusterCreation(context, lifecycle.getDiscovery());
        this.statusCollector = new StatusCollector(context, services, lifecycle.getClusterName(), lifecycle::isStarted);
        this.recovery = new RecoveryAdmin(context, lifecycle, services);
    }

    /** Creates a cluster of {@code expectedCount} blank nodes. The caller repeats the call until the phase is final. */
    public void initialize(int expectedCount, TokenScheme scheme, Callback<InitProgress> callback) {
        if (!creation.hasFailedFounders() || !lifecycle.isStarted()) {
            creation.initialize(expectedCount, scheme, callback);
            return;
        }
        getStatus(status -> {
            creation.retainFailedFounders(status.nodes().stream()
                    .filter(node -> node.report() == null || !node.report().ready())
                    .map(node -> node.member().name())
                    .toList());
            creation.initialize(expectedCount, scheme, callback);
        });
    }

    public String getLocalName() {
        return context.settings().name();
    }

    /** Returns whether the node votes on every range that it should own. */
    public boolean isReady() {
        return lifecycle.isStarted() && services.getOwnership().getStatus().ready();
    }

    public void getStatus(Consumer<ClusterStatus> callback) {
        if (lifecycle.isStarted()) {
            statusCollector.collectStatus(lifecycle.getCluster(), callback);
        } else {
            callback.accept(new ClusterStatus(
                    context.settings().name(),
                    lifecycle.getClusterName(),
                    lifecycle.getDiscovery().getWaitCause(),
                    null,
                    lifecycle.getDiscovery().getCandidates(),
                    context.localProcess().getFeatureLevel(),
                    0,
                    0,
                    RangeSet.ALL,
                    RangeSet.ALL,
                    Availability.NONE,
                    null,
                    List.of(),
                    List.of()));
        }
    }

    /** Reports whether every key stays available if the members with {@code names} stop now. */
    public void checkStop(List<String> names, Consumer<StopCheck> callback) throws AdminException {
        List<String> memberNames = new ArrayList<>();
        for (String name : names) {
            memberNames.add(findMembers(name).getFirst().name());
        }
        statusCollector.prepareStopCheck(memberNames);
        getStatus(status -> callback.accept(StopCheck.of(status, memberNames)));
    }

    StatusCollector getStatusCollector() {
        return statusCollector;
    }

    public KeyLocation locateKey(Key key) throws AdminException {
        checkStarted();
        TokenMap tokenMap = membership.getTokenMap();
        List<ReplicaLocation> replicas = IntStream.range(0, Member.RACK_COUNT)
                .filter(rack -> tokenMap.getNodeCount(rack) > 0)
                .mapToObj(rack -> getMember(tokenMap.getTarget(key.getToken(), rack)))
                .map(member -> new ReplicaLocation(member, getRackName(member), membership.isUp(member.id())))
                .toList();
        return new KeyLocation(key.getToken(), KeyTokens.getSlot(key.getToken()), replicas);
    }

    /** Validates a leave of this node, and returns what it would move. */
    public List<PlannedMove> planLeave() throws AdminException {
        return planDeparture(getLocalMember());
    }

    /** Starts handing off this node's ranges. The node stops when it has left. */
    public void startLeave(Completion onDurable) throws AdminException {
        checkRackRemains(getLocalMember());
        publishState(NodeState.LEAVING, onDurable);
    }

    /** Validates the removal of member {@code name}, and returns what it would move. */
    public List<PlannedMove> planRemoval(String name) throws AdminException {
        return planDeparture(findRemovableMember(name));
    }

    /** Removes the DOWN member {@code name} for ever. The other nodes of its rack rebuild its ranges. */
    public void removeMember(String name, Completion onDurable) throws AdminException {
        Member member = findRemovableMember(name);
        checkRackRemains(member);
        removingIds.add(member.id());
        Completion onDone = failure -> {
            removingIds.remove(member.id());
            onDurable.onComplete(failure);
        };
        services.getPeerStatus().probePeer(member, () -> {
            try {
                if (!services.getPeers().isUnreachable(member.id())) {
                    throw createRunningMemberRefusal(name, member);
                }
                checkRackRemains(member);
                membership.publishRemoval(member.id(), onDone);
            } catch (AdminException refusal) {
                onDone.onComplete(refusal);
            }
        });
    }

    /** Reverses this node's unfinished join or leave, and returns its new state. */
    public NodeState cancelMove(Completion onDurable) throws AdminException {
        Member local = getLocalMember();
        if (membership.isPublishingDeparture()) {
            throw new AdminException(
                    "node %s has handed off all its ranges and is leaving for good, so it is too late to cancel"
                            .formatted(local.name()));
        }
        if (local.state() == NodeState.JOINING) {
            startLeave(onDurable);
            return NodeState.LEAVING;
        }
        Member winner = NameConflictResolver.findWinner(membership.getMembers(), local);
        if (winner != null && membership.isUp(winner.id())) {
            throw new AdminException(NameConflictResolver.describeConflict(winner) + ", so this node must leave");
        }
        if (local.state() == NodeState.LEAVING) {
            checkTokensCanReturn(local);
            // As a JOINING node it could lose its token sets to a joiner that has none of their data.
            membership.publishChange(member -> raisePrecedence(member.withState(NodeState.NORMAL)), onDurable);
            return NodeState.NORMAL;
        }
        throw new AdminException(
                "node %s is %s, so it has no join or leave to cancel".formatted(local.name(), local.state()));
    }

    /** Reports what a rebalance would move, or nothing if every node has its final tokens. */
    public void planRebalance(Consumer<List<RebalanceEstimate>> callback) throws AdminException {
        checkStarted();
        getStatus(status -> callback.accept(rebalancer.planRebalance(status)));
    }

    /** Starts the rebalance of one rack. The caller repeats the call until {@link #planRebalance} omits that rack. */
    public void startRebalance(String rackName) throws AdminException {
        checkStarted();
        List<String> rackNames = lifecycle.getCluster().rackNames();
        if (!rackNames.contains(rackName)) {
            throw new AdminException("the rack must be one of %s, got '%.64s'".formatted(rackNames, rackName));
        }
        rebalancer.startRebalance(membership.getMembers(), rackNames.indexOf(rackName));
    }

    /** States that the running process of member {@code name} has a disk that was not restored or cloned. */
    public void confirmDisk(String name, Callback<ConfirmationOutcome> callback) throws AdminException {
        List<Member> matches = findMembers(name);
        Member local = getLocalMember();
        if (matches.size() > 1 && !matches.contains(local)) {
            throw new AdminException(
                    "several members are named %s; pass the address of the intended one as --host".formatted(name));
        }
        diskConfirmation.confirmDisk(matches.contains(local) ? local : matches.getFirst(), callback);
    }

    /** Pauses or resumes healing in the whole cluster. */
    public void setHealingPaused(boolean paused, Completion onDurable) throws AdminException {
        if (getLocalMember().state().isDeparted() || membership.isPublishingDeparture() || membership.isIsolated()) {
            throw new AdminException(
                    "node %s is departing or hears no other member, so the command would not spread; pass another node as --host"
                            .formatted(getLocalName()));
        }
        if (!services.getHealing().isSupported()) {
            throw new AdminException(HealingWait.FEATURE_LEVEL.describe());
        }
        services.getHealing().setPaused(paused, onDurable);
    }

    /** Reports the unavailable ranges, and which members hold copies of them. */
    public void planRecovery(Consumer<RecoveryPlan> callback) throws AdminException {
        checkStarted();
        getStatus(status -> recovery.createPlan(status, callback));
    }

    /** Has each UP member rebuild the unavailable ranges of {@code request} that it is the target of from whatever copies remain. */
    public void startRecovery(RecoveryRequest request, Consumer<RangeSet> onStarted) throws AdminException {
        checkStarted();
        getStatus(status -> recovery.sendRequest(status, request, onStarted));
    }

    /** Starts the recovery of a new plan, and so accepts every loss and every copy that it shows. */
    public void recoverUnavailableRanges(Consumer<RangeSet> onStarted) throws AdminException {
        checkStarted();
        getStatus(status -> recovery.createPlan(
                status, plan -> recovery.sendRequest(status, plan.createRequest(RangeSet.ALL), onStarted)));
    }

    /** A node without data, such as a cancelled replacement, must not take the sets of the member that has the data. */
    private void checkTokensCanReturn(Member local) throws AdminException {
        if (!(local.tokens() instanceof TokenSets sets)
                || !services.getPublishedRanges()
                        .getSnapshot()
                        .findRanges(state -> state.role() == Role.OWNER)
                        .isEmpty()) {
            return;
        }
        for (Member other : membership.getMembers()) {
            if (other.rack() == local.rack()
                    && other.state() == NodeState.NORMAL
                    && sets.overlapsWith(other.tokens())) {
                throw new AdminException(
                        "node %s owns no range, and %s holds its tokens, so it continues to leave; it exits once that node votes"
                                .formatted(local.name(), other.name()));
            }
        }
    }

    /** Lets {@code local} win its sets back and ends its replacement, unless another holder of them has cancelled its own leave meanwhile. */
    private Member raisePrecedence(Member local) {
        if (!(local.tokens() instanceof TokenSets sets)
                || membership.getMembers().stream()
                        .anyMatch(other -> other.rack() == local.rack()
                                && sets.overlapsWith(other.tokens())
                                && other.tokens().getPrecedence() > sets.precedence())) {
            return local;
        }
        return local.withTokens(sets.withPrecedence(sets.precedence() + 1));
    }

    private void publishState(NodeState state, Completion onDurable) throws AdminException {
        NodeState current = getLocalMember().state();
        if (current == state || current.isDeparted()) {
            onDurable.onComplete(null);
        } else {
            membership.publishState(state, onDurable);
        }
    }

    private List<PlannedMove> planDeparture(Member member) throws AdminException {
        checkRackRemains(member);
        return DeparturePlanner.planMoves(membership, member);
    }

    /**
     * Returns the members with {@code name}, DOWN ones first. It may be {@code NAME@HOST:PORT}, which tells the members of an
     * unresolved name conflict apart.
     */
    private List<Member> findMembers(String name) throws AdminException {
        checkStarted();
        List<Member> matches = membership.getMembers().stream()
                .filter(match -> !match.state().isDeparted())
                .filter(match -> match.name().equals(name) || qualifyName(match).equals(name))
                .sorted(Comparator.comparing(match -> membership.isUp(match.id())))
                .toList();
        if (matches.isEmpty()) {
            throw new AdminException("no member is named '%s'; status lists the members".formatted(name));
        }
        return matches;
    }

    private Member findRemovableMember(String name) throws AdminException {
        List<Member> matches = findMembers(name);
        if (matches.size() > 1 && !membership.isUp(matches.get(1).id())) {
            throw new AdminException("several DOWN members are named %s; pass one of %s"
                    .formatted(
                            name, matches.stream().map(NodeAdmin::qualifyName).toList()));
        }
        Member member = matches.getFirst();
        if (membership.isUp(member.id())) {
            throw createRunningMemberRefusal(name, member);
        }
        if (membership.isIsolated()) {
            throw new AdminException(
                    "node %s hears no other member, so it cannot tell whether %s is DOWN; pass another node as --host"
                            .formatted(getLocalName(), name));
        }
        return member;
    }

    private static AdminException createRunningMemberRefusal(String name, Member member) {
        return new AdminException(
                "node %s is UP, and only a DOWN node can be removed; run 'tessaline leave --host %s' instead, or if it has just stopped, retry in 10 s"
                        .formatted(name, member.address()));
    }

    private static String qualifyName(Member member) {
        return member.name() + "@" + member.address();
    }

    private void checkRackRemains(Member departing) throws AdminException {
        if (membership.getMembers().stream()
                .noneMatch(member -> member.rack() == departing.rack()
                        && !member.id().equals(departing.id())
                        && !removingIds.contains(member.id())
                        && member.state().isStaying())) {
            throw new AdminException("node %s is the last node of rack %s; add another node to that rack first"
                    .formatted(departing.name(), getRackName(departing)));
        }
    }

    private void checkStarted() throws AdminException {
        if (!lifecycle.isStarted()) {
            String remedy = lifecycle.getDiscovery().isBlank()
                    ? Objects.requireNonNullElse(
                            lifecycle.getDiscovery().getWaitCause(), "run init, or start it with --seeds")
                    : "it is still starting, so retry later";
            throw new AdminException("node %s is not a member of a cluster yet; %s"
                    .formatted(context.settings().name(), remedy));
        }
    }

    private Member getLocalMember() throws AdminException {
        checkStarted();
        return getMember(context.localProcess().getNodeId());
    }

    private Member getMember(NodeId id) {
        return Objects.requireNonNull(membership.getMember(id));
    }

    private String getRackName(Member member) {
        return lifecycle.getCluster().rackNames().get(member.rack());
    }
}
