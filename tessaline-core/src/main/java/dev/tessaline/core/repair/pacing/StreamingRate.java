package dev.tessaline.core.repair.pacing;

import dev.tessaline.core.repair.settings.PacingSettings;
import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Environment;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The byte rate that a node's moves, catch-up, repair and backups share, in each direction. Confined to the control loop.
 *
 * <p>Without clients it is the configured maximum. With clients it follows the delay of the rounds that the node coordinates and of
 * the requests that it serves as a replica, which grows whether a link, the CPU or the disk is the bottleneck. The rate rises
 * steadily. A sample lowers it only if a delay exceeds both its part of the <i>latency objective</i>, and its {@linkplain
 * DelayMonitor baseline} plus a tolerance. So where clients miss the objective anyway, moves still proceed. Below the {@link
 * MinimumRate}, the objective is relaxed.
 *
 * <p>The tolerance shrinks as the rate grows, as in Google's Swift. Nodes that delay the same requests then converge to similar
 * rates, and noise alone does not drive the rate to its minimum.
 *
 * <p>The baseline changes with the load, so nodes with clients drop to the minimum rate for a short <i>quiet period</i> to measure it.
 * They do so at the same wall time. Otherwise each would accept the delay that the others cause, and add its own. A node that
 * streams fast within the objective needs no baseline, and skips the period.
 */
public final class StreamingRate {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(20);
    private static final Duration IDLE_SAMPLE_INTERVAL = Duration.ofSeconds(1);
    private static final long CLIENT_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long QUIET_CYCLE_MICROS = 10_000_000;
    private static final long QUIET_PERIOD_MICROS = 620_000;

    /** The first part of a quiet period, in which queues drain. */
    private static final long DRAIN_MICROS = 100_000;

    private static final double THROUGHPUT_TIME_CONSTANT_SECONDS = 0.5;

    /** Moves 150 GB in under a day. */
    private static final double MIN_BYTES_PER_SECOND = 2e6;

    private static final double INITIAL_BYTES_PER_SECOND = 8e6;

    /** Delays count relative to the baseline of a round, but no client notices a fraction of less than this. */
    private static final long MIN_DELAY_SCALE_NANOS = Duration.ofMillis(3).toNanos();

    /** The tolerated excess, as a fraction of the delay scale, at {@link #REFERENCE_BYTES_PER_SECOND}. */
    private static final double TOLERANCE = 0.08;

    private static final double REFERENCE_BYTES_PER_SECOND = 50e6;

    /** What a backup may add to the delay. Where rounds take under 1 ms, the tolerance alone would stretch it beyond a night. */
    private static final long BACKUP_ALLOWANCE_NANOS = Duration.ofMillis(2).toNanos();

    /** Steps of the rate's logarithm per sample. The rate settles where about 5% of the samples cause the full decrease. */
    private static final double INCREASE_STEP = 0.0125;

    private static final double MAX_DECREASE_STEP = 0.25;

    /** A stall with another cause lowers the rate too, so each sample without excess undoes this part of a drop below the recent mean. */
    private static final double RECOVERY_FRACTION = 0.06;

    private static final double MEAN_SAMPLE_COUNT = 200;
    private static final double MAX_QUIET_CONGESTION = 0.08;

    /** Lowers the number of chunks where rounds are short, since each costs both nodes several wake-ups. */
    private static final long EXTRA_CHUNK_NANOS = Duration.ofMillis(2).toNanos();

    private static final int MIN_CHUNK_BYTES = 32 << 10;

    /** The objective below the minimum rate. A rate that is forced regardless would fail requests where it exceeds a link. */
    private static final long RELAXED_OBJECTIVE_NANOS = Duration.ofMillis(50).toNanos();

    /** Below this rate, the baseline may have risen above the objective. */
    private static final double MIN_BYTES_PER_SECOND_WITHOUT_QUIET_PERIOD = 32e6;

    /** With more requests as a replica per own round, the rounds are too few to show the state of the link. */
    private static final int MAX_REPLICA_EVENTS_PER_ROUND = 16;

    private final Environment environment;
    private final DelayMonitor rounds;
    private final DelayMonitor stores;
    private final DelayMonitor queries;
    private final DelayMonitor loopWaits;
    private final DelayMonitor link;
    private final List<DelayMonitor> monitors;
    private final long objectiveNanos;
    private final MinimumRate minimumRate;
    private final Runnable linkProbe;
    private final double minBytesPerSecond;
    private final double maxBytesPerSecond;
    private double bytesPerSecond;
    private double meanBytesPerSecond;

