package dev.tessaline.server.resp.connection;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The phase of a stop in which cluster clients are redirected while this node still serves. A client that reloads its slot
 * map now never meets a closed port, from which some libraries recover slowly or not at all. Thread-safe.
 */
final class ClientHandover {
    /** A peer that had not heard of the stop would give a redirected client a map that leads back here. */
    private static final Duration GOSSIP_DELAY = Duration.ofMillis(500);

    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_INTERVAL_COUNT = 4;

    private final AtomicBoolean commandReceived = new AtomicBoolean(true);
    private volatile boolean running;

    /** Runs {@code startRedirects}, and blocks until cluster clients have sent nothing for an interval, or until a timeout. */
    void run(Runnable startRedirects) throws InterruptedException {
        Thread.sleep(GOSSIP_DELAY);
        startRedirects.run();
        running = true;
        for (int count = 0; count < MAX_INTERVAL_COUNT && commandReceived.getAndSet(false); count++) {
            Thread.sleep(IDLE_INTERVAL);
        }
    }

    /** Records that a cluster client still uses this node. */
    void recordCommand() {
        if (running) {
            commandReceived.set(true);
        }
    }
}
