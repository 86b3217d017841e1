package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyRequest;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.resp.protocol.CommandException;

/** The expiry and the event time of a write. It is reused with its {@link Request}. */
public final class WriteOptions {
    private long expiryMillis;
    private boolean expiryRelative;
    private boolean hasEventTime;
    private long eventTimeMillis;

    void clear() {
        expiryMillis = VersionedValue.NO_EXPIRY;
        expiryRelative = false;
        hasEventTime = false;
    }

    /**
     * Parses {@code [EX | PX | EXAT | PXAT n] [EVENTTIME ms]} from {@code firstIndex}, in any order. The second option is unknown if the
     * event time is already set. As in Redis, the last value of a repeated option counts.
     */
    public void parseOptions(Request request, int firstIndex) {
        ExpiryOption chosen = null;
        int expiryIndex = 0;
        int eventTimeIndex = 0;
        for (int index = firstIndex; index < request.getArgumentCount(); index += 2) {
            if (!hasEventTime && request.getRawArguments().isKeyword(index, "eventtime")) {
                eventTimeIndex = index + 1;
            } else {
                ExpiryOption option = ExpiryOption.parseName(request, index);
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
        if (chosen != null) {
            parseExpiry(request, expiryIndex, chosen);
        }
        if (eventTimeIndex > 0) {
            parseEventTime(request, eventTimeIndex);
        }
    }

    public void parseExpiry(Request request, int index, ExpiryOption option) {
        expiryMillis = option.parseMillis(request, index);
        expiryRelative = option.isRelative();
    }

    public void parseEventTime(Request request, int index) {
        eventTimeMillis = request.getLong(index);
        hasEventTime = true;
    }

    boolean hasEventTime() {
        return hasEventTime;
    }

    public long getEventTimeMillis() {
        return eventTimeMillis;
    }

    public Expiry getExpiry() {
        return new Expiry(expiryMillis, expiryRelative);
    }

    void prepareRequest(KeyRequest request) {
        if (hasEventTime) {
            request.prepareSetNewer(eventTimeMillis, expiryMillis, expiryRelative);
        } else {
            request.prepareSet(expiryMillis, expiryRelative);
        }
    }
}
