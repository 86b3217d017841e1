package dev.tessaline.core.health;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordStore;
import java.time.Duration;
import java.util.OptionalDouble;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an estimate of the live keys in the ranges on which this node votes. It recounts one sector of the ring at a time
 * in the background, so writes pay nothing for it. Confined to the control loop, except for reading the estimate.
 */
public final class KeyCountEstimator {
    private static final int SECTOR_COUNT = 256;
    private static final int SLOTS_PER_SECTOR = KeyTokens.SLOT_COUNT / SECTOR_COUNT;

    /** The least mean interval between scans. One takes about 0.2 ms of CPU time, so counting uses under 1% of a core. */
    private static final long SCAN_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();

    /** Unused intervals accumulate up to those of one pass over a large store. */
    private static final long MAX_CREDIT_NANOS = KeyTokens.SLOT_COUNT * SCAN_INTERVAL_NANOS;

    /** A scan of a store with many table files takes milliseconds, and reads the disk. */
    private static final int PAUSE_PER_SCAN_TIME = 30;

    private static final long MAX_PAUSE_NANOS = Duration.ofMillis(250).toNanos();
    private static final Duration MIN_DELAY = Duration.ofMillis(250);
    private static final Duration MIN_IDLE_DELAY = Duration.ofSeconds(2);
    private static final Duration MAX_DELAY = Duration.ofSeconds(5);

    private final Environment environment;
    private final RecordStore store;
    private final Predicate<Key> isInternalKey;
    private final Supplier<RangeSet> votingRanges;
    private final SectorCounts sectorCounts = new SectorCounts(SECTOR_COUNT);
    private int sectorIndex;
    private @Nullable ChangeCursor lastCursor;
    private RangeSet lastRanges = RangeSet.EMPTY;
    private int sectorsSinceChange;
    private double ringFraction;
    private long creditNanos = MAX_CREDIT_NANOS;
    private long pausedNanos;
    private long scanStartNanos;
    private volatile long ringKeyCount;
    private volatile long keyCount;

    public KeyCountEstimator(
            Environment environment, RecordStore store, Predicate<Key> isInternalKey, Supplier<RangeSet> votingRanges) {
        this.environment = environment;
        this.store = store;
        this.isInternalKey = isInternalKey;
        this.votingRanges = votingRanges;
    }

    public void start(LocalHealth health) {
        health.addMeasure(Measure.KEY_COUNT, this::getKeyCount);
        health.addMeasure(Measure.COUNTED_RING_BILLIONTHS, () -> Math.round(ringFraction * 1e9));
        countSector();
    }

    public long getKeyCount() {
        return keyCount;
    }

    /** Returns the keys of the whole ring, if it is as dense as this node's ranges. */
    public long extrapolateToRing() {
        return ringKeyCount;
    }

    private void countSector() {
        long startNanos = environment.clock().getTimeNanos();
        detectChange();
        int firstSlot = sectorIndex * SLOTS_PER_SECTOR;
        RangeSet ranges = lastRanges.intersect(RangeSet.of(new TokenRange(
                KeyTokens.getSlotRange(firstSlot).first(),
                KeyTokens.getSlotRange(firstSlot + SLOTS_PER_SECTOR - 1).last())));
        Callback<KeyCounter.Result> callback = Callback.of(
                result -> {
                    recordSector(result.keyCount(), ranges.getRingFraction());
                    scheduleSector(result.scanCount(), environment.clock().getTimeNanos() - startNanos);
                },
                _ -> environment.loop().schedule(MAX_DELAY, this::countSector));
        long nowMillis = TimeUnit.MICROSECONDS.toMillis(environment.clock().getWallTimeMicros());
        pausedNanos = 0;
        scanStartNanos = startNanos;
        new KeyCounter(store, isInternalKey, ranges, keyCount, nowMillis, this::startScan, callback).start();
    }

    /** While keys are written, the scans are spread out: a sector's scans in a row take a core from the requests for 15 ms. */
    private void startScan(Runnable scan) {
        if (sectorsSinceChange == 0 && ringFraction > 0) {
            long nowNanos = environment.clock().getTimeNanos();
            long pauseNanos =
                    Math.clamp(PAUSE_PER_SCAN_TIME * (nowNanos - scanStartNanos), SCAN_INTERVAL_NANOS, MAX_PAUSE_NANOS);
            pausedNanos += pauseNanos;
            scanStartNanos = nowNanos + pauseNanos;
            environment.loop().schedule(Duration.ofNanos(pauseNanos), scan);
        } else {
            scan.run();
        }
    }

    private void detectChange() {
        ChangeCursor cursor = store.getChangeCursor();
        RangeSet ranges = votingRanges.get();
        boolean unchanged = cursor.equals(lastCursor) && ranges.equals(lastRanges);
        sectorsSinceChange = unchanged ? Math.min(sectorsSinceChange + 1, SECTOR_COUNT) : 0;
        lastCursor = cursor;
        lastRanges = ranges;
    }

    /** Scales the counts to the present ranges, which covers the sectors that are uncounted or were counted before a move. */
    private void recordSector(double sectorKeyCount, double sectorRingFraction) {
        sectorCounts.recordSector(sectorIndex, sectorKeyCount, sectorRingFraction);
        sectorIndex = (sectorIndex + 1) % SECTOR_COUNT;
        OptionalDouble density = sectorCounts.estimateDensity();
        ringFraction = density.isEmpty() ? 0 : lastRanges.getRingFraction();
        ringKeyCount = Math.round(density.orElse(0));
        keyCount = Math.round(density.orElse(0) * ringFraction);
    }

    /** Counts at half the permitted rate. The credit that this leaves is for one quick pass once writes have stopped. */
    private void scheduleSector(int scanCount, long elapsedNanos) {
        long costNanos = scanCount * SCAN_INTERVAL_NANOS;
        boolean catchingUp = sectorsSinceChange > 0 && sectorsSinceChange < SECTOR_COUNT;
        // Without writes, only expiry changes the count.
        Duration minDelay = sectorsSinceChange == SECTOR_COUNT ? MIN_IDLE_DELAY : MIN_DELAY;
        long preferredDelayNanos =
                catchingUp ? 2 * elapsedNanos : Math.clamp(2 * costNanos, minDelay.toNanos(), MAX_DELAY.toNanos());
        long delayNanos = Math.max(preferredDelayNanos, costNanos - creditNanos);
        creditNanos = Math.min(creditNanos + delayNanos - costNanos, MAX_CREDIT_NANOS);
        environment.loop().schedule(Duration.ofNanos(Math.max(0, delayNanos - pausedNanos)), this::countSector);
    }
}
