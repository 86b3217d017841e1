package dev.tessaline.bench.audit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the calls on one key have a sequential order that respects real time, pipeline order and the rules in
 * docs/commands.md. The calls are an {@link OriginHistory}. The key starts without a value. Confined to one thread.
 *
 * <p>The search sweeps over time and keeps every reachable {@link State}. When a call ends, each state is extended by
 * open calls until it includes that call; a violation is a call that leaves no state.
 *
 * <p>Refused writes are omitted, so a read of their value is a violation. Values are unique, so an uncertain write either
 * was read, and took effect before that read ended, or can be omitted. Only uncertain removals stay available without
 * limit, each to explain one disappearance of the value. An uncertain report that a write replaced before any read
 * can still make the key ignore earlier reports.
 */
final class OrderSearch {
    /** A call that must take effect. */
    private static final class Step {
        final Call call;
        final @Nullable Step predecessor;
        int slot;
        boolean ended;

        Step(Call call, @Nullable Step predecessor) {
            this.call = call;
            this.predecessor = predecessor;
        }
    }

    private record Event(long timeMicros, boolean isEnd, Step step) {}

    /** The key's value, and the highest event time that has taken effect. */
    private record Register(long digest, long expiresAtMillis, long eventTimeMillis) {}

    /** A register, and the slots of the open calls that have already taken effect. */
    private record State(Register register, BitSet appliedSlots) {}

    private final long maxSkewMillis;
    private final List<Event> events = new ArrayList<>();
    private final List<Call> uncertainRemovals = new ArrayList<>();
    private final List<Call> unreadReports = new ArrayList<>();
    private final List<Step> openSteps = new ArrayList<>();
    private final BitSet usedSlots = new BitSet();

    /** Each reachable state, with the fewest uncertain removals that lead to it. */
    private Map<State, Integer> states =
            Map.of(new State(new Register(Access.ABSENT, Access.NO_TIME, Access.NO_TIME), new BitSet()), 0);

    private OrderSearch(long maxSkewMillis) {
        this.maxSkewMillis = maxSkewMillis;
    }

    /** Returns the first call that no order explains, if no node's clock was wrong by more than {@code maxSkewMillis}. */
    static Optional<Call> findViolation(List<Call> calls, long maxSkewMillis) {
        OrderSearch search = new OrderSearch(maxSkewMillis);
        search.createEvents(calls);
        return search.sweepEvents();
    }

    private void createEvents(List<Call> calls) {
        Map<Long, Long> firstReadEnds = new HashMap<>();
        calls.stream()
                .filter(call ->
                        call.isRead() && call.isSuccessful() && call.access().digest() != Access.ABSENT)
                .forEach(call -> firstReadEnds.merge(call.access().digest(), call.endMicros(), Math::min));
        boolean hasPlainWrites = calls.stream().anyMatch(call -> call.access().type() == Access.Type.WRITE);
        Map<Long, Step> lastStepByPipeline = new HashMap<>();
        for (Call call : calls) {
            Step predecessor = lastStepByPipeline.get(call.pipelineId());
            if (call.isSuccessful()) {
                lastStepByPipeline.put(call.pipelineId(), addStep(call, predecessor));
            } else if (call.isUncertain() && !call.isRead()) {
                Long readEnd = firstReadEnds.get(call.access().digest());
                if (readEnd != null) {
                    addStep(call.withResult(call.result(), Math.max(readEnd, call.startMicros())), predecessor);
                } else if (call.access().canRemoveValue()) {
                    uncertainRemovals.add(call);
                } else if (call.access().type() == Access.Type.REPORT && hasPlainWrites) {
                    unreadReports.add(call);
                }
            }
        }
        events.sort(Comparator.comparingLong(Event::timeMicros).thenComparing(Event::isEnd));
    }

    private Step addStep(Call call, @Nullable Step predecessor) {
        Step step = new Step(call, predecessor);
        events.add(new Event(call.startMicros(), false, step));
        events.add(new Event(call.endMicros(), true, step));
        return step;
    }

