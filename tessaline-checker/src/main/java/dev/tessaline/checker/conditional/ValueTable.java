package dev.tessaline.checker.conditional;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Interns the values of one history, so that equal values are one object and share the memory of their prefixes. */
final class ValueTable {
    /** The state of a key without a value, and the head of a value that has only tokens. */
    final Value absent = new Value(null, "");

    private final Map<String, Value> heads = new HashMap<>(Map.of("", absent));

    /** A head, which is the value of a SET or a number, or another value followed by one token. */
    static final class Value {
        final @Nullable Value prefix;

        /** The token after {@code prefix}, or the text of a head. */
        final String text;

        final Value head;
        final @Nullable String firstToken;
        final long length;

        /** What an INCRBY adds to, which is 0 for an absent key. */
        final OptionalLong number;

        private final Map<String, Value> extensions = new HashMap<>();

        private Value(@Nullable Value prefix, String text) {
            this.prefix = prefix;
            this.text = text;
            this.head = prefix == null ? this : prefix.head;
            this.firstToken = prefix == null ? null : Objects.requireNonNullElse(prefix.firstToken, text);
            this.length = text.length() + (prefix == null ? 0 : prefix.length);
            this.number = prefix != null
                    ? OptionalLong.empty()
                    : text.isEmpty() ? OptionalLong.of(0) : KeySpecification.parseInteger(text);
        }

        boolean isAbsent() {
            return length == 0;
        }

        /** Returns whether increments of at most {@code maxIncrease} in total keep the length. */
        boolean hasFixedLength(long maxIncrease) {
            return number.isEmpty()
                    || (number.getAsLong() >= 0
                            && Long.toString(number.getAsLong() + maxIncrease).length() == length);
        }

        Value appendToken(String token) {
            return extensions.computeIfAbsent(token, _ -> new Value(this, token));
        }

        /** Returns whether increments of at most {@code maxIncrease} in total, and appends, can make this {@code target}. */
        boolean mayGrowTo(Value target, long maxIncrease) {
            if (number.isPresent() && target.head.number.isPresent() && !target.head.isAbsent()) {
                long increase = target.head.number.getAsLong() - number.getAsLong();
                return increase >= 0 && increase <= maxIncrease;
            }
            Value ancestor = target;
            while (ancestor.length > length && ancestor.prefix != null) {
                ancestor = ancestor.prefix;
            }
            return ancestor.equals(this);
        }
    }

    Value internValue(@Nullable String text) {
        if (text == null) {
            return absent;
        }
        String[] parts = text.split(String.valueOf(KeyCommand.TOKEN_PREFIX), -1);
        Value value = heads.computeIfAbsent(parts[0], head -> new Value(null, head));
        for (int index = 1; index < parts.length; index++) {
            value = value.appendToken(KeyCommand.TOKEN_PREFIX + parts[index]);
        }
        return value;
    }

    Value internNumber(long number) {
        return internValue(Long.toString(number));
    }
}