    /** The mean congestion of quiet samples. It is noise that no rate avoids, so it does not count. */
    private double quietCongestion;

    private double usedBytesPerSecond;
    private long bytesSinceSample;
    private long delayScaleNanos = MIN_DELAY_SCALE_NANOS;
    private long lastSampleNanos;
    private long nanosWithoutClients = CLIENT_TIMEOUT_NANOS;
    private long nanosWithoutBackup = CLIENT_TIMEOUT_NANOS;
    private boolean inQuietPeriod;
    private boolean skipsQuietPeriod;
    private @Nullable Cancellable idleTimer;

    /** @param linkProbe causes an event of {@link RequestHealth.Stage#LINK} */
    public StreamingRate(
            Environment environment,
            RequestHealth health,
            long maxBytesPerSecond,
            PacingSettings settings,
            MinimumRate minimumRate,
            Runnable linkProbe) {
        this.environment = environment;
        // A write takes a query round and a store round, and the rate settles where a twentieth of the samples
        // overshoot.
        this.rounds = new DelayMonitor(health, RequestHealth.Stage.ROUND, 0.45);
        this.stores = new DelayMonitor(health, RequestHealth.Stage.LOCAL_STORE, 0.4);
        this.queries = new DelayMonitor(health, RequestHealth.Stage.LOCAL_QUERY, 0.4);
        this.loopWaits = new DelayMonitor(health, RequestHealth.Stage.LOOP_WAIT, 0.3);
        this.link = new DelayMonitor(health, RequestHealth.Stage.LINK, 0.3);
        this.monitors = List.of(rounds, stores, queries, loopWaits, link);
        this.objectiveNanos = settings.latencyObjective().toNanos();
        this.minimumRate = minimumRate;
        this.linkProbe = linkProbe;
        this.maxBytesPerSecond = (double) maxBytesPerSecond;
        this.minBytesPerSecond = Math.min(MIN_BYTES_PER_SECOND, this.maxBytesPerSecond / 4);
        this.bytesPerSecond = this.maxBytesPerSecond;
        this.lastSampleNanos = environment.clock().getTimeNanos();
    }

    /** Starts sampling, so that the baseline is known before there is any background work. */
    public void start() {
        takeSample();
    }

    public double getBytesPerSecond() {
        return inQuietPeriod ? minBytesPerSecond : bytesPerSecond;
    }

    public MinimumRate getMinimumRate() {
        return minimumRate;
    }

    public boolean isServingClients() {
        return nanosWithoutClients < CLIENT_TIMEOUT_NANOS;
    }

    /**
     * Returns the size of the next chunk. A chunk occupies a link or a core at full speed whatever the rate, and 1 MiB takes 8 ms at
     * 1 Gbit/s. So with clients it holds about what the rate allows during one of their rounds.
     */
    public int limitChunkBytes(int maxChunkBytes) {
        return isServingClients()
                ? (int) Math.min(
                        maxChunkBytes,
                        Math.max(
                                MIN_CHUNK_BYTES,
                                getBytesPerSecond() * (double) (delayScaleNanos + EXTRA_CHUNK_NANOS) / 1e9))
                : maxChunkBytes;
    }

    /** Returns the time that {@code byteCount} takes at the present rate. */
    long computeCostNanos(long byteCount) {
        return (long) ((double) byteCount * 1e9 / getBytesPerSecond());
    }

    /** Grants {@link #BACKUP_ALLOWANCE_NANOS} for the next seconds. */
    public void recordBackupActivity() {
        nanosWithoutBackup = 0;
    }

    void recordBytes(long byteCount) {
        bytesSinceSample += byteCount;
        if (idleTimer != null && byteCount > 0) {
            idleTimer.cancel();
            takeSample();
        }
    }

