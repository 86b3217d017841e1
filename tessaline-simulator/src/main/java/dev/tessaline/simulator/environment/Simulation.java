package dev.tessaline.simulator.environment;

import dev.tessaline.simulator.time.Scheduler;
import java.time.Duration;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One seeded world of hosts. The same seed and the same commands produce the same events. Single-threaded. */
public final class Simulation {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final long seed;
    private final Scheduler scheduler = new Scheduler();
    private final SplittableRandom random;
    private final SimulatedNetwork network;
    private final WallClockRange wallClockRange = new WallClockRange(this::getTrueTimeMillis);
    private @Nullable Consumer<String> logListener;

    public Simulation(long seed) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.network = new SimulatedNetwork(scheduler, random.split());
    }

    /** Adds a host with an empty disk and no process. {@code name} is also its host name. */
    public SimulatedHost addHost(String name) {
        SimulatedHost host = new SimulatedHost(this, name);
        network.addHost(host);
        return host;
    }

    /** Returns the Unix time that a correct clock shows. */
    public long getTrueTimeMillis() {
        return SimulatedHost.START_WALL_TIME_MICROS / 1000 + scheduler.getTime().toMillis();
    }

    public WallClockRange getWallClockRange() {
        return wallClockRange;
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public long getSeed() {
        return seed;
    }

    /** Returns a new generator that derives from the seed. */
    public RandomGenerator createRandom() {
        return random.split();
    }

    public void runFor(Duration duration) {
        scheduler.runFor(duration);
    }

    /**
     * Runs until {@code condition}, evaluated every 10 ms, holds, and returns the elapsed virtual time.
     *
     * @throws AssertionError if it does not hold within {@code timeout}
     */
    public Duration runUntil(String description, Duration timeout, BooleanSupplier condition) {
        Duration startTime = scheduler.getTime();
        if (!scheduler.runUntil(condition, timeout, POLL_INTERVAL)) {
            throw new AssertionError("seed %d: timeout after %s waiting for: %s".formatted(seed, timeout, description));
        }
        return scheduler.getTime().minus(startTime);
    }

    /** Sends the log lines of all hosts, prefixed with virtual time and source, to {@code listener}. */
    public void setLogListener(Consumer<String> listener) {
        logListener = listener;
    }

    public void log(String source, String message) {
        if (logListener != null) {
            logListener.accept(
                    String.format(Locale.ROOT, "%11.6f %-8s %s", scheduler.getTimeNanos() / 1e9, source, message));
        }
    }
}
