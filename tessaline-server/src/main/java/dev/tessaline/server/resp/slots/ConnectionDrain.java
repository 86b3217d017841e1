package dev.tessaline.server.resp.slots;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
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
    private volatile boolean running;
    private volatile boolean extended;
    private volatile boolean reloadOverdue;

    /**
     * Runs {@code startRedirects}, and blocks until cluster clients have sent nothing for an interval, and then while {@code
     * needsExtension} holds. Each of the two waits has a timeout.
     */
    public void run(Runnable startRedirects, BooleanSupplier needsExtension) throws InterruptedException {
        Thread.sleep(GOSSIP_DELAY);
        running = true;
        startRedirects.run();
        int intervalCount = 0;
        while (intervalCount < (extended ? MAX_EXTENDED_INTERVAL_COUNT : MAX_INTERVAL_COUNT)
                && commandReceived.getAndSet(false)) {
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
