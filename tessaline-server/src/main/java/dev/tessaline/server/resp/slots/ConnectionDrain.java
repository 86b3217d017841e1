package dev.tessaline.server.resp.slots;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * The phase of a stop in which cluster clients are redirected while this node still serves. A client that reloads its slot
 * map now never meets a closed port, from which some libraries recover slowly or not at all. Thread-safe.
 */
public final class ConnectionDrain {
    /** A peer that had not heard of the stop would give a redirected client a map that leads back here. */
    private static final Duration GOSSIP_DELAY = Duration.ofMillis(500);

    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_INTERVAL_COUNT = 4;
    /** With {@link #GOSSIP_DELAY}, outlasts the 5 s between reloads of the slot map that docs/clients.md recommends. */
    private static final int RELOAD_INTERVAL_COUNT = 5;

    private static final int MAX_EXTENDED_INTERVAL_COUNT = 7;

    private final AtomicBoolean commandReceived = new AtomicBoolean(true);
    private final AtomicInteger watchCount = new AtomicInteger();
    private volatile boolean begun;
    private volatile boolean running;
    private volatile boolean extended;
    private volatile boolean reloadOverdue;

    /**
     * Runs {@code startRedirects}, and blocks until cluster clients have no watch and have sent nothing for an interval, and then while {@code
     * needsExtension} holds. Each of the two waits has a timeout.
     */
    public void run(Runnable startRedirects, BooleanSupplier needsExtension) throws InterruptedException {
        begun = true;
        Thread.sleep(GOSSIP_DELAY);
        running = true;
        startRedirects.run();
        int intervalCount = 0;
        while (isInUse() && intervalCount < (extended ? MAX_EXTENDED_INTERVAL_COUNT : MAX_INTERVAL_COUNT)) {
            awaitInterval(++intervalCount);
        }
        while (intervalCount < MAX_EXTENDED_INTERVAL_COUNT && needsExtension.getAsBoolean()) {
            awaitInterval(++intervalCount);
        }
    }

    /**
     * Raises the timeout of a running drain, for a client that should leave by its periodic reload instead of a
     * redirect. Returns whether that reload is still to come.
     */
    boolean extendForReload() {
        if (running) {
            extended = true;
        }
        return !reloadOverdue;
    }

    /** Returns whether {@link #run} has been called, which follows the announcement of the stop to the peers. */
    boolean hasBegun() {
        return begun;
    }

    /** Counts a watch until the result is run. A library that loses the connection of a watch may run its block without it. */
    Runnable registerWatch() {
        watchCount.incrementAndGet();
        return watchCount::decrementAndGet;
    }

    private boolean isInUse() {
        boolean hasWatch = watchCount.get() > 0;
        if (hasWatch) {
            extended = true;
        }
        return commandReceived.getAndSet(false) || hasWatch;
    }

    private void awaitInterval(int intervalNumber) throws InterruptedException {
        Thread.sleep(IDLE_INTERVAL);
        reloadOverdue = intervalNumber >= RELOAD_INTERVAL_COUNT;
    }

    /** Records that a cluster client still uses this node. */
    void recordCommand() {
        if (running) {
            commandReceived.set(true);
        }
    }
}