    private void takeSample() {
        long elapsedNanos = environment.clock().getTimeNanos() - lastSampleNanos;
        lastSampleNanos += elapsedNanos;
        long cycleMicros = Math.floorMod(environment.clock().getWallTimeMicros(), QUIET_CYCLE_MICROS);
        if (!inQuietPeriod) {
            usedBytesPerSecond *= Math.exp((double) -elapsedNanos / 1e9 / THROUGHPUT_TIME_CONSTANT_SECONDS);
            usedBytesPerSecond += (double) bytesSinceSample / THROUGHPUT_TIME_CONSTANT_SECONDS;
        }
        boolean unused = usedBytesPerSecond < minBytesPerSecond / 4;
        boolean quiet = unused || (inQuietPeriod && cycleMicros >= DRAIN_MICROS);
        long roundCount = rounds.takeSample(quiet);
        long replicaEventCount = stores.takeSample(quiet) + queries.takeSample(quiet);
        boolean hasEvents = roundCount + replicaEventCount > 0;
        loopWaits.takeSample(quiet);
        link.takeSample(quiet);
        if (replicaEventCount > MAX_REPLICA_EVENTS_PER_ROUND * (roundCount + 1)) {
            linkProbe.run();
        }
        // A node without slots coordinates no rounds, of which its stores are only a part.
        delayScaleNanos = Math.max(
                MIN_DELAY_SCALE_NANOS,
                rounds.getScaleNanos() > 0 ? rounds.getScaleNanos() : 3 * stores.getScaleNanos());
        if (quiet && hasEvents) {
            quietCongestion = Math.min(
                    MAX_QUIET_CONGESTION,
                    quietCongestion + (computeCongestion() - quietCongestion) / MEAN_SAMPLE_COUNT);
        }
        nanosWithoutClients = hasEvents ? 0 : nanosWithoutClients + elapsedNanos;
        nanosWithoutBackup += elapsedNanos;
        if (cycleMicros >= QUIET_PERIOD_MICROS) {
            long presentObjectiveNanos = getObjectiveNanos();
            skipsQuietPeriod = meanBytesPerSecond > MIN_BYTES_PER_SECOND_WITHOUT_QUIET_PERIOD
                    && monitors.stream().allMatch(monitor -> monitor.isBaselineWithin(presentObjectiveNanos));
        }
        inQuietPeriod = isServingClients() && cycleMicros < QUIET_PERIOD_MICROS && !skipsQuietPeriod;
        if (!inQuietPeriod) {
            bytesPerSecond = isServingClients() ? computeNextRate() : maxBytesPerSecond;
            meanBytesPerSecond += (bytesPerSecond - meanBytesPerSecond) / MEAN_SAMPLE_COUNT;
        }

        boolean idle = !hasEvents && bytesSinceSample == 0 && unused;
        bytesSinceSample = 0;
        Cancellable timer =
                environment.loop().schedule(idle ? IDLE_SAMPLE_INTERVAL : SAMPLE_INTERVAL, this::takeSample);
        idleTimer = idle ? timer : null;
    }

    private long getObjectiveNanos() {
        return bytesPerSecond <= minimumRate.getBytesPerSecond()
                ? Math.max(objectiveNanos, RELAXED_OBJECTIVE_NANOS)
                : objectiveNanos;
    }

    /** Returns 0 if each stage's latest sample is within the objective or the tolerance, and up to 1 otherwise. */
    private double computeCongestion() {
        long allowanceNanos = nanosWithoutBackup < CLIENT_TIMEOUT_NANOS ? BACKUP_ALLOWANCE_NANOS : 0;
        double tolerance = TOLERANCE * Math.sqrt(REFERENCE_BYTES_PER_SECOND / bytesPerSecond);
        long presentObjectiveNanos = getObjectiveNanos();
        double congestion = 0;
        for (DelayMonitor monitor : monitors) {
            double excess = (double) (monitor.getExcessNanos() - allowanceNanos) / (double) delayScaleNanos - tolerance;
            congestion = Math.max(congestion, Math.min(excess, monitor.computeOvershoot(presentObjectiveNanos)));
        }
        return Math.min(congestion, 1);
    }

    private double computeNextRate() {
        double congestion = computeCongestion();
        double recoveryStep =
                congestion > 0 ? 0 : RECOVERY_FRACTION * Math.log(Math.max(1, meanBytesPerSecond / bytesPerSecond));
        double nextBytesPerSecond = bytesPerSecond
                * Math.exp(INCREASE_STEP + recoveryStep - MAX_DECREASE_STEP * (congestion - quietCongestion));
        if (bytesPerSecond > minimumRate.getBytesPerSecond()) {
            // Only the relaxed objective lowers the rate further.
            nextBytesPerSecond = Math.max(nextBytesPerSecond, minimumRate.getBytesPerSecond());
        }
        // The delay says nothing about a rate that was not used.
        double verifiedBytesPerSecond = Math.max(INITIAL_BYTES_PER_SECOND, 2 * usedBytesPerSecond);
        return Math.clamp(Math.min(nextBytesPerSecond, verifiedBytesPerSecond), minBytesPerSecond, maxBytesPerSecond);
    }
}
