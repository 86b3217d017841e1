package dev.tessaline.simulator.check;

import dev.tessaline.checker.History;
import dev.tessaline.checker.HistoryChecker;
import dev.tessaline.checker.InitialState;
import dev.tessaline.checker.Violation;
import dev.tessaline.checker.conditional.KeyHistory;
import dev.tessaline.checker.conditional.Verdict;
import dev.tessaline.checker.hash.HashHistory;
import dev.tessaline.core.store.Key;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Records the history of clients, and reports each kind of violation under the promise that it breaks. */
public final class LinearizabilityChecker {
    private final LongSupplier clockNanos;
    private final Map<Key, RegisterHistory> histories = new LinkedHashMap<>();

    private final Map<Key, KeyHistory> commandHistories = new LinkedHashMap<>();
    private final Map<Key, HashHistory> hashHistories = new LinkedHashMap<>();

    private record RegisterHistory(HistoryChecker checker, History events) {}

    public LinearizabilityChecker(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
    }

    /** Returns the checker in which {@code key} has index 0. */
    public HistoryChecker getChecker(Key key) {
        return histories.computeIfAbsent(key, _ -> {
                    History events = new History();
                    return new RegisterHistory(new HistoryChecker(1, InitialState.ABSENT, clockNanos, events), events);
                })
                .checker;
    }

    /** Returns a history for replies that depend on the state of {@code key}. It is checked when it is finished. */
    public KeyHistory getCommandHistory(Key key) {
        return commandHistories.computeIfAbsent(key, _ -> new KeyHistory());
    }

    /** Like {@link #getCommandHistory}. {@code maxWriteTimeMillis} bounds the cluster time of every write so far. */
    public HashHistory createHashHistory(Key key, LongSupplier maxWriteTimeMillis) {
        var history = new HashHistory(maxWriteTimeMillis);
        hashHistories.put(key, history);
        return history;
    }

    /** Throws if the history of {@code key} so far has a violation. */
    public void checkKey(Key key) {
        RegisterHistory history = histories.get(key);
        if (history != null && history.checker.getViolationCount() > 0) {
            Violation violation = history.checker.getViolations().getFirst();
            throw new CheckFailure(
                    getBrokenPromise(violation.kind()),
                    "key %s: %s%n%s".formatted(key, violation, history.events.describeKey(0)));
        }
    }

    /** Ends, checks and forgets every history. */
    public void finishHistories() {
        histories.forEach((key, history) -> {
            history.checker.finish();
            checkKey(key);
        });
        histories.clear();
        commandHistories.forEach((key, history) -> checkVerdict(key, history.checkLinearizability()));
        commandHistories.clear();
        hashHistories.forEach((key, history) -> checkVerdict(key, history.checkLinearizability(0)));
        hashHistories.clear();
    }

    private static void checkVerdict(Key key, Verdict verdict) {
        if (!verdict.isLinearizable()) {
            throw new CheckFailure(
                    Check.P6_LINEARIZABILITY, "key %s is %s: %s".formatted(key, verdict.kind(), verdict.description()));
        }
    }

    private static Check getBrokenPromise(Violation.Kind kind) {
        return switch (kind) {
            case LOST_WRITE -> Check.P1_DURABLE_WRITE;
            case STALE_READ -> Check.P2_FRESH_READ;
            case REFUSED_WRITE_APPLIED -> Check.P3_REPLY_OUTCOME;
            case REVIVED_KEY -> Check.REVIVED_KEY;
            case UNKNOWN_VALUE, NOT_LINEARIZABLE -> Check.P6_LINEARIZABILITY;
        };
    }
}
