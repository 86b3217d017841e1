package dev.tessaline.core.ownership.peer;

import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ownership.message.OwnershipRpc;
import dev.tessaline.core.ownership.message.RangeBatch;
import dev.tessaline.core.ownership.message.RangeReport;
import dev.tessaline.core.ownership.message.RangeRequest;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.Probe;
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
    private static final long NO_PROBE = 0;

    private final OwnershipContext context;
    private final RangeTable table;
    private final RangeCommitter committer;
    private final Rpc rpc;
    private final Map<NodeId, List<QueuedRequest>> queuedRequests = new LinkedHashMap<>();
    private long lastProbeId = NO_PROBE;

    private record QueuedRequest(Interval<RangeRequest> item, long probeId) {}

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
        Probe probe = getOrCreateProbe(range.getWork().probes, peer, request);
        probe.setRequest(request);
        probe.setInUse(true);
        return probe.getReply();
    }

    /** Returns whether {@code peer} has left requests about {@code range} unanswered for a maximal retry interval. */
    public boolean isSilent(LocalRange range, NodeId peer) {
        return range.getWork().probes.stream()
                .anyMatch(probe -> probe.getPeer().equals(peer) && probe.isSilent(context.settings()));
    }

    /** Drops the probes that the last run did not ask for, and queues those that are due. */
    public void queueDueProbes(LocalRange range, long nowNanos) {
        RangeWork work = range.getWork();
        work.probes.removeIf(probe -> !probe.isInUse());
        for (Probe probe : work.probes) {
            if (nowNanos >= probe.getSendNanos(context.settings())) {
                probe.markSent(nowNanos, context.settings());
                queueRequest(probe.getPeer(), range, probe.getRequest(), probe.getId());
            }
            work.wakeBy(probe.getSendNanos(context.settings()));
        }
    }

    /** Exchanges the descriptor of {@code range} with {@code peer}, without retries. */
    void shareOnce(LocalRange range, NodeId peer) {
        queueRequest(peer, range, range.createShareRequest(), NO_PROBE);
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

    private Probe getOrCreateProbe(List<Probe> probes, NodeId peer, RangeRequest request) {
        for (Probe probe : probes) {
            // The reply to a Record is a verdict on that very request; the reply to a Share is only the peer's state.
            boolean bothShare =
                    request instanceof RangeRequest.Share && probe.getRequest() instanceof RangeRequest.Share;
            if (probe.getPeer().equals(peer) && (bothShare || probe.getRequest().equals(request))) {
                return probe;
            }
        }
        probes.add(new Probe(++lastProbeId, peer, request));
        return probes.getLast();
    }

    private void queueRequest(NodeId peer, LocalRange range, RangeRequest request, long probeId) {
        queuedRequests
                .computeIfAbsent(peer, _ -> new ArrayList<>())
                .add(new QueuedRequest(new Interval<>(range.getTokens(), request), probeId));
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
            long probeId = batch.get(index).probeId();
            for (Interval<RangeReport> part : replies.reports().get(index).items()) {
                table.splitRanges(part.range())
                        .forEach(range -> applyReport(range, part.value(), probe -> probe.getId() == probeId));
            }
        }
        committer.requestCycle();
    }

    /** Merges the descriptor of {@code report}, and makes the report the reply of each probe that it answers. */
    static void applyReport(LocalRange range, RangeReport report, Predicate<Probe> isAnswered) {
        range.mergeDescriptor(report.record().descriptor());
        if (range.isIdle()) {
            return;
        }
        for (Probe probe : range.getWork().probes) {
            if (isAnswered.test(probe)) {
                probe.setReply(report);
                range.dirty = true;
            }
        }
    }
}
