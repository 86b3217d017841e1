package dev.tessaline.checker.conditional;

import dev.tessaline.checker.conditional.ValueTable.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches depth first for a linearization, as Wing and Gong do, with Lowe's memory of visited configurations. These
 * reductions lose no order:
 *
 * <ul>
 *   <li>A step that changes nothing takes place as soon as its guard holds.
 *   <li>Of interchangeable steps, only the one with the earliest deadline is tried.
 *   <li>A value is not replaced while a step depends on it, nor written if it would have to be replaced too early.
 *   <li>A configuration is skipped if an equal one that has used fewer uncertain steps was visited.
 *   <li>An uncertain INCRBY or APPEND is tried only if it leads towards the guard of another step.
 * </ul>
 *
 * <p>An early wrong choice can hide behind exponentially many later ones. So a search without progress returns to a random
 * ancestor, and goes on with perturbed preferences. It keeps the configurations that have failed, and so stays complete.
 */
final class LinearizationSearch {
    /** The limit on the configurations that are visited without meeting a further deadline. */
    private static final int MAX_VISITS_WITHOUT_PROGRESS = 2_000_000;

    private static final int VISITS_PER_RESTART = 2000;
    private static final int MAX_RESTART_DEPTH_BITS = 10;
    private static final int MAX_RANK_NOISE = 6;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ValueTable values;
    private final long maxIncrease;
    private final Step expiry;

    /** The steps that have a deadline, in its order. */
    private final Step[] steps;

    /** For each index of {@code steps}, the steps from that index on that were called before its deadline. */
    private final Step[][] windows;

    /** The steps without a deadline, grouped by signature, in call order. */
    private final List<List<Step>> uncertainGroups;

    private final Map<Configuration, List<int[]>> visitedUseCounts = new HashMap<>();
    private int rankNoise;
    private boolean prefersSelectiveGuards;

    /**
     * @param firstIndex the index of the first step that is not done
     * @param doneOffsets the later steps that are done, relative to {@code firstIndex}
     */
    private record Configuration(int firstIndex, BitSet doneOffsets, Value value, boolean expiring) {
        boolean isDone(Step step) {
            return step.index < firstIndex || doneOffsets.get(step.index - firstIndex);
        }
    }

    /** A step to take, or to omit, and its rank in the order in which the search tries moves. */
    private record Move(Step step, boolean omitted, int groupIndex, int rank) {}

    private static final class Node {
        final @Nullable Node parent;
        final @Nullable Move move;
        final Configuration configuration;

        /** The number of steps that were taken from each group of uncertain steps. Nodes share the array. */
        final int[] useCounts;

        /** The number of steps that are not done and have a source that is done. */
        final int dependentCount;

        @Nullable
        List<Move> remainingMoves;

        Node(
                @Nullable Node parent,
                @Nullable Move move,
                Configuration configuration,
                int[] useCounts,
                int dependentCount) {
            this.parent = parent;
            this.move = move;
            this.configuration = configuration;
            this.useCounts = useCounts;
            this.dependentCount = dependentCount;
        }
    }

    LinearizationSearch(HistoryAnalysis analysis) {
        values = analysis.values;
        maxIncrease = analysis.maxIncrease;
        expiry = new Step(null, new Guard.Any(), new Step.Write(values.absent, false));
        steps = analysis.steps.stream()
                .filter(step -> step.deadlineTick != KeyCall.NEVER)
                .sorted(Comparator.comparingLong(step -> step.deadlineTick))
                .toArray(Step[]::new);
        IntStream.range(0, steps.length).forEach(index -> steps[index].index = index);
        windows = computeWindows(steps);
        Map<Step.Signature, List<Step>> groups = new LinkedHashMap<>();
        analysis.steps.stream()
                .filter(step -> step.deadlineTick == KeyCall.NEVER)
                .forEach(step -> groups.computeIfAbsent(step.getSignature(), _ -> new ArrayList<>())
                        .add(step));
        uncertainGroups = List.copyOf(groups.values());
    }

    private static Step[][] computeWindows(Step[] steps) {
        Step[] byCall = steps.clone();
        Arrays.sort(byCall, Comparator.comparingLong(step -> step.getCall().callTick));
        TreeSet<Step> window = new TreeSet<>(Comparator.comparingInt(step -> step.index));
        Step[][] windows = new Step[steps.length][];
        int calledCount = 0;
        for (Step first : steps) {
            while (calledCount < byCall.length && byCall[calledCount].getCall().callTick < first.deadlineTick) {
                window.add(byCall[calledCount++]);
            }
            windows[first.index] = window.toArray(Step[]::new);
            window.remove(first);
        }
        return windows;
    }

