package dev.tessaline.bench.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Ways to alter a valid {@link OriginHistory}, which ends with the read-back, so that {@link OrderSearch} must reject it. */
enum HistoryMutation {
    /** The last read finds nothing, although nothing could have removed the value. */
    LOST_WRITE,
    /** The last read returns a value that was overwritten. */
    STALE_READ,
    /** The last read returns a value that was deleted. */
    RESURRECTED_KEY,
    /** The write whose value the last read returned was refused. */
    REFUSED_WRITE_APPLIED,
    /** The last read returns the first of two writes of one pipeline. */
    REORDERED_PIPELINE;

    /** Returns the mutated calls, or empty if {@code calls} lack what this mutation needs. */
    Optional<List<Call>> applyTo(List<Call> calls) {
        Call lastRead = calls.getLast();
        List<Call> writes = calls.stream()
                .filter(call -> !call.isRead() && call.isSuccessful())
                .toList();
        if (!lastRead.isRead()
                || !lastRead.isSuccessful()
                || writes.stream().anyMatch(write -> write.endMicros() >= lastRead.startMicros())) {
            return Optional.empty();
        }
        return switch (this) {
            case LOST_WRITE ->
                writes.isEmpty()
                                || calls.stream().anyMatch(call -> call.access().canRemoveValue())
                        ? Optional.empty()
                        : Optional.of(replaceLastRead(calls, Access.ABSENT));
            case REFUSED_WRITE_APPLIED ->
                writes.stream()
                        .filter(write -> hasValue(write)
                                && write.access().digest() == lastRead.access().digest())
                        .filter(write -> !isRepeated(write, calls))
                        .findFirst()
                        .map(write -> replaceCall(calls, write, write.withResult("NOQUORUM", write.endMicros())));
            case STALE_READ, RESURRECTED_KEY, REORDERED_PIPELINE ->
                findReplacedWrite(writes)
                        .map(write -> replaceLastRead(calls, write.access().digest()));
        };
    }

    private Optional<Call> findReplacedWrite(List<Call> writes) {
        for (int index = writes.size() - 1; index > 0; index--) {
            Call earlier = writes.get(index - 1);
            Call later = writes.get(index);
            boolean ordered = this == REORDERED_PIPELINE
                    ? earlier.pipelineId() == later.pipelineId()
                    : earlier.endMicros() < later.startMicros() && hasValue(later) == (this == STALE_READ);
            if (ordered && hasValue(earlier) && later.access().type() == Access.Type.WRITE) {
                return Optional.of(earlier);
            }
        }
        return Optional.empty();
    }

    private static boolean isRepeated(Call write, List<Call> calls) {
        return calls.stream()
                        .filter(call -> call.access().equals(write.access()))
                        .count()
                > 1;
    }

    private static boolean hasValue(Call call) {
        return call.access().digest() != Access.ABSENT;
    }

    private static List<Call> replaceLastRead(List<Call> calls, long digest) {
        Call read = calls.getLast();
        return replaceCall(
                calls, read, read.withAccess(Access.createRead(read.access().key(), digest)));
    }

    static List<Call> replaceCall(List<Call> calls, Call original, Call replacement) {
        List<Call> mutated = new ArrayList<>(calls);
        mutated.set(calls.indexOf(original), replacement);
        return mutated;
    }
}
