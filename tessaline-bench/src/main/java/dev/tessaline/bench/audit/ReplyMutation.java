package dev.tessaline.bench.audit;

import dev.tessaline.checker.conditional.KeyCommand;
import dev.tessaline.checker.conditional.KeyReply;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Ways to alter the valid calls of a key so that {@link ReplyCheck} must reject them. */
enum ReplyMutation {
    /** Two increments return the same number. */
    DUPLICATE_INCREMENT,
    /** The last read lacks the last increment. */
    LOST_INCREMENT,
    /** The increment whose result the last read returned was refused. */
    REFUSED_INCREMENT_APPLIED,
    /** The last read has its last token twice. */
    REPEATED_APPEND,
    /** A second SET NX succeeds on a key that nothing can have removed. */
    SECOND_NX_WINNER,
    /** Two SET IFEQ replace the same value. */
    SECOND_IFEQ_WINNER,
    /** A DEL that only sequential calls precede returns the other count. */
    WRONG_DELETE_COUNT;

    private static final KeyReply SUCCESS = KeyReply.ofBoolean(true);
    private static final KeyReply FAILURE = KeyReply.ofBoolean(false);

    /** Returns the mutated calls, or empty if {@code calls} lack what this mutation needs. */
    Optional<List<Call>> applyTo(List<Call> calls) {
        Call lastCall = calls.getLast();
        String lastName = lastCall.isRead() && lastCall.reply() instanceof KeyReply.Value(String name) ? name : null;
        return switch (this) {
            case DUPLICATE_INCREMENT -> {
                List<Call> increments = findUniqueIncrements(calls);
                yield increments.size() < 2
                        ? Optional.empty()
                        : Optional.of(replaceReply(
                                calls,
                                increments.getLast(),
                                new KeyReply.Numeric(getNumber(increments.get(increments.size() - 2)))));
            }
            case LOST_INCREMENT ->
                findIncrementBeforeRead(calls, lastName).map(increment -> {
                    long amount = Long.parseLong(getUpdate(increment).operand());
                    String previousName = Long.toString(getNumber(increment) - amount);
                    return replaceReply(calls, lastCall, new KeyReply.Value(previousName));
                });
            case REFUSED_INCREMENT_APPLIED ->
                findIncrementBeforeRead(calls, lastName)
                        .filter(_ -> calls.stream().noneMatch(Call::isUncertain))
                        .map(increment -> HistoryMutation.replaceCall(
                                calls, increment, increment.withResult("NOQUORUM", increment.endMicros())));
            case REPEATED_APPEND ->
                Optional.ofNullable(lastName)
                        .filter(name -> name.indexOf(KeyCommand.TOKEN_PREFIX) >= 0)
                        .map(name -> name + name.substring(name.lastIndexOf(KeyCommand.TOKEN_PREFIX)))
                        .map(name -> replaceReply(calls, lastCall, new KeyReply.Value(name)));
            case SECOND_NX_WINNER ->
                calls.stream().anyMatch(call -> call.access().canRemoveValue())
                        ? Optional.empty()
                        : addSecondWinner(calls, KeyCommand.Condition.NX);
            case SECOND_IFEQ_WINNER -> addSecondWinner(calls, KeyCommand.Condition.IFEQ);
            case WRONG_DELETE_COUNT ->
                findSequentialDelete(calls)
                        .map(delete -> replaceReply(calls, delete, SUCCESS.equals(delete.reply()) ? FAILURE : SUCCESS));
        };
    }

    /** Returns the increments whose result the key can have had only once. */
    private static List<Call> findUniqueIncrements(List<Call> calls) {
        boolean isNeverRemoved = calls.stream().noneMatch(call -> call.access().canRemoveValue());
        return calls.stream()
                .filter(call -> call.command().equals("INCRBY") && call.reply() instanceof KeyReply.Numeric)
                .filter(call -> isNeverRemoved || getNumber(call) > ValueNames.NUMBER_SPACING)
                .toList();
    }

    private static Optional<Call> findIncrementBeforeRead(List<Call> calls, @Nullable String lastName) {
        return findUniqueIncrements(calls).stream()
                .filter(call -> call.endMicros() < calls.getLast().startMicros()
                        && Long.toString(getNumber(call)).equals(lastName))
                .findFirst();
    }

    private static Optional<List<Call>> addSecondWinner(List<Call> calls, KeyCommand.Condition condition) {
        Predicate<Call> hasCondition =
                call -> call.access().update() != null && getUpdate(call).condition() == condition;
        Set<Optional<String>> replacedNames = calls.stream()
                .filter(hasCondition.and(call -> SUCCESS.equals(call.reply())))
                .map(call -> Optional.ofNullable(getUpdate(call).expectedValue()))
                .collect(Collectors.toSet());
        return calls.stream()
                .filter(hasCondition.and(call -> FAILURE.equals(call.reply())))
                .filter(call -> replacedNames.contains(
                        Optional.ofNullable(getUpdate(call).expectedValue())))
                .findFirst()
                .map(loser -> replaceReply(calls, loser, SUCCESS));
    }

    /** Returns the first DEL with a count, if only one state can precede it. */
    private static Optional<Call> findSequentialDelete(List<Call> calls) {
        List<Call> writes = calls.stream()
                .filter(call -> !call.isRead())
                .sorted(Comparator.comparingLong(Call::startMicros))
                .toList();
        for (int index = 0; index < writes.size(); index++) {
            Call write = writes.get(index);
            boolean overlapsNext =
                    index + 1 < writes.size() && writes.get(index + 1).startMicros() <= write.endMicros();
            if (!write.isSuccessful()
                    || overlapsNext
                    || write.access().hasExpiry()
                    || (write.access().type() == Access.Type.REPORT && index > 0)) {
                break;
            }
            if (write.isDelete() && write.reply() != null) {
                return Optional.of(write);
            }
        }
        return Optional.empty();
    }

    private static KeyCommand getUpdate(Call call) {
        return Objects.requireNonNull(call.access().update());
    }

    private static long getNumber(Call call) {
        return ((KeyReply.Numeric) Objects.requireNonNull(call.reply())).number();
    }

    private static List<Call> replaceReply(List<Call> calls, Call original, KeyReply reply) {
        return HistoryMutation.replaceCall(calls, original, original.withReply(reply));
    }
}
