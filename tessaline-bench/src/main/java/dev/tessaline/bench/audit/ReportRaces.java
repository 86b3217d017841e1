package dev.tessaline.bench.audit;

import dev.tessaline.checker.conditional.KeyCommand;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Recognizes the one error that docs/conditional-writes.md allows without a fault: a conditional write loses a race, and
 * a report whose event time is ahead erases the history that would show its outcome.
 */
final class ReportRaces {
    /** An error that takes longer is a timeout. It is the default time for queries. */
    private static final long MAX_DURATION_MICROS = 1_200_000;

    private final Map<String, List<Call>> reportsByKey;

    /** {@code calls} must include those that overlap a call to be tested. */
    ReportRaces(List<Call> calls) {
        reportsByKey = calls.stream()
                .filter(call -> call.access().eventTimeMillis() > call.startMicros() / 1000)
                .collect(Collectors.groupingBy(call -> call.access().key()));
    }

    boolean isLostRace(Call call) {
        return call.result().equals("UNCERTAIN")
                && isConditionalWrite(call)
                && call.endMicros() - call.startMicros() < MAX_DURATION_MICROS
                && reportsByKey.getOrDefault(call.access().key(), List.of()).stream()
                        .anyMatch(report -> report.pipelineId() != call.pipelineId()
                                && report.startMicros() < call.endMicros()
                                && report.endMicros() > call.startMicros());
    }

    private static boolean isConditionalWrite(Call call) {
        KeyCommand update = call.access().update();
        return call.isDelete()
                || call.access().type() == Access.Type.UPDATE
                || (update != null && (update.condition() != KeyCommand.Condition.NONE || update.returnsOldValue()));
    }
}
