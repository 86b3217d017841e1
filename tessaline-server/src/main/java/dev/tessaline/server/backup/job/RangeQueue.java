package dev.tessaline.server.backup.job;

import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.IntervalMap;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Hands out tokens, each to one task at a time, until they are done. Thread-safe. */
final class RangeQueue {
    private enum State {
        WAITING,
        RUNNING,
        DONE
    }

    private final IntervalMap<State> states = new IntervalMap<>(State.DONE);
    private final LongUnaryOperator taskEnd;

    /** @param taskEnd returns the last token that a task from a given first token may have */
    RangeQueue(RangeSet ranges, LongUnaryOperator taskEnd) {
        this.taskEnd = taskEnd;
        ranges.getRanges().forEach(range -> states.put(range, State.WAITING));
    }

    /** Returns the range of a new task within {@code candidates}, or null if none of their tokens is waiting. */
    synchronized @Nullable TokenRange takeRange(RangeSet candidates) {
        for (TokenRange candidate : candidates.getRanges()) {
            for (Interval<State> interval : states.getIntervals(candidate)) {
                if (interval.value() == State.WAITING) {
                    long first = interval.range().first();
                    var range = new TokenRange(first, Math.min(interval.range().last(), taskEnd.applyAsLong(first)));
                    states.put(range, State.RUNNING);
                    return range;
                }
            }
        }
        return null;
    }

    /** Returns whether a token of {@code candidates} is waiting or running. */
    synchronized boolean hasUnfinishedRange(RangeSet candidates) {
        return candidates.getRanges().stream()
                .flatMap(candidate -> states.getIntervals(candidate).stream())
                .anyMatch(interval -> interval.value() != State.DONE);
    }

    /** Ends the task of {@code range}. Its tokens outside {@code doneRange} wait again. */
    synchronized void finishRange(TokenRange range, @Nullable TokenRange doneRange) {
        states.put(range, State.WAITING);
        if (doneRange != null) {
            states.put(doneRange, State.DONE);
        }
    }

    synchronized boolean isDone() {
        return !hasUnfinishedRange(RangeSet.ALL);
    }
}
