package dev.tessaline.checker.hash;

import static dev.tessaline.checker.hash.HashState.NO_TIME;

import dev.tessaline.checker.hash.HashCommand.Block;
import dev.tessaline.checker.hash.HashCommand.Expire;
import dev.tessaline.checker.hash.HashCommand.ReportFields;
import dev.tessaline.checker.hash.HashReply.Status;
import dev.tessaline.checker.hash.HashState.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sequential specification of one call. It can have several results, because the history does not have cluster time.
 *
 * @param maxWriteTimeMillis bounds the cluster time of every write that can precede the call
 * @param includesLevel5 whether the cluster may be at feature level 5, where an HDEL that leaves no field, and every
 *     expiry that has passed, may count as a DEL
 */
record HashSpecification(long maxWriteTimeMillis, boolean includesLevel5) {
    private record Result(HashReply reply, List<HashState> states) {
        Result(HashReply reply, HashState state) {
            this(reply, List.of(state));
        }

        Result(long number, HashState state) {
            this(new HashReply.Numeric(number), state);
        }
    }

    /** Returns the states in which {@code command} can leave {@code state} if it gets {@code reply}, or any reply if null. */
    List<HashState> listSuccessors(HashState state, HashCommand command, @Nullable HashReply reply) {
        if (command instanceof Block block) {
            return listBlockSuccessors(state, block, reply);
        }
        return listStepSuccessors(state, command, reply, Long.MAX_VALUE);
    }

    /** {@code reportTimeMillis} is the event time of the last report before {@code command} in its block. */
    private List<HashState> listStepSuccessors(
            HashState state, HashCommand command, @Nullable HashReply reply, long reportTimeMillis) {
        if (reply == Status.WRONG_FLOOR && command instanceof ReportFields) {
            return List.of(state);
        }
        boolean hasOnlyMarkers = !state.hasValue() && !state.fields().isEmpty();
        return (includesLevel5 && hasOnlyMarkers ? Stream.of(state, state.replaceKey(false)) : Stream.of(state))
                .map(present -> executeCommand(present, command, reportTimeMillis))
                .filter(result -> reply == null || reply.equals(result.reply))
                .flatMap(result -> result.states.stream())
                .toList();
    }

    private List<HashState> listBlockSuccessors(HashState state, Block block, @Nullable HashReply reply) {
        List<HashReply> replies = reply instanceof HashReply.Sequence sequence ? sequence.replies() : List.of();
        if ((block.watchId() != Block.NO_WATCH && !state.validWatchIds().contains(block.watchId()))
                || (reply != null && replies.size() != block.commands().size())) {
            return List.of();
        }
        List<HashState> states = List.of(state);
        long lastReportTimeMillis = Long.MAX_VALUE;
        for (int index = 0; index < block.commands().size(); index++) {
            HashCommand command = block.commands().get(index);
            HashReply commandReply = reply == null ? null : replies.get(index);
            long reportTimeMillis = lastReportTimeMillis;
            states = states.stream()
                    .flatMap(present -> listStepSuccessors(present, command, commandReply, reportTimeMillis).stream())
                    .distinct()
                    .toList();
            lastReportTimeMillis = command instanceof ReportFields report ? report.eventTimeMillis() : reportTimeMillis;
        }
        return states;
    }

    private Result executeCommand(HashState state, HashCommand command, long reportTimeMillis) {
        return switch (command) {
            case HashCommand.ReadExpiry _ -> new Result(state.hasValue() ? state.expiresAtMillis() : -2, state);
            case Expire expire -> executeExpire(state, expire, reportTimeMillis);
            case HashCommand.Persist _ ->
                state.expiresAtMillis() == NO_TIME ? new Result(0, state) : new Result(1, state.withExpiry(NO_TIME));
            case HashCommand.Delete _ -> new Result(state.hasValue() ? 1 : 0, state.replaceKey(false));
            case HashCommand.SetString _ -> new Result(Status.OK, state.replaceKey(true));
            case HashCommand.Watch(int watchId) -> new Result(Status.OK, state.addWatch(watchId));
            default -> state.isString() ? new Result(Status.WRONG_TYPE, state) : executeHashCommand(state, command);
        };
    }

