package dev.tessaline.core.runtime;

/** Validation of numeric parameters. */
public final class Arguments {
    private Arguments() {}

    public static <T extends Comparable<T>> void checkRange(String name, T value, T min, T max) {
        if (value.compareTo(min) < 0 || value.compareTo(max) > 0) {
            throw new IllegalArgumentException("%s must be in [%s, %s], got %s".formatted(name, min, max, value));
        }
    }
}
