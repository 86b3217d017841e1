package dev.tessaline.checker.conditional;

import org.jspecify.annotations.Nullable;

/**
 * A command on one key. A stored value is the value of a SET, or a number, followed by appended tokens. Only a token
 * contains {@link #TOKEN_PREFIX}, so the checker can tell which commands produced a value.
 *
 * @param operand the value of a SET, the token of an APPEND, or the decimal amount of an INCRBY
 * @param expectedValue the argument of {@link Condition#IFEQ}
 * @param expiring whether the value of a SET may expire, which it then may at any time
 * @param optional whether a SET may do nothing although its condition holds, like a report or a revision condition
 */
public record KeyCommand(
        Type type,
        String operand,
        Condition condition,
        @Nullable String expectedValue,
        boolean returnsOldValue,
        boolean expiring,
        boolean optional) {
    public static final char TOKEN_PREFIX = ',';
    public static final KeyCommand GET = create(Type.GET, "");
    public static final KeyCommand EXISTS = create(Type.EXISTS, "");
    public static final KeyCommand DEL = create(Type.DEL, "");

    /** The name of a command. */
    public enum Type {
        GET,
        EXISTS,
        SET,
        DEL,
        INCRBY,
        APPEND
    }

    /** The condition of a SET. */
    public enum Condition {
        NONE,
        NX,
        XX,
        IFEQ
    }

    public static KeyCommand createSet(String value) {
        if (value.isEmpty() || value.indexOf(TOKEN_PREFIX) >= 0) {
            throw new IllegalArgumentException(
                    "value must be nonempty and without '%c', got '%s'".formatted(TOKEN_PREFIX, value));
        }
        return create(Type.SET, value);
    }

    public static KeyCommand createIncrement(long amount) {
        if (amount <= 0) {
            throw new IllegalArgumentException("amount must be positive, got " + amount);
        }
        return create(Type.INCRBY, Long.toString(amount));
    }

    public static KeyCommand createAppend(String token) {
        if (token.lastIndexOf(TOKEN_PREFIX) != 0) {
            throw new IllegalArgumentException(
                    "token must have '%c' at index 0 only, got '%s'".formatted(TOKEN_PREFIX, token));
        }
        return create(Type.APPEND, token);
    }

    private static KeyCommand create(Type type, String operand) {
        return new KeyCommand(type, operand, Condition.NONE, null, false, false, false);
    }

    public KeyCommand withNx() {
        return new KeyCommand(type, operand, Condition.NX, null, returnsOldValue, expiring, optional);
    }

    public KeyCommand withXx() {
        return new KeyCommand(type, operand, Condition.XX, null, returnsOldValue, expiring, optional);
    }

    public KeyCommand withIfEq(String value) {
        return new KeyCommand(type, operand, Condition.IFEQ, value, returnsOldValue, expiring, optional);
    }

    public KeyCommand withGet() {
        return new KeyCommand(type, operand, condition, expectedValue, true, expiring, optional);
    }

    public KeyCommand withExpiry() {
        return new KeyCommand(type, operand, condition, expectedValue, returnsOldValue, true, optional);
    }

    public KeyCommand asOptional() {
        return new KeyCommand(type, operand, condition, expectedValue, returnsOldValue, expiring, true);
    }

    @Override
    public String toString() {
        return type
                + (operand.isEmpty() ? "" : " " + operand)
                + (condition == Condition.NONE ? "" : " " + condition)
                + (expectedValue == null ? "" : " " + expectedValue)
                + (returnsOldValue ? " GET" : "")
                + (expiring ? " (expiring)" : "")
                + (optional ? " (optional)" : "");
    }
}
