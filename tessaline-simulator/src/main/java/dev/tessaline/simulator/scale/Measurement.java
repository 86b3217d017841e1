package dev.tessaline.simulator.scale;

import java.time.Duration;

/**
 * One figure of a scenario. {@code name} ends in its unit.
 *
 * @param limit the largest acceptable value, or {@link #NO_LIMIT}
 */
record Measurement(String name, double value, double limit) {
    static final double NO_LIMIT = Double.POSITIVE_INFINITY;

    static Measurement ofSeconds(String name, Duration value, double limitSeconds) {
        return new Measurement(name + "_seconds", value.toMillis() / 1000.0, limitSeconds);
    }

    boolean isWithinLimit() {
        return value <= limit;
    }

    Measurement withPrefix(String prefix) {
        return new Measurement(prefix + "_" + name, value, limit);
    }
}
