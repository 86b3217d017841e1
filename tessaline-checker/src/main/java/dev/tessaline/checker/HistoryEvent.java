package dev.tessaline.checker;

import org.jspecify.annotations.Nullable;

/**
 * One call or one reply. Its text form is one line with the components in order, separated by spaces, and
 * {@code CALL} for a null outcome.
 *
 * @param operationId pairs a reply with its call; unique per key
 * @param outcome null for a call
 * @param valueId the value that a write stores or a read returned, otherwise {@link HistoryChecker#ABSENT}
 * @param detail the target of a call, or the error text of a reply
 */
public record HistoryEvent(
        long timeNanos,
        int key,
        long operationId,
        OperationType type,
        @Nullable Outcome outcome,
        int valueId,
        String detail) {
    private static final String CALL = "CALL";
    private static final int FIELD_COUNT = 7;

    /** Parses the result of {@link #formatLine}; throws IllegalArgumentException for any other text. */
    public static HistoryEvent parseLine(String line) {
        String[] fields = line.split(" ", FIELD_COUNT);
        if (fields.length != FIELD_COUNT) {
            throw new IllegalArgumentException(
                    "a history line must have %d fields, got '%s'".formatted(FIELD_COUNT, line));
        }
        return new HistoryEvent(
                Long.parseLong(fields[0]),
                Integer.parseInt(fields[1]),
                Long.parseLong(fields[2]),
                OperationType.valueOf(fields[3]),
                fields[4].equals(CALL) ? null : Outcome.valueOf(fields[4]),
                Integer.parseInt(fields[5]),
                fields[6]);
    }

    public String formatLine() {
        return timeNanos + " " + key + " " + operationId + " " + type + " " + (outcome == null ? CALL : outcome) + " "
                + valueId + " " + detail.replace('\n', ' ').replace('\r', ' ');
    }
}
