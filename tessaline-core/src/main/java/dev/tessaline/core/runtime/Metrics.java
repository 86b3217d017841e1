package dev.tessaline.core.runtime;

import java.util.function.DoubleSupplier;

/**
 * Registers metrics. Thread-safe. Names are Prometheus names without the product prefix or a {@code _total} suffix,
 * and {@code labels} alternates label names and values. Equal names and labels denote one series.
 */
public interface Metrics {
    /** Discards every metric. */
    Metrics NONE = new Metrics() {
        @Override
        public Counter registerCounter(String name, String help, String... labels) {
            return _ -> {};
        }

        @Override
        public Timer registerTimer(String name, String help, String... labels) {
            return _ -> {};
        }

        @Override
        public void registerGauge(String name, String help, DoubleSupplier value, String... labels) {}
    };

    Counter registerCounter(String name, String help, String... labels);

    /** Registers a histogram of durations; {@code name} ends in {@code _seconds}. */
    Timer registerTimer(String name, String help, String... labels);

    /** Registers a gauge whose {@code value} is evaluated on the control loop. */
    void registerGauge(String name, String help, DoubleSupplier value, String... labels);

    /** A thread-safe monotonic counter. */
    @FunctionalInterface
    interface Counter {
        void add(long amount);

        default void increment() {
            add(1);
        }
    }

    /** A thread-safe histogram of durations. */
    @FunctionalInterface
    interface Timer {
        void recordNanos(long durationNanos);

        /** Records {@code count} equal durations. */
        default void recordNanos(long durationNanos, int count) {
            for (int index = 0; index < count; index++) {
                recordNanos(durationNanos);
            }
        }
    }
}
