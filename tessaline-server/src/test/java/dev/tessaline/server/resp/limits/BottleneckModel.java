package dev.tessaline.server.resp.limits;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Clients of {@link OperationWindow}s whose operations queue for one link, on virtual time. */
final class BottleneckModel {
    static final Duration TIMEOUT = Duration.ofMillis(1800);

    private final OperationWindow commonWindow = createWindow();
    private final PriorityQueue<Event> events = new PriorityQueue<>(Comparator.comparingLong(Event::timeNanos));
    private final List<Client> clients = new ArrayList<>();
    private long bytesPerSecond;
    private long roundTripNanos;
    private long nowNanos;
    private long linkIdleNanos;
    private long maxLatencyNanos;

    private record Event(long timeNanos, Runnable action) {}

    void setNetwork(long newBytesPerSecond, Duration roundTrip) {
        bytesPerSecond = newBytesPerSecond;
        roundTripNanos = roundTrip.toNanos();
    }

    /** Adds a client that keeps up to {@code depth} operations running. */
    Client addClient(int valueBytes, int depth) {
        return addClient(commonWindow, valueBytes, depth);
    }

    /** Like {@link #addClient}, with a window of its own, as on another node. */
    Client addClientOfOtherNode(int valueBytes, int depth) {
        return addClient(createWindow(), valueBytes, depth);
    }

    private OperationWindow createWindow() {
        return new OperationWindow(32 << 20, TIMEOUT, nowNanos);
    }

    private Client addClient(OperationWindow window, int valueBytes, int depth) {
        Client client = new Client(window, valueBytes, depth);
        clients.add(client);
        client.scheduleStart();
        return client;
    }

    /** Resets the measurements, and runs for {@code duration}. */
    void run(Duration duration) {
        maxLatencyNanos = 0;
        clients.forEach(client -> client.servedBytes = 0);
        long endNanos = nowNanos + duration.toNanos();
        while (events.element().timeNanos < endNanos) {
            Event event = events.remove();
            nowNanos = event.timeNanos;
            event.action.run();
        }
        nowNanos = endNanos;
    }

    Duration getMaxOperationLatency() {
        return Duration.ofNanos(maxLatencyNanos);
    }

    final class Client {
        private final OperationWindow.Share share;
        private final int valueBytes;
        private final int depth;
        private boolean hasQuorum = true;
        private int runningCount;
        private long servedBytes;

        private Client(OperationWindow window, int valueBytes, int depth) {
            this.share = window.openShare(this::scheduleStart);
            this.valueBytes = valueBytes;
            this.depth = depth;
        }

        void loseQuorum() {
            hasQuorum = false;
        }

        long getServedBytes() {
            return servedBytes;
        }

        private void scheduleStart() {
            events.add(new Event(nowNanos, this::startOperations));
        }

        private void startOperations() {
            while (runningCount < depth) {
                int costBytes = share.tryAcquire(valueBytes);
                if (costBytes == 0) {
                    return;
                }
                runningCount++;
                long startNanos = nowNanos;
                long endNanos = hasQuorum ? transferValue() + roundTripNanos : nowNanos + TIMEOUT.toNanos();
                events.add(new Event(endNanos, () -> finishOperation(costBytes, startNanos)));
            }
        }

        /** Returns when the link has sent the value. */
        private long transferValue() {
            linkIdleNanos = Math.max(linkIdleNanos, nowNanos) + valueBytes * 1_000_000_000L / bytesPerSecond;
            return linkIdleNanos;
        }

        private void finishOperation(int costBytes, long startNanos) {
            if (hasQuorum) {
                servedBytes += valueBytes;
                maxLatencyNanos = Math.max(maxLatencyNanos, nowNanos - startNanos);
                share.recordLatency(false, costBytes, startNanos, nowNanos);
            }
            runningCount--;
            share.release(costBytes);
            startOperations();
        }
    }
}