    List<Step> findOrder() throws NoOrderException {
        Node node = new Node(
                null,
                null,
                new Configuration(0, new BitSet(), values.absent, false),
                new int[uncertainGroups.size()],
                0);
        int furthestIndex = 0;
        int visitCount = 0;
        while (node != null && node.configuration.firstIndex < steps.length) {
            if (node.configuration.firstIndex > furthestIndex) {
                furthestIndex = node.configuration.firstIndex;
                visitCount = 0;
                rankNoise = 0;
            }
            if (node.remainingMoves == null) {
                if (visitCount % VISITS_PER_RESTART == VISITS_PER_RESTART - 1) {
                    node = returnToAncestor(node);
                }
                node.remainingMoves = findMoves(node);
                if (++visitCount > MAX_VISITS_WITHOUT_PROGRESS) {
                    throw new NoOrderException(
                            Verdict.Kind.UNDECIDED, steps[furthestIndex].getCall(), "no order was found that admits");
                }
            }
            if (node.remainingMoves.isEmpty()) {
                node = node.parent;
            } else {
                Node child = applyMove(node, node.remainingMoves.removeLast());
                node = markVisited(child) ? child : node;
            }
        }
        if (node == null) {
            throw new NoOrderException(
                    Verdict.Kind.NOT_LINEARIZABLE, steps[furthestIndex].getCall(), "no order admits");
        }
        List<Step> order = new ArrayList<>();
        for (; node != null && node.move != null; node = node.parent) {
            if (!node.move.omitted) {
                order.add(node.move.step);
            }
        }
        return order.reversed();
    }

    /** The nodes on the way have not failed, so they may be visited again. */
    private Node returnToAncestor(Node descendant) {
        rankNoise = random.nextBoolean() ? 0 : random.nextInt(MAX_RANK_NOISE + 1);
        prefersSelectiveGuards = random.nextBoolean();
        Node node = descendant;
        for (int depth = random.nextInt(2 << random.nextInt(MAX_RESTART_DEPTH_BITS));
                depth > 0 && node.parent != null;
                depth--) {
            Objects.requireNonNull(visitedUseCounts.get(node.configuration)).remove(node.useCounts);
            node = node.parent;
        }
        return node;
    }

    /** Returns false if a visited node has the same configuration and has used no more of any group. */
    private boolean markVisited(Node node) {
        List<int[]> visited = visitedUseCounts.computeIfAbsent(node.configuration, _ -> new ArrayList<>(1));
        if (visited.stream().anyMatch(counts -> isAtMost(counts, node.useCounts))) {
            return false;
        }
        visited.removeIf(counts -> isAtMost(node.useCounts, counts));
        return visited.add(node.useCounts);
    }

    private static boolean isAtMost(int[] counts, int[] limits) {
        for (int index = 0; index < counts.length; index++) {
            if (counts[index] > limits[index]) {
                return false;
            }
        }
        return true;
    }

    /** Returns the moves of {@code node}, the most promising one last. */
    private List<Move> findMoves(Node node) {
        Configuration configuration = node.configuration;
        List<Step> pending = new ArrayList<>();
        for (Step step : windows[configuration.firstIndex]) {
            if (!configuration.isDone(step)) {
                pending.add(step);
            }
        }
        List<Move> moves = new ArrayList<>();
        for (Step step : pending) {
            if (step.effect instanceof Step.Keep && isEnabled(node, step)) {
                moves.add(new Move(step, false, -1, 0));
                return moves;
            }
        }
        Step first = pending.getFirst();
        if (!first.required) {
            moves.add(new Move(first, true, -1, 1));
        }
        Set<Step.Signature> signatures = new HashSet<>();
        for (Step step : pending) {
            if (isEnabled(node, step)
                    && (step.pipelined || step.dependentCount > 0 || signatures.add(step.getSignature()))) {
                moves.add(new Move(step, false, -1, rankStep(node, step, first)));
            }
        }
        if (configuration.expiring && isEnabled(node, expiry)) {
            moves.add(new Move(expiry, false, -1, rankStep(node, expiry, first)));
        }
        addUncertainMoves(node, pending, moves);
        if (rankNoise > 0) {
            moves.replaceAll(move ->
                    new Move(move.step, move.omitted, move.groupIndex, move.rank + random.nextInt(rankNoise + 1)));
        }
        moves.sort(Comparator.comparingInt(Move::rank));
        return moves.reversed();
    }

