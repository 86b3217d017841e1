package dev.tessaline.server.resp;

import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.resp.protocol.CommandException;
import java.util.Locale;
import java.util.function.LongSupplier;

/** The ways in which a write states its expiry. */
enum ExpiryOption {
    EX(1000, true),
    PX(1, true),
    EXAT(1000, false),
    PXAT(1, false);

    private final long unitMillis;
    private final boolean relative;

    ExpiryOption(long unitMillis, boolean relative) {
        this.unitMillis = unitMillis;
        this.relative = relative;
    }

    /** An expiry as a Unix time, and the relative time that the client stated, or 0 if it stated none. */
    record Expiry(long expiresAtMillis, long timeToLiveMillis) {
        static final Expiry NONE = new Expiry(VersionedValue.NO_EXPIRY, 0);
    }

    /** Returns the expiry that the options from {@code firstIndex} state. */
    static Expiry parseOptions(Request request, int firstIndex, LongSupplier nowMillis) {
        ExpiryOption chosen = null;
        for (int index = firstIndex; index < request.getArgumentCount(); index += 2) {
            ExpiryOption option = parseName(request.getKeyword(index).toUpperCase(Locale.ROOT));
            if (index + 1 == request.getArgumentCount() || (chosen != null && chosen != option)) {
                throw CommandException.createSyntaxError();
            }
            chosen = option;
        }
        return chosen == null
                ? Expiry.NONE
                : chosen.parseExpiry(request, request.getArgumentCount() - 1, nowMillis.getAsLong());
    }

    private static ExpiryOption parseName(String name) {
        return switch (name) {
            case "EX", "PX", "EXAT", "PXAT" -> valueOf(name);
            case "NX", "XX", "GET", "KEEPTTL" -> throw CommandException.createConsensusError("the option " + name);
            default -> throw CommandException.createSyntaxError();
        };
    }

    /** Parses the argument at {@code index}. */
    Expiry parseExpiry(Request request, int index, long nowMillis) {
        long amount = request.getLong(index);
        long baseMillis = relative ? nowMillis : 0;
        if (amount <= 0 || amount > (Long.MAX_VALUE - baseMillis) / unitMillis) {
            throw new CommandException("ERR invalid expire time in '%s' command".formatted(request.getKeyword(0)));
        }
        return new Expiry(baseMillis + amount * unitMillis, relative ? amount * unitMillis : 0);
    }
}
