package dev.tessaline.checker.conditional;

import dev.tessaline.checker.conditional.ValueTable.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Translates calls into {@link Step}s, and narrows them by what every valid order has in common.
 *
 * <ul>
 *   <li>A value that a reply shows, and that only one SET can have started, proves that this SET took effect before the
 *       reply. Its last token proves the same of one APPEND, and shows the value before it.
 *   <li>Values and tokens that no guard mentions differ only in their length and type. Each class gets one
 *       representative, so that the search does not try their permutations.
 * </ul>
 */
final class HistoryAnalysis {
    final ValueTable values = new ValueTable();
    final List<Step> steps = new ArrayList<>();

    /** The sum of all increments. */
    final long maxIncrease;

    private final Map<Value, List<Step>> writesByValue = new HashMap<>();
    private final NavigableMap<Long, List<Step>> writesByNumber = new TreeMap<>();
    private final Map<String, List<Step>> appendsByToken = new HashMap<>();

    private record ValueClass(long length, boolean numeric, boolean expiring) {}

    HistoryAnalysis(List<KeyCall> calls) throws NoOrderException {
        Map<KeyCall, Step> stepsByCall = new HashMap<>();
        for (KeyCall call : calls) {
            if (!call.isExcluded()) {
                Step step = Step.create(call, values);
                step.predecessor = stepsByCall.get(call.findPredecessor());
                if (step.predecessor != null) {
                    step.pipelined = true;
                    step.predecessor.pipelined = true;
                }
                stepsByCall.put(call, step);
                addStep(step);
            }
        }
        maxIncrease = steps.stream()
                .mapToLong(step -> step.effect instanceof Step.Add(long amount) ? amount : 0)
                .reduce(0, Math::addExact);
        resolveSources();
        replaceUnobservedOperands();
    }

    private void addStep(Step step) {
        if (step.required || !(step.effect instanceof Step.Keep)) {
            steps.add(step);
        }
        if (step.effect instanceof Step.Write write && !write.value().isAbsent()) {
            Value value = write.value();
            (value.number.isPresent()
                            ? writesByNumber.computeIfAbsent(value.number.getAsLong(), _ -> new ArrayList<>())
                            : writesByValue.computeIfAbsent(value, _ -> new ArrayList<>()))
                    .add(step);
        } else if (step.effect instanceof Step.Append(String token)) {
            appendsByToken.computeIfAbsent(token, _ -> new ArrayList<>()).add(step);
        }
    }

    private void resolveSources() throws NoOrderException {
        Set<Step> resolved = new HashSet<>();
        List<Step> observers = new ArrayList<>(steps);
        observers.sort(Comparator.comparingLong(step -> step.deadlineTick));
        // The list grows by the steps that turn out to be required, or get a narrower guard.
        for (int index = 0; index < observers.size(); index++) {
            Step observer = observers.get(index);
            if (observer.required
                    && observer.guard instanceof Guard.Equal(Value value)
                    && !value.isAbsent()
                    && resolved.add(observer)) {
                for (Step cause : new Step[] {resolveSource(observer, value), resolveAppend(observer, value)}) {
                    if (cause != null) {
                        cause.required = true;
                        cause.deadlineTick = Math.min(cause.deadlineTick, observer.deadlineTick);
                        observers.add(cause);
                    }
                }
            }
        }
    }

    private @Nullable Step resolveSource(Step observer, Value value) throws NoOrderException {
        Step source;
        if (values.absent.mayGrowTo(value, maxIncrease) && (maxIncrease > 0 || value.head.isAbsent())) {
            source = value.firstToken == null ? null : findAppend(observer, value.firstToken);
        } else {
            source = selectOnlyCause(observer, findWrites(value), "no SET can have started the value of");
        }
        if (source != null) {
            observer.source = source;
            source.dependentCount++;
            source.lastDependentCallTick = Math.max(source.lastDependentCallTick, observer.getCall().callTick);
        }
        return source;
    }

    private @Nullable Step findAppend(Step observer, String token) throws NoOrderException {
        return selectOnlyCause(
                observer, appendsByToken.getOrDefault(token, List.of()), "no APPEND can have added a token of");
    }

    private @Nullable Step resolveAppend(Step observer, Value value) throws NoOrderException {
        if (value.prefix == null) {
            return null;
        }
        Step append = findAppend(observer, value.text);
        if (append != null) {
            if (!append.guard.admitsValue(value.prefix)) {
                throw new NoOrderException(
                        Verdict.Kind.NOT_LINEARIZABLE,
                        observer.getCall(),
                        "token '%s' follows two different prefixes, one in".formatted(value.text));
            }
            append.guard = new Guard.Equal(value.prefix);
        }
        return append;
    }

    /** Returns null if several of {@code candidates} can precede {@code observer}. */
    private static @Nullable Step selectOnlyCause(Step observer, List<Step> candidates, String failureReason)
            throws NoOrderException {
        List<Step> causes = candidates.stream()
                .filter(step -> !step.equals(observer) && step.getCall().callTick < observer.deadlineTick)
                .limit(2)
                .toList();
        if (causes.isEmpty()) {
            throw new NoOrderException(Verdict.Kind.NOT_LINEARIZABLE, observer.getCall(), failureReason);
        }
        return causes.size() == 1 ? causes.getFirst() : null;
    }

    /** Returns the SETs whose value can grow to {@code value}. */
    private List<Step> findWrites(Value value) {
        if (value.head.isAbsent() || value.head.number.isEmpty()) {
            return writesByValue.getOrDefault(value.head, List.of());
        }
        long number = value.head.number.getAsLong();
        return writesByNumber.subMap(Math.subtractExact(number, maxIncrease), true, number, true).values().stream()
                .flatMap(List::stream)
                .toList();
    }

    private void replaceUnobservedOperands() {
        Set<Value> observedValues = new HashSet<>();
        for (Step step : steps) {
            Value value = switch (step.guard) {
                case Guard.Equal(Value expected) -> expected;
                case Guard.Unequal(Value rejected) -> rejected;
                case Guard.Zero _ -> values.internNumber(0);
                default -> null;
            };
            while (value != null && observedValues.add(value)) {
                value = value.prefix;
            }
        }
        for (Value value : observedValues) {
            (value.prefix == null ? findWrites(value) : appendsByToken.getOrDefault(value.text, List.of()))
                    .forEach(step -> step.observed = true);
        }
        Map<Object, Step.Effect> representatives = new HashMap<>();
        for (Step step : steps) {
            Object effectClass = step.observed ? null : classifyEffect(step.effect);
            if (effectClass != null) {
                step.effect = representatives.computeIfAbsent(effectClass, _ -> step.effect);
            }
        }
    }

    /** Returns null for an effect that has no equivalent. */
    private @Nullable Object classifyEffect(Step.Effect effect) {
        if (effect instanceof Step.Append(String token)) {
            return token.length();
        }
        if (!(effect instanceof Step.Write(Value value, boolean expiring)) || value.isAbsent()) {
            return null;
        }
        boolean numeric = value.number.isPresent();
        if (appendsByToken.isEmpty()) {
            return new ValueClass(0, numeric, expiring);
        }
        return value.hasFixedLength(maxIncrease) ? new ValueClass(value.length, numeric, expiring) : null;
    }
}
