package dev.tessaline.checker.hash;

import java.util.List;
import java.util.SortedMap;

/** A command on one key, with the name that it has in Redis. The values of fields are decimal integers. */
public sealed interface HashCommand {
    /** Cluster time is always later than this. */
    long MAX_PAST_MILLIS = 1_000_000_000L;

    /** Cluster time is always earlier than this. A key with an expiry between the two may expire at any time. */
    long MIN_FUTURE_MILLIS = 10_000_000_000_000L;

    String getName();

    /** Returns whether the command changes no state. */
    default boolean isRead() {
        return this instanceof ReadFields || this instanceof ReadExpiry;
    }

    /** The option of {@link Expire}. */
    enum ExpiryCondition {
        NONE,
        NX,
        XX,
        GT,
        LT
    }

    record ReadFields() implements HashCommand {
        @Override
        public String getName() {
            return "HGETALL";
        }
    }

    record ReadExpiry() implements HashCommand {
        @Override
        public String getName() {
            return "PEXPIRETIME";
        }
    }

    record SetFields(SortedMap<String, String> fields) implements HashCommand {
        @Override
        public String getName() {
            return "HSET";
        }
    }

    record SetAbsentField(String field, String value) implements HashCommand {
        @Override
        public String getName() {
            return "HSETNX";
        }
    }

    record DeleteField(String field) implements HashCommand {
        @Override
        public String getName() {
            return "HDEL";
        }
    }

    record IncrementField(String field, long amount) implements HashCommand {
        @Override
        public String getName() {
            return "HINCRBY";
        }
    }

    record ReportFields(long eventTimeMillis, SortedMap<String, String> fields) implements HashCommand {
        @Override
        public String getName() {
            return "HSETNEWER";
        }
    }

    record Expire(long expiresAtMillis, ExpiryCondition condition) implements HashCommand {
        @Override
        public String getName() {
            return "PEXPIREAT";
        }
    }

    record Persist() implements HashCommand {
        @Override
        public String getName() {
            return "PERSIST";
        }
    }

    record Delete() implements HashCommand {
        @Override
        public String getName() {
            return "DEL";
        }
    }

    /** A SET without options. No command reads its value. */
    record SetString() implements HashCommand {
        @Override
        public String getName() {
            return "SET";
        }
    }

    /** {@code watchId} is positive, and unique in its history. */
    record Watch(int watchId) implements HashCommand {
        @Override
        public String getName() {
            return "WATCH";
        }
    }

    /** MULTI, {@code commands} and EXEC. A nil reply counts as a refusal, which is always allowed. */
    record Block(int watchId, List<HashCommand> commands) implements HashCommand {
        public static final int NO_WATCH = 0;

        @Override
        public String getName() {
            return watchId == NO_WATCH ? "EXEC" : "EXEC (watched)";
        }
    }
}
