package dev.tessaline.bench.scale;

import java.util.List;
import java.util.Locale;

/** One experiment. {@code seconds} is how long its fault lasts, or how long its change may take. */
record Step(Kind kind, int seconds) {
    /** See docs/scaling.md for what each kind does. */
    enum Kind {
        START,
        IDLE,
        JOIN_5_LEAVE_2,
        JOIN_50_LEAVE_20,
        CRASH,
        RACK_RESTART,
        RESTART,
        CRASH_LOOP,
        PAUSES,
        LOSS,
        INBOUND_CUT,
        OUTBOUND_CUT,
        RACK_PARTITION,
        HALVES_PARTITION,
        ONE_WAY_PARTITION
    }

    /** Parses {@code KIND:SECONDS}. */
    static Step parse(String text) {
        for (Kind kind : Kind.values()) {
            if (text.toUpperCase(Locale.ROOT).matches(kind + ":[0-9]{1,5}")) {
                return new Step(kind, Integer.parseInt(text.substring(text.indexOf(':') + 1)));
            }
        }
        throw new IllegalArgumentException(
                "a step must be KIND:SECONDS with KIND one of %s, got '%s'".formatted(List.of(Kind.values()), text));
    }

    @Override
    public String toString() {
        return kind + ":" + seconds;
    }
}
