package dev.tessaline.core.ring;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.ObjIntConsumer;

/**
 * One rack's share of a {@link TokenMap}. Immutable.
 *
 * <p>With n tokens the ring has n + 1 segments: segment i ends at token i, and segment n runs from the last token to
 * the end of the ring and belongs to the same node as segment 0. The tokens of all members are stored whatever their
 * state, and walks skip nodes by state, so the start of a leave shares the token arrays of its predecessor. Nodes are
 * indexed by {@link Placement#PRECEDENCE}, so a walk meets the winner of a token set first.
 */
final class RackRing {
    static final RackRing EMPTY = new RackRing(List.of(), SortedTokens.EMPTY, 0);

    private final List<Placement> placements;
    private final NodeId[] nodeIds;
    private final Map<NodeId, Integer> nodeIndexes = new HashMap<>();
    private final SortedTokens tokens;
    private final boolean[] targetFlags;
    private final double[] ownerships;
    private final long digest;

    private RackRing(List<Placement> placements, SortedTokens tokens, long digest) {
        this.placements = placements;
        this.nodeIds = placements.stream().map(Placement::id).toArray(NodeId[]::new);
        placements.forEach(placement -> nodeIndexes.put(placement.id(), nodeIndexes.size()));
        this.tokens = tokens;
        this.digest = digest;
        this.targetFlags = flagNodesExcept(NodeState.LEAVING);
        this.ownerships = computeOwnerships();
    }

    /** Flags the nodes that are not in {@code skippedState}, or every node if all are. */
    private boolean[] flagNodesExcept(NodeState skippedState) {
        boolean allSkipped = placements.stream().allMatch(placement -> placement.state() == skippedState);
        boolean[] flags = new boolean[placements.size()];
        for (int index = 0; index < flags.length; index++) {
            flags[index] = allSkipped || placements.get(index).state() != skippedState;
        }
        return flags;
    }

    private double[] computeOwnerships() {
        double[] fractions = new double[nodeIds.length];
        double previousToken = Long.MIN_VALUE;
        for (int segment = 0; segment <= tokens.size() && !isEmpty(); segment++) {
            double lastToken = (double) getLastToken(segment);
            fractions[findNode(segment, targetFlags)] += (lastToken - previousToken) * 0x1p-64;
            previousToken = lastToken;
        }
        return fractions;
    }

    /** Returns this ring of {@code rack} with {@code members} updated, or the same instance if none differs. */
    RackRing withMembers(Collection<Member> members, int rack) {
        if (members.stream().allMatch(member -> isCurrent(member, rack))) {
            return this;
        }
        SortedMap<NodeId, Placement> updated = new TreeMap<>();
        placements.forEach(placement -> updated.put(placement.id(), placement));
        long newDigest = digest;
        for (Member member : members) {
            Placement previous = updated.remove(member.id());
            newDigest -= previous == null ? 0 : previous.computeHash();
            if (hasTokens(member, rack)) {
                Placement placement = Placement.of(member);
                updated.put(member.id(), placement);
                newDigest += placement.computeHash();
            }
        }
        List<Placement> newPlacements =
                updated.values().stream().sorted(Placement.PRECEDENCE).toList();
        return new RackRing(newPlacements, updateTokens(newPlacements), newDigest);
    }

    private static boolean hasTokens(Member member, int rack) {
        return member.rack() == rack
                && !member.state().isDeparted()
                && !member.tokens().equals(TokenChoices.NONE);
    }

    private boolean isCurrent(Member member, int rack) {
        int nodeIndex = findNodeIndex(member.id());
        return hasTokens(member, rack)
                ? nodeIndex >= 0 && placements.get(nodeIndex).equals(Placement.of(member))
                : nodeIndex < 0;
    }

    private SortedTokens updateTokens(List<Placement> newPlacements) {
        if (newPlacements.size() > SortedTokens.MAX_NODE_COUNT) {
            throw new IllegalArgumentException("a rack holds at most %d nodes, got %d"
                    .formatted(SortedTokens.MAX_NODE_COUNT, newPlacements.size()));
        }
        int[] newNodeIndexes = new int[nodeIds.length];
        Arrays.fill(newNodeIndexes, SortedTokens.DROPPED);
        SortedMap<Integer, long[]> additions = new TreeMap<>();
        for (int newIndex = 0; newIndex < newPlacements.size(); newIndex++) {
            Placement placement = newPlacements.get(newIndex);
            int oldIndex = findNodeIndex(placement.id());
            if (oldIndex >= 0
                    && placements.get(oldIndex).tokens().equals(placement.tokens())
                    && placements.get(oldIndex).isJoining() == placement.isJoining()) {
                newNodeIndexes[oldIndex] = newIndex;
            } else {
                additions.put(newIndex, placement.computeTokens());
            }
        }
        boolean unchanged = additions.isEmpty() && newPlacements.size() == placements.size();
        return unchanged ? tokens : tokens.merge(newNodeIndexes, additions);
    }

    boolean isEmpty() {
        return nodeIds.length == 0;
    }

    long getDigest() {
        return digest;
    }

    int getNodeCount() {
        return nodeIds.length;
    }

    /** Returns this ring as it will be when its LEAVING nodes have left. */
    RackRing removeLeavingNodes() {
        List<Placement> staying = placements.stream()
                .filter(placement -> placement.state() != NodeState.LEAVING)
                .toList();
        if (staying.size() == placements.size()) {
            return this;
        }
        return new RackRing(
                staying,
                updateTokens(staying),
                staying.stream().mapToLong(Placement::computeHash).sum());
    }

