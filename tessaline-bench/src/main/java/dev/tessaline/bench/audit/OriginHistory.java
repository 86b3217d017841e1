package dev.tessaline.bench.audit;

import dev.tessaline.checker.conditional.KeyCommand;
import dev.tessaline.checker.conditional.KeyReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Reduces the calls on one key to the reads and writes of its value's {@linkplain ValueNames origin}, for {@link
 * OrderSearch}. INCRBY and APPEND keep the origin, the expiry and the order of reports, so every legal order of the calls
 * is also one of the result.
 */
final class OriginHistory {
    private OriginHistory() {}

    /** A conditional write becomes a read of what its reply shows, followed by a write unless its condition failed. */
    static List<Call> reduceCalls(List<Call> calls) {
        List<Call> reduced = new ArrayList<>();
        for (Call call : calls) {
            findPreviousOrigin(call)
                    .ifPresent(digest -> reduced.add(
                            call.withAccess(Access.createRead(call.access().key(), digest))));
            if (call.access().type() != Access.Type.UPDATE && !hasFailedCondition(call)) {
                reduced.add(call);
            }
        }
        return reduced;
    }

    private static OptionalLong findPreviousOrigin(Call call) {
        KeyCommand update = call.access().update();
        if (call.isRead() || call.reply() == null) {
            return OptionalLong.empty();
        }
        if (call.reply() instanceof KeyReply.Value(String name)) {
            return OptionalLong.of(ValueNames.getOriginDigest(name));
        }
        if (!(call.reply() instanceof KeyReply.Numeric(long number))) {
            return OptionalLong.empty();
        }
        if (update == null) {
            return call.isDelete() && number == 0 ? OptionalLong.of(Access.ABSENT) : OptionalLong.empty();
        }
        if (update.type() == KeyCommand.Type.INCRBY) {
            return OptionalLong.of(ValueNames.getOriginDigest(Long.toString(number)));
        }
        return switch (update.condition()) {
            case NONE -> OptionalLong.empty();
            case NX -> number == 1 ? OptionalLong.of(Access.ABSENT) : OptionalLong.empty();
            case XX -> number == 0 ? OptionalLong.of(Access.ABSENT) : OptionalLong.empty();
            case IFEQ ->
                number == 1
                        ? OptionalLong.of(ValueNames.getOriginDigest(update.expectedValue()))
                        : OptionalLong.empty();
        };
    }

    private static boolean hasFailedCondition(Call call) {
        KeyCommand update = call.access().update();
        return update != null
                && switch (call.reply()) {
                    case KeyReply.Value(String oldName) -> !isConditionMet(update, oldName);
                    case KeyReply.Numeric(long number) -> number == 0;
                    case null, default -> false;
                };
    }

    private static boolean isConditionMet(KeyCommand update, @Nullable String oldName) {
        return switch (update.condition()) {
            case NONE -> true;
            case NX -> oldName == null;
            case XX -> oldName != null;
            case IFEQ -> Objects.equals(oldName, update.expectedValue());
        };
    }
}
