package dev.tessaline.core.ownership.peer;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.message.OwnershipRpc;
import dev.tessaline.core.ownership.message.RangeBatch;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RangeCommitter;
import dev.tessaline.core.ownership.state.RangeTable;
import dev.tessaline.core.ring.IntervalMap;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.wire.Empty;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Repairs descriptors that missed a Record. In each period this node asks one co-owner, in turn, for a hash of the
 * descriptors that they share, and exchanges the descriptors only if it differs. Confined to the control loop.
 */
public final class DescriptorExchange {
    private final OwnershipContext context;
    private final RangeTable table;
    private final RangeCommitter committer;
    private final RangeClient client;
    private final Rpc rpc;
    private final Queue<NodeId> remainingPeers = new ArrayDeque<>();
    private final Map<NodeId, OwnershipRpc.Digest> digestsByPeer = new HashMap<>();
    private boolean sharing;

    public DescriptorExchange(
            OwnershipContext context, RangeTable table, RangeCommitter committer, RangeClient client, Rpc rpc) {
        this.context = context;
        this.table = table;
        this.committer = committer;
        this.client = client;
        this.rpc = rpc;
    }

    public void start(PublishedRanges publishedRanges) {
        publishedRanges.addListener(digestsByPeer::clear);
        context.clusterView().addListener(digestsByPeer::clear);
        rpc.register(OwnershipRpc.GET_DIGEST, (sender, _, reply) -> reply.accept(getDigest(sender.getNodeId())));
        context.environment()
                .loop()
                .scheduleRepeatedly(context.settings().exchangeInterval(), this::compareWithNextPeer);
    }

    private void compareWithNextPeer() {
        Member peer = selectNextPeer();
        if (peer == null) {
            return;
        }
        rpc.call(
                OwnershipRpc.GET_DIGEST,
                peer.address(),
                Empty.INSTANCE,
                context.settings().exchangeInterval(),
                (_, digest) -> {
                    if (!digest.equals(getDigest(peer.id()))) {
                        shareDescriptors(peer.id());
                    }
                });
    }

    private @Nullable Member selectNextPeer() {
        if (remainingPeers.isEmpty()) {
            table.getRanges().stream()
                    .filter(range -> range.getRole() == Role.OWNER)
                    .flatMap(range ->
                            context.getWitnessRacks().stream().flatMap(rack -> listCoOwners(range, rack).stream()))
                    .distinct()
                    .filter(owner -> context.findPeer(owner) != null)
                    .forEach(remainingPeers::add);
        }
        return remainingPeers.isEmpty() ? null : context.findPeer(remainingPeers.remove());
    }

    /** At most one exchange waits for a commit, so a stalled disk does not make them pile up. */
    private void shareDescriptors(NodeId peer) {
        if (!sharing) {
            sharing = true;
            listSharedRanges(peer).forEach(range -> client.shareOnce(range, peer));
            committer.runAfterCommit(() -> sharing = false);
        }
    }

    private OwnershipRpc.Digest getDigest(NodeId peer) {
        return digestsByPeer.computeIfAbsent(peer, this::computeDigest);
    }

    private OwnershipRpc.Digest computeDigest(NodeId peer) {
        // Coalescing makes the hash independent of where either node happens to have split its ranges.
        IntervalMap<RangeDescriptor> descriptors = new IntervalMap<>(RangeDescriptor.UNKNOWN);
        listSharedRanges(peer).forEach(range -> descriptors.put(range.getTokens(), range.getDescriptor()));
        byte[] encoded = new RangeBatch<>(descriptors.getIntervals(TokenRange.ALL)).toBytes();
        return new OwnershipRpc.Digest(Hashing.xxh3_64().hashBytesToLong(encoded));
    }

    private List<LocalRange> listSharedRanges(NodeId peer) {
        Member member = context.findPeer(peer);
        if (member == null) {
            return List.of();
        }
        return table.getRanges().stream()
                .filter(range -> range.getRole() == Role.OWNER
                        && listCoOwners(range, member.rack()).contains(peer))
                .toList();
    }

    /**
     * Returns the owner that the descriptor names for {@code rack}, and the one that the token map suggests. After a long
     * absence, every named owner may have departed or forgotten the range, and only the latter knows what has changed.
     */
    private List<NodeId> listCoOwners(LocalRange range, int rack) {
        NodeId owner = range.getDescriptor().getEntry(rack).owner();
        TokenMap tokenMap = context.clusterView().getTokenMap();
        return tokenMap.getNodeCount(rack) == 0
                ? List.of(owner)
                : List.of(owner, tokenMap.getTarget(range.getTokens().first(), rack));
    }
}
