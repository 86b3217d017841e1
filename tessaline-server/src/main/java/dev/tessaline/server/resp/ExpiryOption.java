package dev.tessaline.server.resp;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.server.resp.protocol.CommandException;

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

    static ExpiryOption parseName(String name) {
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