    SortedTokens getTokens() {
        return tokens;
    }

    /** Returns a copy of each node's share of the ring, by node index. */
    double[] copyOwnerships() {
        return ownerships.clone();
    }

    double getOwnership(NodeId id) {
        int nodeIndex = findNodeIndex(id);
        return nodeIndex < 0 ? 0 : ownerships[nodeIndex];
    }

    long getSegmentEnd(long token) {
        return getLastToken(tokens.findCeilingIndex(token));
    }

    NodeId getTarget(long token) {
        return nodeIds[findNode(tokens.findCeilingIndex(token), targetFlags)];
    }

    List<NodeId> getClockwiseNodes(long token, int limit) {
        Set<NodeId> nodes = new LinkedHashSet<>();
        for (int index = tokens.findCeilingIndex(token); nodes.size() < Math.min(limit, nodeIds.length); index++) {
            nodes.add(nodeIds[tokens.getNodeIndex(index)]);
        }
        return List.copyOf(nodes);
    }

    boolean isTarget(NodeId id) {
        int nodeIndex = findNodeIndex(id);
        return nodeIndex >= 0 && targetFlags[nodeIndex];
    }

    boolean hasLostTokens(NodeId id) {
        int nodeIndex = findNodeIndex(id);
        return nodeIndex >= 0
                && Arrays.stream(placements.get(nodeIndex).computeTokens())
                        .anyMatch(token -> !getTarget(token).equals(id));
    }

    /** Returns the ranges that {@code id} is the target of, or would be if it were not LEAVING. They may overlap. */
    List<TokenRange> getTokenRanges(NodeId id) {
        int nodeIndex = findNodeIndex(id);
        if (nodeIndex < 0) {
            return List.of();
        }
        boolean[] flags = targetFlags.clone();
        flags[nodeIndex] = true;
        List<TokenRange> ranges = new ArrayList<>();
        for (long token : placements.get(nodeIndex).computeTokens()) {
            addRangeEndingAt(tokens.findCeilingIndex(token), nodeIndex, flags, ranges);
        }
        addRangeEndingAt(tokens.size(), nodeIndex, flags, ranges);
        return ranges;
    }

    private void addRangeEndingAt(int lastSegment, int nodeIndex, boolean[] flags, List<TokenRange> ranges) {
        if (findNode(lastSegment, flags) == nodeIndex) {
            int firstSegment = lastSegment;
            while (firstSegment > 0 && !flags[tokens.getNodeIndex(firstSegment - 1)]) {
                firstSegment--;
            }
            visitSegments(firstSegment, lastSegment, TokenRange.ALL, (range, _) -> ranges.add(range));
        }
    }

    void forEachTarget(TokenRange bounds, BiConsumer<TokenRange, NodeId> action) {
        forEachRun(
                bounds,
                segment -> findNode(segment, targetFlags),
                _ -> true,
                (range, segment) -> action.accept(range, nodeIds[findNode(segment, targetFlags)]));
    }

    void addPendingRanges(int rack, List<PendingRange> pendingRanges) {
        if (placements.stream().allMatch(placement -> placement.state() == NodeState.NORMAL)) {
            return;
        }
        boolean[] sourceFlags = flagNodesExcept(NodeState.JOINING);
        forEachRun(
                TokenRange.ALL,
                segment -> (long) findNode(segment, sourceFlags) * nodeIds.length + findNode(segment, targetFlags),
                segment -> findNode(segment, sourceFlags) != findNode(segment, targetFlags),
                (range, segment) -> pendingRanges.add(new PendingRange(
                        range,
                        rack,
                        nodeIds[findNode(segment, sourceFlags)],
                        nodeIds[findNode(segment, targetFlags)])));
    }

    /** Visits each maximal run of segments with equal {@code runKey} whose first segment passes {@code filter}. */
    private void forEachRun(
            TokenRange bounds, IntToLongFunction runKey, IntPredicate filter, ObjIntConsumer<TokenRange> action) {
        int endSegment = tokens.findCeilingIndex(bounds.last()) + 1;
        int segment = tokens.findCeilingIndex(bounds.first());
        while (segment < endSegment) {
            int firstSegment = segment++;
            long key = runKey.applyAsLong(firstSegment);
            while (segment < endSegment && runKey.applyAsLong(segment) == key) {
                segment++;
            }
            if (filter.test(firstSegment)) {
                visitSegments(firstSegment, segment - 1, bounds, action);
            }
        }
    }

    /** Passes the segments to {@code action} as one range clipped to {@code bounds}, unless that range is empty. */
    private void visitSegments(
            int firstSegment, int lastSegment, TokenRange bounds, ObjIntConsumer<TokenRange> action) {
        long last = Math.min(getLastToken(lastSegment), bounds.last());
        if (firstSegment == 0) {
            action.accept(new TokenRange(bounds.first(), last), firstSegment);
        } else if (getLastToken(firstSegment - 1) < last) {
            long first = Math.max(getLastToken(firstSegment - 1) + 1, bounds.first());
            action.accept(new TokenRange(first, last), firstSegment);
        }
    }

    private long getLastToken(int segment) {
        return segment < tokens.size() ? tokens.getToken(segment) : Long.MAX_VALUE;
    }

    /** Returns the index of the first flagged node clockwise from {@code segment}. */
    private int findNode(int segment, boolean[] flags) {
        int index = segment;
        while (!flags[tokens.getNodeIndex(index)]) {
            index++;
        }
        return tokens.getNodeIndex(index);
    }

    private int findNodeIndex(NodeId id) {
        return nodeIndexes.getOrDefault(id, -1);
    }
}