    private Result executeHashCommand(HashState state, HashCommand command) {
        return switch (command) {
            case HashCommand.ReadFields _ -> new Result(new HashReply.Fields(state.getValues()), state);
            case HashCommand.SetFields(var fields) -> {
                HashState next = state;
                for (Map.Entry<String, String> field : fields.entrySet()) {
                    next = next.writeField(field.getKey(), field.getValue());
                }
                yield new Result(
                        next.getValues().size() - (long) state.getValues().size(), next);
            }
            case HashCommand.SetAbsentField(String name, String value) ->
                state.getField(name).value() == null
                        ? new Result(1, state.writeField(name, value))
                        : new Result(0, state);
            case HashCommand.DeleteField(String name) ->
                new Result(state.getField(name).value() == null ? 0 : 1, state.writeField(name, null));
            case HashCommand.IncrementField(String name, long amount) -> {
                long sum = Long.parseLong(
                                Objects.requireNonNullElse(state.getField(name).value(), "0"))
                        + amount;
                yield new Result(sum, state.writeField(name, Long.toString(sum)));
            }
            case ReportFields report -> executeReport(state, report);
            default -> throw new IllegalArgumentException("command must be a hash command, got " + command);
        };
    }

    /** A report that is above the lower bound of a floor may still be below the time of a write. */
    private Result executeReport(HashState state, ReportFields report) {
        long eventTimeMillis = report.eventTimeMillis();
        List<HashState> states = List.of(state);
        for (Map.Entry<String, String> entry : report.fields().entrySet()) {
            Field old = state.getField(entry.getKey());
            boolean winsTie = old.isReport()
                    && eventTimeMillis == old.floorMillis()
                    && entry.getValue().compareTo(Objects.requireNonNull(old.value())) > 0;
            if (winsTie || eventTimeMillis > old.floorMillis()) {
                boolean mayPrecedeWrite = !old.isReport()
                        && old.floorMillis() >= HashCommand.MAX_PAST_MILLIS
                        && eventTimeMillis <= maxWriteTimeMillis;
                var field = new Field(entry.getValue(), eventTimeMillis, true);
                List<HashState> nextStates = new ArrayList<>(mayPrecedeWrite ? states : List.of());
                states.forEach(present -> nextStates.add(present.withField(entry.getKey(), field)));
                states = nextStates;
            }
        }
        return new Result(Status.OK, states);
    }

    /** An expiry that has passed counts as a DEL, unless it is later than the report before it in its block. */
    private Result executeExpire(HashState state, Expire expire, long reportTimeMillis) {
        long newMillis = expire.expiresAtMillis();
        long oldMillis = state.expiresAtMillis();
        boolean satisfied = switch (expire.condition()) {
            case NONE -> true;
            case NX -> oldMillis == NO_TIME;
            case XX -> oldMillis != NO_TIME;
            case GT -> oldMillis != NO_TIME && newMillis > oldMillis;
            case LT -> oldMillis == NO_TIME || newMillis < oldMillis;
        };
        if (!satisfied || !state.hasValue()) {
            return new Result(0, state);
        }
        List<HashState> states = new ArrayList<>();
        if (newMillis > HashCommand.MAX_PAST_MILLIS) {
            states.add(state.withExpiry(newMillis));
        }
        if (newMillis < HashCommand.MIN_FUTURE_MILLIS && newMillis > reportTimeMillis) {
            states.add(state.expireKey());
        }
        if (newMillis < HashCommand.MIN_FUTURE_MILLIS && (newMillis <= reportTimeMillis || includesLevel5)) {
            states.add(state.replaceKey(false));
        }
        return new Result(new HashReply.Numeric(1), states);
    }
}
