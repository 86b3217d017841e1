package dev.tessaline.core.messaging;

import dev.tessaline.core.wire.WireFormatException;

/**
 * A set of wire and disk formats. A cluster has one level: the lowest that all its members support. It is never
 * lowered.
 *
 * <p>Members learn of a raised level at different times. So a node reads every format up to {@link #LATEST} at any
 * time, and writes a format only once {@link LocalProcess#isActive} holds for its level.
 */
public enum FeatureLevel {
    /** The formats of release 0.3.0. */
    LEVEL_1(1),
    /** The formats of release 0.4.0. */
    LEVEL_2(2);

    /** The highest level that this release supports. */
    public static final FeatureLevel LATEST = LEVEL_2;

    private final int number;

    FeatureLevel(int number) {
        this.number = number;
    }

    public static FeatureLevel fromNumber(int number) {
        for (FeatureLevel level : values()) {
            if (level.number == number) {
                return level;
            }
        }
        throw new WireFormatException("feature level must be in [1, %d], got %d".formatted(LATEST.number, number));
    }

    public int getNumber() {
        return number;
    }

    public boolean isAtLeast(FeatureLevel other) {
        return number >= other.number;
    }
}
