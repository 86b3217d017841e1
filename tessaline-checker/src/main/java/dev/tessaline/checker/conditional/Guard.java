package dev.tessaline.checker.conditional;

import dev.tessaline.checker.conditional.ValueTable.Value;

/** The states in which a {@link Step} can take place. */
sealed interface Guard {
    record Any() implements Guard {}

    record Present() implements Guard {}

    record Equal(Value value) implements Guard {}

    record Unequal(Value value) implements Guard {}

    record Length(long length) implements Guard {}

    /** The value is the number 0, or absent. */
    record Zero() implements Guard {}

    record Numeric(boolean numeric) implements Guard {}

    default boolean admitsValue(Value actual) {
        return switch (this) {
            case Any _ -> true;
            case Present _ -> !actual.isAbsent();
            case Equal(Value value) -> actual.equals(value);
            case Unequal(Value value) -> !actual.equals(value);
            case Length(long length) -> actual.length == length;
            case Zero _ -> actual.number.orElse(1) == 0;
            case Numeric(boolean numeric) -> actual.number.isPresent() == numeric;
        };
    }
}