    private void addUncertainMoves(Node node, List<Step> pending, List<Move> moves) {
        Step first = pending.getFirst();
        List<Move> available = new ArrayList<>();
        List<Step> goals = new ArrayList<>(pending);
        for (int groupIndex = 0; groupIndex < uncertainGroups.size(); groupIndex++) {
            List<Step> group = uncertainGroups.get(groupIndex);
            int useCount = node.useCounts[groupIndex];
            if (useCount < group.size() && group.get(useCount).getCall().callTick < first.deadlineTick) {
                Step step = group.get(useCount);
                if (step.effect instanceof Step.Write) {
                    goals.add(step);
                }
                if (isEnabled(node, step)) {
                    available.add(new Move(step, false, groupIndex, rankStep(node, step, first)));
                }
            }
        }
        Value value = node.configuration.value;
        for (Move move : available) {
            Value result = computeResult(move.step, value);
            if (move.step.effect instanceof Step.Write
                    || goals.stream().anyMatch(goal -> leadsTowards(goal, value, result))) {
                moves.add(move);
            }
        }
    }

    /** Returns whether an INCRBY or APPEND from {@code value} to {@code result} may have to precede {@code goal}. */
    private boolean leadsTowards(Step goal, Value value, Value result) {
        return switch (goal.guard) {
            case Guard.Equal(Value target) -> result.mayGrowTo(target, maxIncrease);
            case Guard.Length(long length) ->
                (result.length <= length || result.number.orElse(0) < 0)
                        && (goal.observed || result.length != value.length || !value.hasFixedLength(maxIncrease));
            case Guard.Zero _ -> result.number.orElse(1) <= 0;
            default -> !goal.guard.admitsValue(value);
        };
    }

    /** Prefers the steps that fit only the present value, then the step that is due, and then those that enable it. */
    private int rankStep(Node node, Step step, Step first) {
        boolean uncertain = step.deadlineTick == KeyCall.NEVER && step.call != null;
        boolean selective = step.guard instanceof Guard.Length
                || step.guard instanceof Guard.Zero
                || (step.guard instanceof Guard.Equal(Value value) && !value.isAbsent());
        if (step.source != null || (prefersSelectiveGuards && selective && step.required)) {
            return step.effect instanceof Step.Write ? 1 : 0;
        }
        if (step.equals(first) || step.equals(first.source)) {
            return 2;
        }
        Value result = computeResult(step, node.configuration.value);
        Step blocked = first.source != null && !node.configuration.isDone(first.source) ? first.source : first;
        if (!blocked.guard.admitsValue(node.configuration.value) && blocked.guard.admitsValue(result)) {
            return uncertain ? 5 : 3;
        }
        return uncertain || !step.required ? 6 : 4;
    }

    private boolean isEnabled(Node node, Step step) {
        Configuration configuration = node.configuration;
        if (!step.guard.admitsValue(configuration.value)
                || (step.predecessor != null && !configuration.isDone(step.predecessor))) {
            return false;
        }
        return (!(step.effect instanceof Step.Write) || node.dependentCount == (step.source == null ? 0 : 1))
                && canServeDependents(configuration, step);
    }

    /** Returns false if a step that needs another value is due before the last dependent of {@code write} is called. */
    private boolean canServeDependents(Configuration configuration, Step write) {
        for (int index = configuration.firstIndex;
                index < steps.length && steps[index].deadlineTick < write.lastDependentCallTick;
                index++) {
            Step step = steps[index];
            if (step.required
                    && !step.equals(write)
                    && !write.equals(step.source)
                    && !configuration.isDone(step)
                    && (step.source != null
                            || step.effect instanceof Step.Write
                            || (step.guard instanceof Guard.Equal(Value value) && value.isAbsent()))) {
                return false;
            }
        }
        return true;
    }

    private Value computeResult(Step step, Value value) {
        return switch (step.effect) {
            case Step.Keep _ -> value;
            case Step.Write write -> write.value();
            case Step.Add(long amount) -> values.internNumber(Math.addExact(value.number.orElseThrow(), amount));
            case Step.Append(String token) -> value.appendToken(token);
        };
    }

    private Node applyMove(Node node, Move move) {
        Configuration previous = node.configuration;
        Step step = move.step;
        int firstIndex = previous.firstIndex;
        BitSet doneOffsets = previous.doneOffsets;
        int[] useCounts = node.useCounts;
        if (step.deadlineTick != KeyCall.NEVER) {
            doneOffsets = (BitSet) doneOffsets.clone();
            doneOffsets.set(step.index - firstIndex);
            int doneCount = doneOffsets.nextClearBit(0);
            doneOffsets = doneOffsets.get(doneCount, doneOffsets.length());
            firstIndex += doneCount;
        } else if (move.groupIndex >= 0) {
            useCounts = useCounts.clone();
            useCounts[move.groupIndex]++;
        }
        Value value = move.omitted ? previous.value : computeResult(step, previous.value);
        boolean expiring = previous.expiring;
        int dependentCount = node.dependentCount - (step.source == null ? 0 : 1) + step.dependentCount;
        if (!move.omitted && step.effect instanceof Step.Write write) {
            expiring = write.expiring();
        }
        return new Node(
                node, move, new Configuration(firstIndex, doneOffsets, value, expiring), useCounts, dependentCount);
    }
}
