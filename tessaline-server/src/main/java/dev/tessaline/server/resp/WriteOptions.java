package dev.tessaline.server.resp;

import dev.tessaline.core.replication.Expiry;
import dev.tessaline.server.resp.protocol.CommandException;
import java.util.Locale;
import java.util.OptionalLong;

/** The options of a write: {@code [EX | PX | EXAT | PXAT n] [EVENTTIME ms]}, in any order. */
record WriteOptions(Expiry expiry, OptionalLong eventTimeMillis) {
    /** Parses the arguments from {@code firstIndex}. As in Redis, the last value of a repeated option counts. */
    static WriteOptions parse(Request request, int firstIndex, boolean allowsEventTime) {
        ExpiryOption chosen = null;
        int expiryIndex = 0;
        int eventTimeIndex = 0;
        for (int index = firstIndex; index < request.getArgumentCount(); index += 2) {
            String name = request.getKeyword(index).toUpperCase(Locale.ROOT);
            if (allowsEventTime && name.equals("EVENTTIME")) {
                eventTimeIndex = index + 1;
            } else {
                ExpiryOption option = ExpiryOption.parseName(name);
                if (chosen != null && chosen != option) {
                    throw CommandException.createSyntaxError();
                }
                chosen = option;
                expiryIndex = index + 1;
            }
            if (index + 1 == request.getArgumentCount()) {
                throw CommandException.createSyntaxError();
            }
        }
        return new WriteOptions(
                chosen == null ? Expiry.NONE : chosen.parseExpiry(request, expiryIndex),
                eventTimeIndex == 0 ? OptionalLong.empty() : OptionalLong.of(request.getLong(eventTimeIndex)));
    }
}
