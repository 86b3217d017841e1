package dev.tessaline.core.node.admin;

import dev.tessaline.core.health.HealthReport;
import dev.tessaline.core.health.Measure;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.MemberPoll;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.node.context.NodeMessages.HealthReply;
import dev.tessaline.core.node.context.NodeMessages.HealthRequest;
import dev.tessaline.core.node.context.NodeMessages.StatusSummary;
import dev.tessaline.core.node.context.NodeServices;
import dev.tessaline.core.node.identity.ClusterName;
import dev.tessaline.core.node.status.Availability;
import dev.tessaline.core.node.status.ClusterStatus;
import dev.tessaline.core.node.status.ClusterStatus.MemberReport;
import dev.tessaline.core.node.status.ClusterStatus.MemberStatus;
import dev.tessaline.core.node.status.Load;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.status.MoveStatus;
import dev.tessaline.core.ownership.status.OwnershipStatus;
import dev.tessaline.core.proxy.ProxyMessages;
import dev.tessaline.core.proxy.ProxyReport;
import dev.tessaline.core.ring.ClusterIdentity;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.Empty;
import dev.tessaline.core.wire.Encodable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Computes a {@link ClusterStatus} by asking the members. Each answers with one small datagram, and only those that
 * are not settled are asked for their ranges, so the cost follows the size of the disturbance. Likewise the {@link ReplicaVerifier} probes only
 * the participants of the ranges that lack a replica, show a symptom, or are about to lose one. Callers share polls, and polls are spaced by
 * their cost. Confined to the control loop.
 */
final class StatusCollector {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(750);
    private static final Duration SPACING_PER_MEMBER = Duration.ofMillis(1);
    private static final Duration SPACING_PER_UNSETTLED_MEMBER = Duration.ofMillis(4);
    private static final Duration MAX_KEY_COUNT_AGE = Duration.ofSeconds(30);
    private static final int MAX_MOVES_PER_MEMBER = 20;

    private final ControlContext context;
    private final ClusterName clusterName;
    private final NodeServices services;
    private final ClusterView view;
    private final MetadataStore metadata;
    private final LocalProcess localProcess;
    private final MemberPoll<HealthRequest, HealthReply> healthPoll;
    private final MemberPoll<Empty, OwnershipStatus> ownershipPoll;
    private final List<Consumer<ClusterStatus>> waitingCallers = new ArrayList<>();
    private final List<List<String>> stopRequests = new ArrayList<>();
    private final ReplicaVerifier verifier;
    private final ReplicaStatePoll statePoll;
    private boolean polling;
    private long lastPollNanos;
    private long polledKeyCount = HealthRequest.UNKNOWN_COUNT;
    private volatile long clusterKeyCount = HealthRequest.UNKNOWN_COUNT;

    StatusCollector(ControlContext context, NodeServices services, ClusterName clusterName, BooleanSupplier started) {
        this.context = context;
        this.clusterName = clusterName;
        this.services = services;
        this.metadata = context.metadata();
        this.view = services.getMembership();
        this.localProcess = context.localProcess();
        this.verifier = new ReplicaVerifier(context, services.getReplicaProbe());
        this.statePoll = new ReplicaStatePoll(context, view, services.getPublishedRanges());
        this.healthPoll = context.createPoll(NodeMessages.GET_HEALTH, POLL_TIMEOUT);
        this.ownershipPoll = context.createPoll(NodeMessages.GET_OWNERSHIP, POLL_TIMEOUT);
        context.rpc().register(NodeMessages.GET_HEALTH, (_, request, reply) -> {
            if (started.getAsBoolean()) {
                reply.accept(serveHealthRequest(request));
            }
        });
        context.rpc().register(NodeMessages.GET_OWNERSHIP, (_, _, reply) -> {
            if (started.getAsBoolean()) {
                reply.accept(serveOwnershipRequest());
            }
        });
    }

    /** Passes to {@code callback} the result of a poll that begins after this call, and so shows the caller's earlier commands. */
    void collectStatus(ClusterIdentity cluster, Consumer<ClusterStatus> callback) {
        waitingCallers.add(callback);
        if (!polling) {
            serveWaitingCallers(cluster);
        }
    }

    /** Makes the next poll that begins verify the replicas that would remain without the members with {@code names}. */
    void prepareStopCheck(List<String> names) {
        stopRequests.add(names);
    }

    /** Returns the estimate of any member's latest poll. Any thread may call this method. */
    OptionalLong getClusterKeyCount() {
        long count = clusterKeyCount;
        return count < 0 ? OptionalLong.empty() : OptionalLong.of(count);
    }

