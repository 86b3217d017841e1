package dev.tessaline.simulator.schedule;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** The distributions from which a schedule draws. */
record RandomChoices(RandomGenerator generator) {

    boolean drawBoolean(double probability) {
        return generator.nextDouble() < probability;
    }

    /** Returns a value from {@code min} to {@code max}, both included. */
    int drawInt(int min, int max) {
        return generator.nextInt(min, max + 1);
    }

    /** Returns a duration whose logarithm is uniform, so that every order of magnitude is equally likely. */
    Duration drawMillis(double min, double max) {
        return Duration.ofNanos((long) (1e6 * min * StrictMath.pow(max / min, generator.nextDouble())));
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(generator.nextInt(elements.size()));
    }

    <T> List<T> drawSubset(List<T> elements, double probability) {
        return elements.stream().filter(_ -> drawBoolean(probability)).toList();
    }
}
