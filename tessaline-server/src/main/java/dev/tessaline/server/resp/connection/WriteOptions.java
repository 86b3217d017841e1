package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyRequest;
import dev.tessaline.core.replication.command.Condition;
import dev.tessaline.core.replication.command.ConditionalSet;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.resp.protocol.Arguments;
import dev.tessaline.server.resp.protocol.CommandException;
import java.util.Locale;

/** The options of SET and its relatives. It is reused with its {@link Request}. */
public final class WriteOptions {
    private long expiryMillis;
    private boolean expiryRelative;
    private boolean hasEventTime;
    private long eventTimeMillis;
    /** The argument index of the last of NX, XX, IFEQ, IFNE, GET and KEEPTTL, or 0 if the write is blind. */
    private int conditionalOptionIndex;
    /** The argument index of NX, XX, IFEQ or IFNE, or 0. */
    private int conditionIndex;

    private boolean returnsOldValue;
    private boolean keepsExpiry;

    void clear() {
        expiryMillis = VersionedValue.NO_EXPIRY;
        expiryRelative = false;
        hasEventTime = false;
        conditionalOptionIndex = 0;
        conditionIndex = 0;
        returnsOldValue = false;
        keepsExpiry = false;
    }

    /**
     * Parses {@code [NX | XX | IFEQ value | IFNE value] [GET] [EX n | PX n | EXAT n | PXAT n | KEEPTTL] [EVENTTIME ms]} from {@code
     * firstIndex}, in any order. The last option is unknown if the event time is already set. As in Redis, the last
     * value of a repeated option counts.
     */
    public void parseOptions(Request request, int firstIndex) {
        Arguments arguments = request.getRawArguments();
        ExpiryOption expiryOption = null;
        int expiryIndex = 0;
        int eventTimeIndex = 0;
        int index = firstIndex;
        while (index < arguments.getCount()) {
            ExpiryOption option = ExpiryOption.findOption(arguments, index);
            if (option != null) {
                checkSyntax(expiryOption == null || expiryOption == option);
                expiryOption = option;
                expiryIndex = index + 1;
                index += 2;
            } else if (!hasEventTime && arguments.isKeyword(index, "eventtime")) {
                eventTimeIndex = index + 1;
                index += 2;
            } else {
                index += parseConditionalOption(request, index);
            }
        }
        checkSyntax(index == arguments.getCount() && !(keepsExpiry && expiryOption != null));
        if (expiryOption != null) {
            parseExpiry(request, expiryIndex, expiryOption);
        }
        if (eventTimeIndex > 0) {
            parseEventTime(request, eventTimeIndex);
        }
        if (hasEventTime && isConditional()) {
            throw new CommandException(
                    "ERR the option %s cannot be combined with an event time, which alone decides whether a report is stored"
                            .formatted(
                                    request.getKeyword(conditionalOptionIndex).toUpperCase(Locale.ROOT)));
        }
    }

    /** Returns the number of arguments of the option at {@code index}, with its name. */
    private int parseConditionalOption(Request request, int index) {
        conditionalOptionIndex = index;
        String name = request.getKeyword(index);
        switch (name) {
            case "get" -> returnsOldValue = true;
            case "keepttl" -> keepsExpiry = true;
            case "nx", "xx" -> {
                checkSyntax(conditionIndex == 0 || request.getRawArguments().isKeyword(conditionIndex, name));
                conditionIndex = index;
            }
            case "ifeq", "ifne" -> {
                checkSyntax(conditionIndex == 0);
                conditionIndex = index;
                return 2;
            }
            default -> throw CommandException.createSyntaxError();
        }
        return 1;
    }

    private static void checkSyntax(boolean valid) {
        if (!valid) {
            throw CommandException.createSyntaxError();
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

    public long getEventTimeMillis() {
        return eventTimeMillis;
    }

    public Expiry getExpiry() {
        return new Expiry(expiryMillis, expiryRelative);
    }

    /** Returns whether the write depends on the present record of its key. */
    public boolean isConditional() {
        return conditionalOptionIndex > 0;
    }

    /** Returns the conditional write of the argument at {@code valueIndex}. */
    public ConditionalSet createUpdate(Request request, int valueIndex) {
        Condition condition = switch (conditionIndex == 0 ? "" : request.getKeyword(conditionIndex)) {
            case "nx" -> Condition.IF_ABSENT;
            case "xx" -> Condition.IF_PRESENT;
            case "ifeq" -> Condition.ofEquality(request.getBytes(conditionIndex + 1));
            case "ifne" -> Condition.ofInequality(request.getBytes(conditionIndex + 1));
            default -> Condition.ALWAYS;
        };
        return new ConditionalSet(
                request.getBytes(valueIndex), condition, keepsExpiry ? null : getExpiry(), returnsOldValue);
    }

    /** Makes {@code operation} a blind write of the argument at {@code valueIndex}. */
    public void prepareBlindWrite(Request request, int valueIndex, KeyRequest operation) {
        if (hasEventTime) {
            operation.prepareSetNewer(eventTimeMillis, expiryMillis, expiryRelative);
        } else {
            operation.prepareSet(expiryMillis, expiryRelative);
        }
        request.getRawArguments().copyValue(valueIndex, operation.getRecord());
    }
}