    private void serveWaitingCallers(ClusterIdentity cluster) {
        List<Consumer<ClusterStatus>> callers = List.copyOf(waitingCallers);
        waitingCallers.clear();
        polling = !callers.isEmpty();
        if (!polling) {
            return;
        }
        List<List<String>> requests = List.copyOf(stopRequests);
        stopRequests.clear();
        pollMembers(replies -> verifyReplicas(
                replies,
                requests,
                availability -> collectProxies(replies, proxies -> {
                    Duration spacing = SPACING_PER_MEMBER
                            .multipliedBy(replies.members.size())
                            .plus(SPACING_PER_UNSETTLED_MEMBER.multipliedBy(replies.details.size()));
                    context.getLoop().schedule(spacing, () -> serveWaitingCallers(cluster));
                    ClusterStatus status = createStatus(cluster, replies, availability, proxies);
                    Load load = Load.ofCluster(status);
                    polledKeyCount = load == null ? HealthRequest.UNKNOWN_COUNT : load.estimatedKeys();
                    lastPollNanos = context.getTimeNanos();
                    callers.forEach(caller -> caller.accept(status));
                })));
    }

    /** A proxy that has just changed the node that it follows is known to both. */
    private void collectProxies(Replies replies, Consumer<List<ProxyReport>> onComplete) {
        List<Member> followedMembers = replies.members.stream()
                .filter(member -> {
                    HealthReply reply = replies.summaries.get(member.id());
                    return reply != null && reply.health().findMeasure(Measure.PROXY_COUNT) != null;
                })
                .toList();
        if (followedMembers.isEmpty()) {
            onComplete.accept(List.of());
            return;
        }
        collectReplies(
                context.createPoll(ProxyMessages.LIST_PROXIES, POLL_TIMEOUT),
                followedMembers,
                Empty.INSTANCE,
                _ -> services.getProxies().listProxies(),
                lists -> onComplete.accept(ProxyMessages.ProxyList.mergeLists(lists.values())));
    }

    private void verifyReplicas(Replies replies, List<List<String>> requests, Consumer<Availability> onComplete) {
        Set<String> stoppedNames = requests.stream().flatMap(List::stream).collect(Collectors.toSet());
        Function<NodeId, HealthReport> reports = id -> {
            HealthReply reply = replies.summaries.get(id);
            return reply == null ? HealthReport.EMPTY : reply.health();
        };
        Availability availability = createAvailability(replies);
        RangeSet ranges = availability.findRangesAtRisk(replies.members.stream()
                .filter(member ->
                        stoppedNames.contains(member.name()) || verifier.hasSymptom(reports.apply(member.id())))
                .map(Member::id)
                .toList());
        ProbePlan plan = new ProbePlan(availability, replies.members);
        plan.addReplicas(ranges);
        requests.forEach(names -> plan.addCoordinators(Set.copyOf(names), replies.summaries.keySet()));
        Lane lane = services.getPeers().hasRefutedVerdict() ? Lane.CONTROL : Lane.DATAGRAM;
        Set<NodeId> participantIds = availability.findParticipants(ranges, Integer.MAX_VALUE);
        List<Member> stateHolders = replies.members.stream()
                .filter(member -> participantIds.contains(member.id()) || replies.details.containsKey(member.id()))
                .toList();
        List<List<Member>> stoppedMembers = requests.stream()
                .map(names -> replies.members.stream()
                        .filter(member -> names.contains(member.name()))
                        .toList())
                .toList();
        verifier.findFaults(
                plan,
                lane,
                faults -> statePoll.addStates(
                        availability.withFaults(faults), ranges, stateHolders, stoppedMembers, onComplete));
    }

    private void pollMembers(Consumer<Replies> onComplete) {
        TokenMap tokenMap = view.getTokenMap();
        List<Member> members = view.getMembers().stream()
                .filter(member -> !member.state().isDeparted())
                .sorted(Comparator.comparingInt(Member::rack).thenComparing(Member::name))
                .toList();
        collectHealth(members, summaries -> {
            List<Member> unsettledMembers = members.stream()
                    .filter(member -> !isSettled(summaries.get(member.id()), tokenMap))
                    .toList();
            collectReplies(
                    ownershipPoll,
                    unsettledMembers.stream()
                            .filter(member -> summaries.containsKey(member.id()))
                            .toList(),
                    Empty.INSTANCE,
                    _ -> serveOwnershipRequest(),
                    details -> onComplete.accept(new Replies(tokenMap, members, unsettledMembers, summaries, details)));
        });
    }

    private void collectHealth(List<Member> members, Consumer<Map<NodeId, HealthReply>> onComplete) {
        boolean countRecent = context.getTimeNanos() - lastPollNanos < MAX_KEY_COUNT_AGE.toNanos();
        HealthRequest request = new HealthRequest(countRecent ? polledKeyCount : HealthRequest.UNKNOWN_COUNT);
        boolean overTcp = services.getPeers().hasRefutedVerdict();
        collectReplies(
                overTcp ? context.createPoll(NodeMessages.GET_HEALTH.withLane(Lane.CONTROL), POLL_TIMEOUT) : healthPoll,
                members.stream()
                        .filter(member -> overTcp || view.isUp(member.id()))
                        .toList(),
                request,
                this::serveHealthRequest,
                onComplete);
    }

