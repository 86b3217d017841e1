package dev.tessaline.checker.hash;

import dev.tessaline.checker.conditional.Verdict;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * Searches for a linearization, as Wing and Gong do, with Lowe's memory of visited configurations. Every step follows
 * {@link HashSpecification}, so the two reductions can only lose an order, and never pass a wrong history:
 *
 * <ul>
 *   <li>A read takes place as soon as the state matches its reply.
 *   <li>A configuration is skipped if an equal one that has used a subset of its uncertain calls was visited. Those that
 *       have used the fewest come first.
 * </ul>
 */
final class HashSearch {
    private static final int MAX_VISIT_COUNT = 2_000_000;

    /** The calls with a reply, in the order of the replies, and then the uncertain ones. */
    private final List<HashCall> calls;

    private final int repliedCount;

    /** For each call, the index of the one that precedes it in its pipeline, or -1. */
    private final int[] predecessorIndexes;

    private final long maxLeadMillis;
    private final boolean includesLevel5;
    private final Map<Configuration, List<BitSet>> visitedUncertainCalls = new HashMap<>();
    private final PriorityQueue<Node> openNodes = new PriorityQueue<>(
            Comparator.comparingInt(Node::uncertainCount).thenComparingInt(node -> -node.firstIndex));

    private record Configuration(BitSet doneRepliedCalls, HashState state) {}

    /** {@code firstIndex} is that of the first call that is not done. */
    private record Node(BitSet doneCalls, HashState state, int firstIndex, int uncertainCount) {}

    HashSearch(List<HashCall> history, long maxLeadMillis, boolean includesLevel5) {
        this.includesLevel5 = includesLevel5;
        this.maxLeadMillis = maxLeadMillis;
        calls = history.stream()
                .filter(call -> !call.refused && !isUnusedWatch(call, history))
                .sorted(Comparator.comparingLong(call -> call.replyTick))
                .toList();
        repliedCount = (int) calls.stream().filter(call -> call.reply != null).count();
        predecessorIndexes = calls.stream().mapToInt(this::findPredecessorIndex).toArray();
    }

    Verdict findOrder() {
        addNode(new BitSet(), HashState.INITIAL);
        int furthestIndex = 0;
        for (int visitCount = 0; visitCount < MAX_VISIT_COUNT && !openNodes.isEmpty(); visitCount++) {
            Node node = openNodes.remove();
            if (node.firstIndex >= repliedCount) {
                return new Verdict(Verdict.Kind.LINEARIZABLE, "");
            }
            furthestIndex = Math.max(furthestIndex, node.firstIndex);
            expandNode(node);
        }
        return new Verdict(
                openNodes.isEmpty() ? Verdict.Kind.NOT_LINEARIZABLE : Verdict.Kind.UNDECIDED,
                "no order was found that admits " + calls.get(furthestIndex));
    }

    private static boolean isUnusedWatch(HashCall call, List<HashCall> history) {
        return call.command instanceof HashCommand.Watch(int watchId)
                && history.stream()
                        .noneMatch(other -> !other.refused
                                && other.command instanceof HashCommand.Block block
                                && block.watchId() == watchId);
    }

    /** Only calls that succeed have an order in their pipeline. */
    private int findPredecessorIndex(HashCall call) {
        HashCall previous = call.reply == null ? null : call.previousInPipeline;
        while (previous != null && (previous.reply == null || !calls.contains(previous))) {
            previous = previous.previousInPipeline;
        }
        return previous == null ? -1 : calls.indexOf(previous);
    }

    private void expandNode(Node node) {
        long deadlineTick = calls.get(node.firstIndex).replyTick;
        int[] enabledIndexes = IntStream.range(node.firstIndex, calls.size())
                .filter(index -> !node.doneCalls.get(index)
                        && calls.get(index).callTick < deadlineTick
                        && (predecessorIndexes[index] < 0 || node.doneCalls.get(predecessorIndexes[index])))
                .toArray();
        for (int index : enabledIndexes) {
            if (calls.get(index).command.isRead() && tryExecuteCall(node, index)) {
                return;
            }
        }
        for (int index : enabledIndexes) {
            if (!calls.get(index).command.isRead()) {
                var _ = tryExecuteCall(node, index);
            }
        }
        node.state.listSpontaneousSuccessors().forEach(state -> addNode(node.doneCalls, state));
    }

    /** Returns whether the state admits the reply of the call. */
    private boolean tryExecuteCall(Node node, int index) {
        HashCall call = calls.get(index);
        var specification = new HashSpecification(
                call.reply == null ? Long.MAX_VALUE : call.replyTimeMillis + maxLeadMillis, includesLevel5);
        List<HashState> states = specification.listSuccessors(node.state, call.command, call.reply);
        var doneCalls = (BitSet) node.doneCalls.clone();
        doneCalls.set(index);
        states.forEach(state -> addNode(doneCalls, state));
        return !states.isEmpty();
    }

    private void addNode(BitSet doneCalls, HashState state) {
        BitSet uncertainCalls = doneCalls.get(repliedCount, calls.size());
        List<BitSet> visited = visitedUncertainCalls.computeIfAbsent(
                new Configuration(doneCalls.get(0, repliedCount), state), _ -> new ArrayList<>(1));
        if (visited.stream().noneMatch(earlier -> earlier.stream().allMatch(uncertainCalls::get))) {
            visited.add(uncertainCalls);
            openNodes.add(new Node(doneCalls, state, doneCalls.nextClearBit(0), uncertainCalls.cardinality()));
        }
    }
}
