package dev.tessaline.simulator.client;

import dev.tessaline.checker.Outcome;
import dev.tessaline.checker.conditional.KeyReply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Tells from the calls on one key whether a SETNEWER must have been applied, or must have been ignored, in every order of
 * the calls that overlap it. Its reply does not say.
 */
final class ReportBounds {
    /** Each write above a report raises the floor by some microseconds. */
    private static final long MAX_FLOOR_DRIFT_MILLIS = 10;

    private final LongSupplier maxWriteTimeMillis;
    private final List<Long> sentEventTimesMillis = new ArrayList<>();
    private long ignoredBelowMillis;
    private boolean reportWasRead;

    /** The resets that are in progress or uncertain, or have lowered the floor. */
    private int possibleResetCount;

    /** {@code maxWriteTimeMillis} bounds the cluster time of every write so far. */
    ReportBounds(LongSupplier maxWriteTimeMillis) {
        this.maxWriteTimeMillis = maxWriteTimeMillis;
    }

    /** Returns whether the key is known to have held a report, so that it is never purged. */
    boolean hasReadReport() {
        return reportWasRead;
    }

    void recordRead(long eventTimeMillis) {
        reportWasRead = true;
        ignoredBelowMillis = Math.max(ignoredBelowMillis, eventTimeMillis);
    }

    void recordRestore(long eventTimeMillis) {
        sentEventTimesMillis.add(eventTimeMillis);
    }

    /** Returns the function that gives the reply of this report once it has succeeded: 1, 0, or an acknowledgement. */
    Supplier<KeyReply> beginReport(long eventTimeMillis) {
        sentEventTimesMillis.add(eventTimeMillis);
        boolean superseded = eventTimeMillis < ignoredBelowMillis;
        boolean permanent = reportWasRead;
        return () -> {
            if (permanent) {
                ignoredBelowMillis = Math.max(ignoredBelowMillis, eventTimeMillis);
            }
            if (superseded && possibleResetCount == 0) {
                return KeyReply.ofBoolean(false);
            }
            long rivalCount = sentEventTimesMillis.stream()
                    .filter(millis -> millis + MAX_FLOOR_DRIFT_MILLIS >= eventTimeMillis)
                    .count();
            return rivalCount == 1 && eventTimeMillis > maxWriteTimeMillis.getAsLong()
                    ? KeyReply.ofBoolean(true)
                    : new KeyReply.Acknowledgement();
        };
    }

    void beginReset(Call call) {
        possibleResetCount++;
        call.addListener(() -> {
            if (call.getOutcome() == Outcome.REFUSED || call.getReply().equals(KeyReply.ofBoolean(false))) {
                possibleResetCount--;
            }
        });
    }
}