    /** This node answers without the network, so that it can report a firewall on its own peer port. */
    private <Q extends Encodable, R extends Encodable> void collectReplies(
            MemberPoll<Q, R> poll,
            List<Member> members,
            Q request,
            Function<Q, R> localServer,
            Consumer<Map<NodeId, R>> onComplete) {
        NodeId localId = localProcess.getNodeId();
        List<Member> peers =
                members.stream().filter(member -> !member.id().equals(localId)).toList();
        poll.collectReplies(peers, request, peerReplies -> {
            Map<NodeId, R> replies = new TreeMap<>(peerReplies);
            if (peers.size() < members.size()) {
                replies.put(localId, localServer.apply(request));
            }
            onComplete.accept(replies);
        });
    }

    private OwnershipStatus serveOwnershipRequest() {
        return getServingStatus().withMostUrgentMoves(MAX_MOVES_PER_MEMBER);
    }

    private record Replies(
            TokenMap tokenMap,
            List<Member> members,
            List<Member> unsettledMembers,
            Map<NodeId, HealthReply> summaries,
            Map<NodeId, OwnershipStatus> details) {}

    /** A range that a restore has yet to load counts in no quorum of a read. */
    private OwnershipStatus getServingStatus() {
        OwnershipStatus status = services.getOwnership().getStatus();
        return status.withVotingRanges(status.votingRanges()
                .subtract(services.getRepair().getLoadFence().getUnloadedRanges()));
    }

    private HealthReply serveHealthRequest(HealthRequest request) {
        if (request.clusterKeyCount() >= 0) {
            clusterKeyCount = request.clusterKeyCount();
        }
        OwnershipStatus status = getServingStatus();
        return new HealthReply(
                createSummary(status),
                status.moves().size(),
                services.getHealth().createReport());
    }

    private StatusSummary createSummary(OwnershipStatus status) {
        NodeId localId = localProcess.getNodeId();
        TokenMap tokenMap = view.getTokenMap();
        boolean settled = status.moves().isEmpty() && status.votingRanges().equals(tokenMap.getTargetRanges(localId));
        return new StatusSummary(tokenMap.getDigest(), status.ready(), settled, metadata.isDiskWritable());
    }

    private static boolean isSettled(@Nullable HealthReply reply, TokenMap tokenMap) {
        return reply != null
                && reply.summary().settled()
                && reply.summary().diskWritable()
                && reply.summary().tokenMapDigest() == tokenMap.getDigest();
    }

    private ClusterStatus createStatus(
            ClusterIdentity cluster, Replies replies, Availability availability, List<ProxyReport> proxies) {
        List<MemberStatus> nodes = replies.members.stream()
                .map(member -> createMemberStatus(cluster, replies, member))
                .toList();
        return new ClusterStatus(
                context.settings().name(),
                clusterName,
                null,
                cluster,
                List.of(),
                localProcess.getFeatureLevel(),
                replies.tokenMap.getDigest(),
                replies.tokenMap.getPendingRangesDigest(),
                availability.findUnavailableRanges(),
                availability.findUnderReplicatedRanges(),
                availability,
                services.getHealing().getStatus(),
                nodes,
                proxies);
    }

    private static Availability createAvailability(Replies replies) {
        Set<NodeId> blockingIds = replies.details.values().stream()
                .flatMap(detail -> detail.moves().stream())
                .filter(move -> move.blocked() && move.kind() == MoveKind.HANDOFF_OUT)
                .map(MoveStatus::peer)
                .collect(Collectors.toSet());
        List<Availability.UnsettledMember> members = new ArrayList<>();
        for (Member member : replies.unsettledMembers) {
            HealthReply reply = replies.summaries.get(member.id());
            OwnershipStatus detail = replies.details.get(member.id());
            members.add(new Availability.UnsettledMember(
                    member,
                    reply != null && reply.summary().diskWritable(),
                    detail == null
                            ? RangeSet.EMPTY
                            : RangeSet.of(detail.moves().stream()
                                    .filter(move -> move.kind() == MoveKind.HANDOFF_IN)
                                    .map(MoveStatus::range)
                                    .toList()),
                    blockingIds.contains(member.id()),
                    detail == null ? null : detail.votingRanges()));
        }
        return new Availability(replies.tokenMap, members);
    }

    private MemberStatus createMemberStatus(ClusterIdentity cluster, Replies replies, Member member) {
        HealthReply reply = replies.summaries.get(member.id());
        OwnershipStatus detail = replies.details.get(member.id());
        List<MoveStatus> moves = detail == null ? List.of() : detail.moves();
        MemberReport report = reply == null
                ? null
                : new MemberReport(
                        reply.summary().tokenMapDigest(),
                        reply.summary().ready(),
                        reply.summary().diskWritable(),
                        Math.max(reply.moveCount(), moves.size()),
                        moves,
                        reply.health());
        return new MemberStatus(
                member,
                cluster.rackNames().get(member.rack()),
                reply != null || view.isUp(member.id()),
                replies.tokenMap.getOwnership(member.id()),
                report);
    }
}
