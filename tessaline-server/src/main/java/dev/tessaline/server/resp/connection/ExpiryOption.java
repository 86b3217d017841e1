package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.server.resp.protocol.Arguments;
import dev.tessaline.server.resp.protocol.CommandException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The ways in which a write states its expiry. */
public enum ExpiryOption {
    EX(1000, true),
    PX(1, true),
    EXAT(1000, false),
    PXAT(1, false);

    /** Redis refuses a time to live whose sum with the present time overflows. */
    private static final long MAX_TIME_TO_LIVE_MILLIS = Long.MAX_VALUE - EventTimeWrite.MAX_EVENT_TIME_MILLIS;

    private static final ExpiryOption[] OPTIONS = values();

    private final String keyword = name().toLowerCase(Locale.ROOT);
    private final long unitMillis;
    private final boolean relative;

    ExpiryOption(long unitMillis, boolean relative) {
        this.unitMillis = unitMillis;
        this.relative = relative;
    }

    /** Returns the option that the argument at {@code index} names, or null. */
    public static @Nullable ExpiryOption findOption(Arguments arguments, int index) {
        for (ExpiryOption option : OPTIONS) {
            if (arguments.isKeyword(index, option.keyword)) {
                return option;
            }
        }
        return null;
    }

    boolean isRelative() {
        return relative;
    }

    /** Parses the argument at {@code index}. */
    long parseMillis(Request request, int index) {
        long amount = request.getLong(index);

        if (amount <= 0 || amount > (relative ? MAX_TIME_TO_LIVE_MILLIS : Long.MAX_VALUE) / unitMillis) {
            throw createRangeError(request);
        }
        return amount * unitMillis;
    }

    /** Parses the positive argument at {@code index}. */
    public Expiry parseExpiry(Request request, int index) {
        return new Expiry(parseMillis(request, index), relative);
    }

    /** Like {@link #parseExpiry}, but an argument that is not positive stands for a time that has passed. */
    public Expiry parseSignedExpiry(Request request, int index) {
        long amount = request.getLong(index);
        if (amount < Long.MIN_VALUE / unitMillis) {
            throw createRangeError(request);
        }
        return amount > 0 ? parseExpiry(request, index) : Expiry.ofUnixTime(1);
    }

    private static CommandException createRangeError(Request request) {
        return new CommandException("ERR invalid expire time in '%s' command".formatted(request.getKeyword(0)));
    }
}
