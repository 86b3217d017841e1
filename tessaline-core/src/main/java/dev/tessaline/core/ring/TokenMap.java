package dev.tessaline.core.ring;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Says which node should own each token in each rack. Immutable, and a pure function of the members' ids, racks,
 * states and tokens, whatever the order in which they became known.
 *
 * <p>The <b>target</b> of a token in a rack is the first JOINING or NORMAL node at or after the token, clockwise. If
 * the whole rack is LEAVING, it is the first LEAVING node. Departed and standby members are not in the map. Of the nodes
 * with equal tokens, a NORMAL one precedes a JOINING one, and then the highest {@link TokenSets#precedence} and the lowest id are first.
 */
public final class TokenMap {
    public static final TokenMap EMPTY = new TokenMap(new RackRing[] {RackRing.EMPTY, RackRing.EMPTY, RackRing.EMPTY});

    private final RackRing[] racks;

    /** The latest result of {@link #getTokenRanges}, which a node mostly calls for itself. */
    private volatile Map.@Nullable Entry<NodeId, RangeSet> cachedRanges;

    private TokenMap(RackRing[] racks) {
        this.racks = racks;
    }

    public static TokenMap of(Collection<Member> members) {
        return EMPTY.withMembers(members);
    }

    public TokenMap withMember(Member member) {
        return withMembers(List.of(member));
    }

    /** Replaces whatever the map holds for the ids of {@code members}. Returns this instance if that changes nothing. */
    public TokenMap withMembers(Collection<Member> members) {
        RackRing[] updated = new RackRing[racks.length];
        Arrays.setAll(updated, rack -> racks[rack].withMembers(members, rack));
        return Arrays.equals(updated, racks) ? this : new TokenMap(updated);
    }

    /** Returns the number of JOINING, NORMAL and LEAVING nodes in {@code rack}. */
    public int getNodeCount(int rack) {
        return racks[rack].getNodeCount();
    }

    /** Returns the node that should own {@code token} in {@code rack}, which must have a node. */
    public NodeId getTarget(long token, int rack) {
        RackRing ring = racks[rack];
        if (ring.isEmpty()) {
            throw new IllegalStateException("rack %d has no node, so token %d has no target".formatted(rack, token));
        }
        return ring.getTarget(token);
    }

    /** Returns the first token of any node at or after {@code token}, or the end of the ring. Tokens with one result move together. */
    public long getSegmentEnd(long token) {
        long end = Long.MAX_VALUE;
        for (RackRing ring : racks) {
            end = Math.min(end, ring.getSegmentEnd(token));
        }
        return end;
    }

    /** Returns up to {@code limit} distinct nodes of {@code rack} clockwise from {@code token}, LEAVING included. */
    public List<NodeId> getClockwiseNodes(long token, int rack, int limit) {
        return racks[rack].getClockwiseNodes(token, limit);
    }

    /** Visits the parts of {@code range} in ascending order with their target. An empty rack has no parts. */
    public void forEachTarget(TokenRange range, int rack, BiConsumer<TokenRange, NodeId> action) {
        if (!racks[rack].isEmpty()) {
            racks[rack].forEachTarget(range, action);
        }
    }

    /** Returns the tokens whose target is {@code id}. The cost is proportional to that node's token count. */
    public RangeSet getTargetRanges(NodeId id) {
        return Arrays.stream(racks).anyMatch(ring -> ring.isTarget(id)) ? getTokenRanges(id) : RangeSet.EMPTY;
    }

    /** Returns the tokens whose target is {@code id}, or would be if that node were not LEAVING. */
    public RangeSet getTokenRanges(NodeId id) {
        Map.Entry<NodeId, RangeSet> cached = cachedRanges;
        if (cached == null || !cached.getKey().equals(id)) {
            cached = Map.entry(
                    id,
                    RangeSet.of(Arrays.stream(racks)
                            .flatMap(ring -> ring.getTokenRanges(id).stream())
                            .toList()));
            cachedRanges = cached;
        }
        return cached.getValue();
    }

    /** Returns whether another node is the target of one of the tokens of {@code id}. */
    public boolean hasLostTokens(NodeId id) {
        return Arrays.stream(racks).anyMatch(ring -> ring.hasLostTokens(id));
    }

    /** Returns the fraction of the ring whose target is {@code id}. The fractions of one rack add up to 1. */
    public double getOwnership(NodeId id) {
        return Arrays.stream(racks).mapToDouble(ring -> ring.getOwnership(id)).sum();
    }

    /**
     * Returns the ranges whose target is not the first NORMAL or LEAVING node, by rack and token. Each call scans the
     * racks that have a JOINING or LEAVING node.
     */
    public List<PendingRange> getPendingRanges() {
        List<PendingRange> pendingRanges = new ArrayList<>();
        for (int rack = 0; rack < racks.length; rack++) {
            racks[rack].addPendingRanges(rack, pendingRanges);
        }
        return pendingRanges;
    }

    /** Returns a hash that is equal on two nodes if their maps are. */
    public long getDigest() {
        return Hashing.xxh3_64()
                .hashLongLongLongToLong(racks[0].getDigest(), racks[1].getDigest(), racks[2].getDigest());
    }

    /** Returns a hash of {@link #getPendingRanges}. */
    public long getPendingRangesDigest() {
        HashStream64 stream = Hashing.xxh3_64().hashStream();
        for (PendingRange pending : getPendingRanges()) {
            stream.putLong(pending.range().first()).putLong(pending.range().last());
            stream.putLong(pending.source().value()).putLong(pending.target().value());
        }
        return stream.getAsLong();
    }

    RackRing getRackRing(int rack) {
        return racks[rack];
    }
}
