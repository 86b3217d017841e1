package dev.tessaline.core.replication.context;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/**
 * Running totals of how client requests fare on this node, for the controllers that steer load by them. Data loops add to
 * them once per batch or turn; any thread may sample them.
 */
public final class RequestHealth {
    /** What is timed. */
    public enum Stage {
        /** A query or store round that this node coordinated, from its start to its quorum. */
        ROUND,
        /** A round that this node coordinated, from its start to its timeout. */
        FAILED_ROUND,
        /** A query, from entering a peer's queue to that peer's reply: the links and both data loops, without a disk. */
        PEER_QUERY,
        /** A store on the local replica for any coordinator, from its arrival until it is durable. */
        LOCAL_STORE,
        /** A query on the local replica for any coordinator. Only a wait for the disk counts as its duration. */
        LOCAL_QUERY,
        /** The lateness of a timer on a data loop, which stands for the wait of a request in its socket. */
        LOOP_WAIT,
        /** A datagram to the faster of two peers and back. It is timed only on a node that coordinates few rounds. */
        LINK
    }

    /** The number of events and the sum of their durations. Sums may overflow, so only differences have a meaning. */
    public record Total(long count, long durationNanos) {
        public static final Total ZERO = new Total(0, 0);

        public Total add(Total other) {
            return new Total(count + other.count, durationNanos + other.durationNanos);
        }

        public Total subtract(Total earlier) {
            return new Total(count - earlier.count, durationNanos - earlier.durationNanos);
        }
    }

    private record Adders(LongAdder count, LongAdder durationNanos, LongAdder squaredMicros) {}

    private final Map<Stage, Adders> totals = new EnumMap<>(Stage.class);

    private final TimeoutHistory timeouts = new TimeoutHistory();

    public RequestHealth() {
        for (Stage stage : Stage.values()) {
            totals.put(stage, new Adders(new LongAdder(), new LongAdder(), new LongAdder()));
        }
    }

    /** Adds {@code count} events that took {@code durationNanos} in all. */
    public void addEvents(Stage stage, long count, long durationNanos) {
        Adders adders = Objects.requireNonNull(totals.get(stage));
        adders.count.add(count);
        if (durationNanos != 0) {
            adders.durationNanos.add(durationNanos);
            adders.squaredMicros.add(durationNanos / 1000 * (durationNanos / 1000 / Math.max(1, count)));
        }
    }

    /** Returns the sum of the squares of the events' durations in microseconds. Only differences have a meaning. */
    public long getSquaredMicros(Stage stage) {
        return Objects.requireNonNull(totals.get(stage)).squaredMicros.sum();
    }

    public TimeoutHistory getTimeouts() {
        return timeouts;
    }

    public Total getTotal(Stage stage) {
        Adders adders = Objects.requireNonNull(totals.get(stage));
        return new Total(adders.count.sum(), adders.durationNanos.sum());
    }
}
