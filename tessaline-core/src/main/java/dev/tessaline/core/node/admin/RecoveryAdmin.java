package dev.tessaline.core.node.admin;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.MemberPoll;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.node.context.NodeServices;
import dev.tessaline.core.node.lifecycle.NodeLifecycle;
import dev.tessaline.core.node.status.ClusterStatus;
import dev.tessaline.core.node.status.ClusterStatus.MemberStatus;
import dev.tessaline.core.node.status.RecoveryPlan;
import dev.tessaline.core.node.status.RecoveryPlan.MemberCopies;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.message.CopyReport;
import dev.tessaline.core.ownership.message.OwnershipRpc;
import dev.tessaline.core.ownership.message.RecoveryRequest;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Finds the copies for {@code recover}, and carries its request to the members. Confined to the control loop. */
final class RecoveryAdmin {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final ControlContext context;
    private final NodeLifecycle lifecycle;
    private final NodeServices services;

    /** The ranges of each request whose replies this node still awaits. */
    private final List<RangeSet> requestedRanges = new ArrayList<>();

    RecoveryAdmin(ControlContext context, NodeLifecycle lifecycle, NodeServices services) {
        this.context = context;
        this.lifecycle = lifecycle;
        this.services = services;
        context.rpc().register(NodeMessages.RECOVER, this::serveRequest);
        context.rpc()
                .register(
                        NodeMessages.GET_RECOVERY_REQUEST,
                        (_, _, reply) ->
                                reply.accept(requestedRanges.stream().reduce(RangeSet.EMPTY, RangeSet::union)));
        context.rpc().register(OwnershipRpc.LIST_COPIES, (_, _, reply) -> {
            if (lifecycle.isStarted()) {
                reply.accept(createCopyReport());
            }
        });
    }

    /** Asks the members that have answered for {@code status} about their copies of its unavailable ranges. */
    void createPlan(ClusterStatus status, Consumer<RecoveryPlan> callback) {
        List<Member> members = status.nodes().stream()
                .filter(node -> node.report() != null)
                .map(MemberStatus::member)
                .toList();
        RangeSet ranges = status.availability().findRangesWithoutTwoOwners();
        context.createPoll(OwnershipRpc.LIST_COPIES, TIMEOUT)
                .collectResponses(
                        members,
                        Empty.INSTANCE,
                        responses -> callback.accept(new RecoveryPlan(
                                ranges,
                                responses.stream()
                                        .map(response -> describeCopies(response, ranges))
                                        .toList())));
    }

    /** Sends the part of {@code request} that is unavailable in {@code status}, and passes on the part that members have accepted. */
    void sendRequest(ClusterStatus status, RecoveryRequest request, Consumer<RangeSet> onStarted) {
        RangeSet ranges = status.availability().findRangesWithoutTwoOwners().intersect(request.ranges());
        List<Member> upMembers = status.nodes().stream()
                .filter(MemberStatus::up)
                .map(MemberStatus::member)
                .toList();
        requestedRanges.add(ranges);
        context.createPoll(NodeMessages.RECOVER, TIMEOUT)
                .collectReplies(
                        upMembers,
                        new RecoveryRequest(ranges, isLevel5() ? request.processes() : List.of()),
                        replies -> {
                            requestedRanges.remove(ranges);
                            onStarted.accept(replies.values().stream().reduce(RangeSet.EMPTY, RangeSet::union));
                        });
    }

    private static MemberCopies describeCopies(MemberPoll.Response<CopyReport> response, RangeSet ranges) {
        CopyReport report = response.reply();
        return new MemberCopies(
                response.member().name(),
                new ProcessRef(response.member().id(), response.stamp().processId()),
                report.getProvedPredecessor(),
                response.stamp().durablePosition(),
                !report.copies().intersect(ranges).isEmpty(),
                !report.getUnidentifiedCopies().intersect(ranges).isEmpty());
    }

    private CopyReport createCopyReport() {
        return new CopyReport(
                services.getOwnership().findCopies(),
                isLevel5()
                        ? new CopyReport.Evidence(
                                services.getRecordOrigin().findUnidentifiedRanges(), lifecycle.getProvedPredecessor())
                        : null);
    }

    /** A delayed request would accept a later loss that the operator has not seen, so its sender must confirm it. */
    private void serveRequest(Sender sender, RecoveryRequest request, Consumer<RangeSet> reply) {
        Member requester = services.getMembership().getMember(sender.getNodeId());
        if (!lifecycle.isStarted() || requester == null) {
            reply.accept(RangeSet.EMPTY);
            return;
        }
        context.rpc()
                .call(
                        NodeMessages.GET_RECOVERY_REQUEST,
                        requester.address(),
                        Empty.INSTANCE,
                        TIMEOUT,
                        (_, confirmedRanges) -> reply.accept(services.getOwnership()
                                .recoverRanges(request.ranges().intersect(confirmedRanges), mapProcesses(request))));
    }

    /** Gossip names the processes that {@code request} does not. */
    private Map<NodeId, ProcessRef> mapProcesses(RecoveryRequest request) {
        Map<NodeId, ProcessRef> processes = new TreeMap<>();
        services.getMembership()
                .getMembers()
                .forEach(member -> processes.put(member.id(), new ProcessRef(member.id(), member.processId())));
        request.processes().forEach(process -> processes.put(process.node(), process));
        return processes;
    }

    private boolean isLevel5() {
        return context.localProcess().isActive(FeatureLevel.LEVEL_5);
    }
}
