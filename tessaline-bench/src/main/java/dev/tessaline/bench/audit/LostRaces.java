package dev.tessaline.bench.audit;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Recognizes the errors that docs/conditional-writes.md allows without a fault: a conditional write loses a race, and a
 * blind write erases the history that would show its outcome. A read of its batch may fail with it, if the read's pipeline
 * also writes the key.
 */
final class LostRaces {
    /** An error that takes longer is a timeout. It is the default time for queries. */
    private static final long MAX_DURATION_MICROS = 1_200_000;

    /** The least time by which a ballot is ahead. Only a write that takes longer can meet a blind SET. */
    private static final long MIN_BALLOT_LEAD_MICROS = 28_000;

    private final Map<String, List<Call>> callsByKey;

    /** {@code calls} must include those that overlap a call to be tested. */
    LostRaces(List<Call> calls) {
        callsByKey = calls.stream()
                .collect(Collectors.groupingBy(call -> call.access().key()));
    }

    boolean isLostRace(Call call) {
        if (!call.isRead()) {
            return isLostWrite(call);
        }
        return call.result().equals("NOQUORUM")
                && getDurationMicros(call) < MAX_DURATION_MICROS
                && listOverlappingCalls(call).stream()
                        .anyMatch(other -> other.pipelineId() == call.pipelineId() && !other.isRead())
                && listOverlappingCalls(call).stream()
                        .anyMatch(other -> other.node().equals(call.node()) && isLostWrite(other));
    }

    private boolean isLostWrite(Call call) {
        if (!call.result().equals("UNCERTAIN")
                || !call.isConditionalWrite()
                || getDurationMicros(call) >= MAX_DURATION_MICROS) {
            return false;
        }
        boolean outlastsLead = getDurationMicros(call) >= MIN_BALLOT_LEAD_MICROS;
        return listOverlappingCalls(call).stream()
                .filter(other ->
                        other.pipelineId() != call.pipelineId() && !other.isRead() && !other.isConditionalWrite())
                .anyMatch(blind -> outlastsLead || blind.access().eventTimeMillis() > blind.startMicros() / 1000);
    }

    private List<Call> listOverlappingCalls(Call call) {
        return callsByKey.getOrDefault(call.access().key(), List.of()).stream()
                .filter(other -> other.startMicros() < call.endMicros() && other.endMicros() > call.startMicros())
                .toList();
    }

    private static long getDurationMicros(Call call) {
        return call.endMicros() - call.startMicros();
    }
}
