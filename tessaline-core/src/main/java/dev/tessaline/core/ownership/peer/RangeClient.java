package dev.tessaline.core.ownership.peer;

import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ownership.message.OwnershipRpc;
import dev.tessaline.core.ownership.message.RangeBatch;
import dev.tessaline.core.ownership.message.RangeReport;
import dev.tessaline.core.ownership.message.RangeRequest;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RangeCall;
import dev.tessaline.core.ownership.state.RangeCommitter;
import dev.tessaline.core.ownership.state.RangeTable;
import dev.tessaline.core.ownership.state.RangeWork;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends the requests of all ranges, batched per peer, and merges the replies. A procedure calls {@link #askPeer} in each
 * run for every request that it needs; the request is repeated until a run no longer asks for it. Confined to the
 * control loop.
 */
public final class RangeClient {
    private static final int MAX_BATCH_SIZE = 1024;
    private static final long NO_CALL = 0;

    private final OwnershipContext context;
    private final RangeTable table;
    private final RangeCommitter committer;
    private final Rpc rpc;
    private final Map<NodeId, List<QueuedRequest>> queuedRequests = new LinkedHashMap<>();
    private long lastCallId = NO_CALL;

    private record QueuedRequest(Interval<RangeRequest> item, long callId) {}

    public RangeClient(OwnershipContext context, RangeTable table, RangeCommitter committer, Rpc rpc) {
        this.context = context;
        this.table = table;
        this.committer = committer;
        this.rpc = rpc;
    }

    /** As {@link #askPeer(LocalRange, NodeId, int, RangeRequest)}, for a peer of the local rack. */
    public @Nullable RangeReport askPeer(LocalRange range, NodeId peer, RangeRequest request) {
        return askPeer(range, peer, context.rack(), request);
    }

    /** Returns the recent reply of {@code peer} in {@code rack} to {@code request}, or null if it has none or cannot be asked. */
    public @Nullable RangeReport askPeer(LocalRange range, NodeId peer, int rack, RangeRequest request) {
        if (context.findPeer(peer) == null || context.isInOtherRack(peer, rack)) {
            return null;
        }
        RangeCall call = getOrCreateCall(range.getWork().calls, peer, request);
        call.setRequest(request);
        call.setInUse(true);
        return call.getReply();
    }

    /** Returns whether {@code peer} has left requests about {@code range} unanswered for a maximal retry interval. */
    public boolean isSilent(LocalRange range, NodeId peer) {
        return range.getWork().calls.stream()
                .anyMatch(call -> call.getPeer().equals(peer) && call.isSilent(context.settings()));
    }

    /** Drops the calls that the last run did not ask for, and queues those that are due. */
    public void queueDueCalls(LocalRange range, long nowNanos) {
        RangeWork work = range.getWork();
        work.calls.removeIf(call -> !call.isInUse());
        for (RangeCall call : work.calls) {
            if (nowNanos >= call.getSendNanos(context.settings())) {
                call.markSent(nowNanos, context.settings());
                queueRequest(call.getPeer(), range, call.getRequest(), call.getId());
            }
            work.wakeBy(call.getSendNanos(context.settings()));
        }
    }

    /** Exchanges the descriptor of {@code range} with {@code peer}, without retries. */
    public void shareOnce(LocalRange range, NodeId peer) {
        queueRequest(peer, range, range.createExchangeRequest(), NO_CALL);
        committer.requestCycle();
    }

    /** Sends the queued requests after the commit of the current cycle. */
    public void flushRequests() {
        queuedRequests.forEach((peer, requests) -> {
            for (int start = 0; start < requests.size(); start += MAX_BATCH_SIZE) {
                List<QueuedRequest> batch = requests.subList(start, Math.min(requests.size(), start + MAX_BATCH_SIZE));
                committer.runAfterCommit(() -> sendBatch(peer, batch));
            }
        });
        queuedRequests.clear();
    }

    private RangeCall getOrCreateCall(List<RangeCall> calls, NodeId peer, RangeRequest request) {
        for (RangeCall call : calls) {
            // The reply to a Record is a verdict on that very request; the reply to an Exchange is only the peer's
            // state.
            boolean bothShare =
                    request instanceof RangeRequest.Exchange && call.getRequest() instanceof RangeRequest.Exchange;
            if (call.getPeer().equals(peer) && (bothShare || call.getRequest().equals(request))) {
                return call;
            }
        }
        calls.add(new RangeCall(++lastCallId, peer, request));
        return calls.getLast();
    }

    private void queueRequest(NodeId peer, LocalRange range, RangeRequest request, long callId) {
        queuedRequests
                .computeIfAbsent(peer, _ -> new ArrayList<>())
                .add(new QueuedRequest(new Interval<>(range.getTokens(), request), callId));
    }

    private void sendBatch(NodeId peer, List<QueuedRequest> batch) {
        Member member = context.findPeer(peer);
        if (member == null) {
            return;
        }
        rpc.call(
                OwnershipRpc.REQUEST_RANGES,
                member.address(),
                new RangeBatch<>(batch.stream().map(QueuedRequest::item).toList()),
                context.settings().requestTimeout(),
                (stamp, replies) -> {
                    if (stamp.nodeId().equals(peer) && replies.reports().size() == batch.size()) {
                        applyReplies(batch, replies);
                    }
                },
                () -> {});
    }

    private void applyReplies(List<QueuedRequest> batch, OwnershipRpc.Replies replies) {
        for (int index = 0; index < batch.size(); index++) {
            long callId = batch.get(index).callId();
            for (Interval<RangeReport> part : replies.reports().get(index).items()) {
                table.splitRanges(part.range())
                        .forEach(range -> applyReport(range, part.value(), call -> call.getId() == callId));
            }
        }
        committer.requestCycle();
    }

    /** Merges the descriptor of {@code report}, and makes the report the reply of each call that it answers. */
    static void applyReport(LocalRange range, RangeReport report, Predicate<RangeCall> isAnswered) {
        range.mergeDescriptor(report.record().descriptor());
        if (range.isIdle()) {
            return;
        }
        for (RangeCall call : range.getWork().calls) {
            if (isAnswered.test(call)) {
                call.setReply(report);
                range.dirty = true;
            }
        }
    }
}
