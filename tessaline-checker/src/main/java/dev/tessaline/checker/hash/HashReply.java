package dev.tessaline.checker.hash;

import java.util.List;
import java.util.Map;

/** The reply to a {@link HashCommand} that was executed. */
public sealed interface HashReply {
    /** The replies without a value. */
    enum Status implements HashReply {
        OK,
        WRONG_TYPE,

        /** Inside a block, the error of a report that wrong clocks have caused. It changes nothing. */
        WRONG_FLOOR
    }

    record Numeric(long number) implements HashReply {}

    record Fields(Map<String, String> values) implements HashReply {}

    /** The replies to the commands of a block. */
    record Sequence(List<HashReply> replies) implements HashReply {}
}
