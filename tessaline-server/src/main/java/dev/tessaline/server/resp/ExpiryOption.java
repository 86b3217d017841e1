package dev.tessaline.server.resp;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.server.resp.protocol.CommandException;
import java.util.Locale;

/** The ways in which a write states its expiry. */
enum ExpiryOption {
    EX(1000, true),
    PX(1, true),
    EXAT(1000, false),
    PXAT(1, false);

    /** Redis refuses a time to live whose sum with the present time overflows. */
    private static final long MAX_TIME_TO_LIVE_MILLIS = Long.MAX_VALUE - EventTimeWrite.MAX_EVENT_TIME_MILLIS;

    private final long unitMillis;
    private final boolean relative;

    ExpiryOption(long unitMillis, boolean relative) {
        this.unitMillis = unitMillis;
        this.relative = relative;
    }

    /** Returns the expiry that the options from {@code firstIndex} state. */
    static Expiry parseOptions(Request request, int firstIndex) {
        ExpiryOption chosen = null;
        for (int index = firstIndex; index < request.getArgumentCount(); index += 2) {
            ExpiryOption option = parseName(request.getKeyword(index).toUpperCase(Locale.ROOT));
            if (index + 1 == request.getArgumentCount() || (chosen != null && chosen != option)) {
                throw CommandException.createSyntaxError();
            }
            chosen = option;
        }
        return chosen == null ? Expiry.NONE : chosen.parseExpiry(request, request.getArgumentCount() - 1);
    }

    private static ExpiryOption parseName(String name) {
        return switch (name) {
            case "EX", "PX", "EXAT", "PXAT" -> valueOf(name);
            case "NX", "XX", "GET", "KEEPTTL" -> throw CommandException.createConsensusError("the option " + name);
            default -> throw CommandException.createSyntaxError();
        };
    }

    /** Parses the argument at {@code index}. */
    Expiry parseExpiry(Request request, int index) {
        long amount = request.getLong(index);

        if (amount <= 0 || amount > (relative ? MAX_TIME_TO_LIVE_MILLIS : Long.MAX_VALUE) / unitMillis) {
            throw new CommandException("ERR invalid expire time in '%s' command".formatted(request.getKeyword(0)));
        }
        return new Expiry(amount * unitMillis, relative);
    }
}
