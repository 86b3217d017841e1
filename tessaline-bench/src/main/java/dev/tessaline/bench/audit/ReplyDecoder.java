package dev.tessaline.bench.audit;

import dev.tessaline.checker.conditional.KeyCommand;
import dev.tessaline.checker.conditional.KeyReply;
import org.jspecify.annotations.Nullable;

/** Translates what a {@link BlockingConnection} has read into what it tells about one key. */
final class ReplyDecoder {
    static final BlockingConnection.ErrorReply NOT_AN_INTEGER = new BlockingConnection.ErrorReply("NOT_AN_INTEGER");

    private ReplyDecoder() {}

    /** An INCRBY that finds no integer has been evaluated, so that error counts as a success. */
    static String decodeResult(DataCommand command, @Nullable Object reply) {
        return reply instanceof BlockingConnection.ErrorReply error
                        && !(error.equals(NOT_AN_INTEGER) && command.name().equals("INCRBY"))
                ? error.code()
                : Call.OK;
    }

    /** Returns null if the successful {@code reply} tells nothing about the key of {@code access}. */
    static @Nullable KeyReply decodeWriteReply(DataCommand command, Access access, @Nullable Object reply) {
        KeyCommand update = access.update();
        if (NOT_AN_INTEGER.equals(reply)) {
            return new KeyReply.NotAnInteger();
        }
        if (update != null && update.returnsOldValue()) {
            return new KeyReply.Value(ValueNames.getName(access.key(), (byte[]) reply));
        }
        return switch (command.name()) {
            case "SET" -> update == null ? null : KeyReply.ofBoolean("OK".equals(reply));
            case "INCRBY", "APPEND", "RESTOREREPORT", "RESETEVENTTIME" -> new KeyReply.Numeric(parseNumber(reply));
            case "DEL" ->
                decodeDeleteCount(parseNumber(reply), command.accesses().size());
            default -> null;
        };
    }

    /** A count between 0 and {@code keyCount} does not tell which keys had a value. */
    private static @Nullable KeyReply decodeDeleteCount(long count, int keyCount) {
        return count > 0 && count < keyCount ? null : new KeyReply.Numeric(count == keyCount ? 1 : count);
    }

    private static long parseNumber(@Nullable Object reply) {
        return Long.parseLong(String.valueOf(reply));
    }
}