    private Optional<Call> sweepEvents() {
        for (Event event : events) {
            Step step = event.step();
            if (event.isEnd()) {
                states = findStatesAfter(step);
                if (states.isEmpty()) {
                    return Optional.of(step.call);
                }
                step.ended = true;
                openSteps.remove(step);
            } else {
                step.slot = usedSlots.nextClearBit(0);
                openSteps.add(step);
            }
            usedSlots.flip(step.slot);
        }
        return Optional.empty();
    }

    private Map<State, Integer> findStatesAfter(Step ending) {
        long availableRemovals = uncertainRemovals.stream()
                .filter(call -> call.startMicros() <= ending.call.endMicros())
                .count();
        Map<State, Integer> result = new HashMap<>();
        Map<State, Integer> visited = new HashMap<>();
        Deque<Map.Entry<State, Integer>> queue = new ArrayDeque<>(states.entrySet());
        while (!queue.isEmpty()) {
            State state = queue.getFirst().getKey();
            int removalCount = queue.removeFirst().getValue();
            if (removalCount > availableRemovals || visited.getOrDefault(state, Integer.MAX_VALUE) <= removalCount) {
                continue;
            }
            visited.put(state, removalCount);
            if (state.appliedSlots().get(ending.slot)) {
                result.put(new State(state.register(), flipSlot(state, ending)), removalCount);
                continue;
            }
            for (Step step : findNextSteps(state)) {
                State next = new State(applyAccess(state.register(), step.call.access()), flipSlot(state, step));
                queue.add(Map.entry(next, removalCount + (needsRemoval(state.register(), step.call) ? 1 : 0)));
                if (mayYieldToUnreadReport(step.call)) {
                    queue.add(Map.entry(new State(state.register(), flipSlot(state, step)), removalCount));
                }
            }
        }
        return result;
    }

    /** A read of the present value changes nothing, so applying it first loses no order. */
    private List<Step> findNextSteps(State state) {
        List<Step> steps = new ArrayList<>();
        for (Step step : openSteps) {
            if (isApplied(state, step) || (step.predecessor != null && !isApplied(state, step.predecessor))) {
                continue;
            }
            if (step.call.isRead() && matchesRead(state.register(), step.call)) {
                return List.of(step);
            }
            if (!step.call.isRead() || step.call.access().digest() == Access.ABSENT) {
                steps.add(step);
            }
        }
        return steps;
    }

    private boolean matchesRead(Register register, Call read) {
        boolean expiredOnEveryClock = register.expiresAtMillis() != Access.NO_TIME
                && register.expiresAtMillis() < read.startMicros() / 1000 - maxSkewMillis;
        long digest = read.access().digest();
        return !expiredOnEveryClock
                && (digest == Access.PRESENT ? register.digest() != Access.ABSENT : register.digest() == digest);
    }

    private boolean mayYieldToUnreadReport(Call call) {
        return call.access().type() == Access.Type.REPORT
                && unreadReports.stream()
                        .anyMatch(report -> report.startMicros() <= call.endMicros()
                                && report.access().eventTimeMillis()
                                        > call.access().eventTimeMillis());
    }

    private boolean needsRemoval(Register register, Call call) {
        boolean expiredOnSomeClock = register.expiresAtMillis() != Access.NO_TIME
                && register.expiresAtMillis() <= call.endMicros() / 1000 + maxSkewMillis;
        return call.isRead()
                && call.access().digest() == Access.ABSENT
                && register.digest() != Access.ABSENT
                && !expiredOnSomeClock;
    }

    private static Register applyAccess(Register register, Access access) {
        boolean replacesValue = switch (access.type()) {
            case WRITE -> true;
            case REPORT -> access.eventTimeMillis() > register.eventTimeMillis();
            case READ -> access.digest() == Access.ABSENT;
            case UPDATE -> false;
        };
        long eventTimeMillis = Math.max(register.eventTimeMillis(), access.eventTimeMillis());
        return replacesValue ? new Register(access.digest(), access.expiresAtMillis(), eventTimeMillis) : register;
    }

    private static boolean isApplied(State state, Step step) {
        return step.ended || state.appliedSlots().get(step.slot);
    }

    private static BitSet flipSlot(State state, Step step) {
        BitSet slots = (BitSet) state.appliedSlots().clone();
        slots.flip(step.slot);
        return slots;
    }
}
