package dev.tessaline.core.liveness;

import dev.tessaline.core.gossip.GossipEntry;

/** An observer's state for one process of one subject. Times are those of a {@link RunningClock}. Not thread-safe. */
final class SubjectMonitor {
    /** A heartbeat vouches for this multiple of the sender's uptime since the previous one, which allows for drift. */
    private static final double UPTIME_CREDIT = 2;

    private static final double NANOS_PER_MILLI = 1e6;

    private final LivenessSettings settings;
    private final PhiAccrualDetector detector;
    private final FlapDamper damper;
    private GossipEntry subject;
    private long lastHeardNanos;
    private long lastUptimeMillis = -1;
    private boolean silent;
    private boolean accusing;

    SubjectMonitor(LivenessSettings settings, GossipEntry subject, long expectedFromNanos) {
        this.settings = settings;
        this.detector = new PhiAccrualDetector(settings);
        this.damper = new FlapDamper(settings);
        this.subject = subject;
        this.lastHeardNanos = expectedFromNanos;
    }

    /** Returns the monitor for the subject's present entry: a new one if the subject has restarted. */
    SubjectMonitor updateSubject(GossipEntry entry, long nowNanos) {
        if (entry.member().processId() != subject.member().processId()) {
            return new SubjectMonitor(settings, entry, nowNanos);
        }
        if (accusing && !entry.createAccusation().equals(subject.createAccusation())) {
            accusing = false;
            silent = false;
            lastHeardNanos = nowNanos;
        }
        subject = entry;
        return this;
    }

    /** Records a heartbeat. Duplicated or long-delayed heartbeats cannot keep a dead process alive. */
    void recordHeartbeat(long processId, long uptimeMillis, long nowNanos) {
        if (processId != subject.member().processId() || uptimeMillis <= lastUptimeMillis) {
            return;
        }
        long gapNanos = nowNanos - lastHeardNanos;
        if (lastUptimeMillis >= 0) {
            gapNanos = Math.min(gapNanos, (long) (UPTIME_CREDIT * NANOS_PER_MILLI * (uptimeMillis - lastUptimeMillis)));
            // The gap that ends an outage is not a sample: it would slow down the next detection.
            if (!silent) {
                detector.recordGap(gapNanos);
            }
        }
        lastHeardNanos += gapNanos;
        lastUptimeMillis = uptimeMillis;
    }

    /** Records a heartbeat of a process that gossip has yet to report. Accusing its predecessor would mark a running node DOWN. */
    void recordLaterProcess(long nowNanos) {
        if (!silent) {
            lastHeardNanos = Math.max(lastHeardNanos, nowNanos);
        }
    }

    /** Updates the suspicion. A new accusation also needs {@code mayAccuse}. */
    void evaluateSilence(long nowNanos, boolean mayAccuse) {
        silent = detector.computePhi(nowNanos - lastHeardNanos) >= settings.phiThreshold();
        if (silent && mayAccuse && !accusing) {
            accusing = true;
            damper.recordFailure(nowNanos);
        } else if (!silent && damper.isRecoveryAllowed(nowNanos)) {
            accusing = false;
        }
    }

    boolean isHeartbeatOverdue(long nowNanos) {
        return nowNanos - lastHeardNanos > settings.heartbeatInterval().toNanos() * 3 / 2;
    }

    long getSilenceNanos(long nowNanos) {
        return nowNanos - lastHeardNanos;
    }

    boolean isSilent() {
        return silent;
    }

    boolean isAccusing() {
        return accusing;
    }

    GossipEntry getSubject() {
        return subject;
    }
}
