package dev.tessaline.core.liveness;

import dev.tessaline.core.ring.NodeId;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the observers that go on probing this node although it answers. Such an observer does not hear it, and is about to accuse it
 * without being able to gossip that. Times are those of a {@link RunningClock}. Not thread-safe.
 */
final class ProbeTracker {
    private static final int SEQUENCE_INTERVALS = 2;
    private static final int REPORT_SPACING_INTERVALS = 10;

    private final long sequenceNanos;
    private final long reportSpacingNanos;
    private final long maxGapMillis;
    private final Map<NodeId, Sequence> sequences = new HashMap<>();
    private long nextReportNanos;
    private boolean unheard;

    private record Sequence(long firstNanos, long lastNanos, long lastUptimeMillis) {}

    ProbeTracker(LivenessSettings settings) {
        this.sequenceNanos = SEQUENCE_INTERVALS * settings.heartbeatInterval().toNanos();
        // An observer that has heard an answer sends no probe for one and a half intervals.
        this.maxGapMillis = settings.heartbeatInterval().toMillis() * 5 / 4;
        this.reportSpacingNanos =
                REPORT_SPACING_INTERVALS * settings.heartbeatInterval().toNanos();
    }

    /** Gaps are measured in the sender's {@code uptimeMillis}, because a local pause would hide them. */
    void recordProbe(NodeId sender, long uptimeMillis, long nowNanos) {
        Sequence sequence = sequences.get(sender);
        if (sequence == null || Math.abs(uptimeMillis - sequence.lastUptimeMillis) > maxGapMillis) {
            sequences.put(sender, new Sequence(nowNanos, nowNanos, uptimeMillis));
            return;
        }
        sequences.put(sender, new Sequence(sequence.firstNanos, nowNanos, uptimeMillis));
        unheard |= sequence.lastNanos - sequence.firstNanos < sequenceNanos
                && nowNanos - sequence.firstNanos >= sequenceNanos;
    }

    /** Returns whether a sequence of probes has become too long since the last call. That is true at most once per spacing. */
    boolean pollUnheard(long nowNanos) {
        sequences.values().removeIf(sequence -> nowNanos - sequence.lastNanos > sequenceNanos);
        boolean reported = unheard && nowNanos >= nextReportNanos;
        unheard = false;
        if (reported) {
            nextReportNanos = nowNanos + reportSpacingNanos;
        }
        return reported;
    }
}
