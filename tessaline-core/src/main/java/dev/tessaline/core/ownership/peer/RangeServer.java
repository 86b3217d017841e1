package dev.tessaline.core.ownership.peer;

import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.ownership.descriptor.Claim;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.message.OwnershipRpc;
import dev.tessaline.core.ownership.message.RangeBatch;
import dev.tessaline.core.ownership.message.RangeReport;
import dev.tessaline.core.ownership.message.RangeRequest;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RangeCall;
import dev.tessaline.core.ownership.state.RangeCommitter;
import dev.tessaline.core.ownership.state.RangeTable;
import dev.tessaline.core.ring.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Answers the range requests of peers, once the state that it reports is durable. Confined to the control loop. */
public final class RangeServer implements Rpc.Server<RangeBatch<RangeRequest>, OwnershipRpc.Replies> {
    private final OwnershipContext context;
    private final RangeTable table;
    private final RangeCommitter committer;

    public RangeServer(OwnershipContext context, RangeTable table, RangeCommitter committer) {
        this.context = context;
        this.table = table;
        this.committer = committer;
    }

    @Override
    public void serve(Sender sender, RangeBatch<RangeRequest> requests, Consumer<OwnershipRpc.Replies> reply) {
        if (committer.isSaturated()) {
            return;
        }
        List<RangeBatch<RangeReport>> reports = new ArrayList<>();
        for (Interval<RangeRequest> request : requests.items()) {
            List<Interval<RangeReport>> parts = new ArrayList<>();
            for (LocalRange range : table.splitRanges(request.range())) {
                boolean accepted = applyRequest(range, request.value());
                parts.add(new Interval<>(range.getTokens(), range.createReport(accepted)));
            }
            reports.add(new RangeBatch<>(parts));
        }
        committer.runAfterCommit(() -> reply.accept(new OwnershipRpc.Replies(reports)));
    }

    /** Returns whether {@code request} is a Record that this node accepted. */
    private boolean applyRequest(LocalRange range, RangeRequest request) {
        return switch (request) {
            case RangeRequest.Poll _ -> false;
            case RangeRequest.Exchange(RangeReport report) -> {
                applySharedReport(range, report);
                yield false;
            }
            case RangeRequest.RecordEntry(int rack, Entry entry) -> recordEntry(range, rack, entry);
            case RangeRequest.RecordClaim(Claim claim) -> recordClaim(range, claim);
        };
    }

    /** Treats a peer's Exchange as the reply to this node's own, which saves a round trip in each step of a handoff. */
    private void applySharedReport(LocalRange range, RangeReport report) {
        boolean current = !range.getEntry().supersedes(report.getEntry(context.rack()));
        RangeClient.applyReport(
                range,
                report,
                call -> current
                        && (call.getRequest() instanceof RangeRequest.Exchange || awaitsAdmission(range, call))
                        && call.getPeer().equals(report.process().node()));
    }

    /** The reply to this owner's poll only decides when its handoff starts, so it need not be later than the request. */
    private static boolean awaitsAdmission(LocalRange range, RangeCall call) {
        RangeReport reply = call.getReply();
        return range.isVoting()
                && call.getPeer().equals(range.target)
                && call.getRequest() instanceof RangeRequest.Poll
                && reply != null
                && reply.deferring();
    }

    private static boolean recordEntry(LocalRange range, int rack, Entry entry) {
        RangeDescriptor descriptor = range.getDescriptor();
        if (!isWitnessOrClaimant(range) || descriptor.supersedes(rack, entry)) {
            return false;
        }
        range.mergeDescriptor(descriptor.withEntry(rack, entry));
        return true;
    }

    private static boolean recordClaim(LocalRange range, Claim claim) {
        RangeDescriptor descriptor = range.getDescriptor();
        if (!isWitnessOrClaimant(range)
                || !claim.term().isAbove(descriptor.getEntry(claim.rack()).getHighestTerm())) {
            return false;
        }
        range.mergeDescriptor(descriptor.withClaim(claim));
        return true;
    }

    private static boolean isWitnessOrClaimant(LocalRange range) {
        return range.getRole() == Role.OWNER || !range.getRecord().ownClaims().isEmpty();
    }
}
