package dev.tessaline.core.ownership.peer;

import dev.tessaline.core.ownership.descriptor.Claim;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.message.RangeReport;
import dev.tessaline.core.ownership.message.RangeRequest;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.Witness;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reaches the present owners of a range, however outdated the local descriptor is. Confined to the control loop. */
public final class OwnerLocator {
    private static final int MIN_SEARCH_WIDTH = 2;
    private static final int MAX_SEARCH_WIDTH = 64;

    private final OwnershipContext context;
    private final RangeClient client;

    public OwnerLocator(OwnershipContext context, RangeClient client) {
        this.context = context;
        this.client = client;
    }

    /**
     * Sends {@code request} to the owner that the local descriptor names for {@code rack}, and returns its reply if it
     * answers as OWNER with that very entry. Until then it also asks the nodes that may know a higher entry.
     */
    public @Nullable RangeReport askOwner(LocalRange range, int rack, RangeRequest request) {
        Entry entry = range.getDescriptor().getEntry(rack);
        RangeReport report = client.askPeer(range, entry.owner(), rack, request);
        if (report != null && report.getRole() == Role.OWNER) {
            return report.getEntry(rack).equals(entry) ? report : null;
        }
        long intervalCount =
                range.getWork().getWaitDuration().dividedBy(context.settings().maxRetryInterval());
        if (report != null && report.getRole() == Role.PENDING && intervalCount == 0) {
            // Between steps 3 and 4 of a handoff, the named node is about to become the owner.
            return null;
        }
        if (report != null || context.findPeer(entry.owner()) == null || context.isInOtherRack(entry.owner(), rack)) {
            searchRack(range, rack, request, (int) Math.min(MIN_SEARCH_WIDTH + intervalCount, MAX_SEARCH_WIDTH));
        } else if (client.isSilent(range, entry.owner())) {
            searchRack(range, rack, request, MIN_SEARCH_WIDTH);
        }
        return null;
    }

    /**
     * Sends a Record to both witnesses and to the claimants of their racks. Every reply is merged into the local
     * descriptor, so a witness whose entry equals the local one is not superseded in the other's reply either.
     */
    public RecordProgress sendRecord(LocalRange range, RangeRequest request) {
        List<Witness> witnesses = new ArrayList<>();
        List<NodeId> missingWitnesses = new ArrayList<>();
        for (int rack : context.getWitnessRacks()) {
            Entry entry = range.getDescriptor().getEntry(rack);
            RangeReport report = askOwner(range, rack, request);
            if (report != null && report.accepted()) {
                witnesses.add(new Witness(rack, entry, report.voting()));
            } else {
                missingWitnesses.add(entry.owner());
            }
        }
        List<NodeId> missingClaimants = new ArrayList<>();
        for (Claim claim : range.getDescriptor().claims()) {
            if (claim.rack() != context.rack() && !askClaimant(range, claim, request)) {
                missingClaimants.add(claim.node());
            }
        }
        return new RecordProgress(witnesses, missingWitnesses, missingClaimants);
    }

    private boolean askClaimant(LocalRange range, Claim claim, RangeRequest request) {
        RangeReport report = client.askPeer(range, claim.node(), claim.rack(), request);
        return report != null
                && report.accepted()
                && report.record().ownClaims().contains(claim);
    }

    private void searchRack(LocalRange range, int rack, RangeRequest request, int width) {
        listCandidates(range, rack, width).forEach(candidate -> client.askPeer(range, candidate, rack, request));
    }

    /** Returns the nodes of {@code rack} that the descriptor names, and the first {@code width} nodes clockwise. */
    public Set<NodeId> listCandidates(LocalRange range, int rack, int width) {
        Set<NodeId> candidates = new LinkedHashSet<>();
        Entry entry = range.getDescriptor().getEntry(rack);
        candidates.add(entry.owner());
        if (entry.pending() != null) {
            candidates.add(entry.pending().node());
        }
        range.getDescriptor().claims().stream()
                .filter(claim -> claim.rack() == rack)
                .forEach(claim -> candidates.add(claim.node()));
        // A range that has no descriptor yet can span several tokens of another rack.
        TokenMap tokenMap = context.clusterView().getTokenMap();
        tokenMap.forEachTarget(range.getTokens(), rack, (part, target) -> {
            candidates.add(target);
            candidates.addAll(tokenMap.getClockwiseNodes(part.first(), rack, width));
        });
        return candidates;
    }
}
