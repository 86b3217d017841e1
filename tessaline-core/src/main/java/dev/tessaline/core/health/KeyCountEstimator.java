package dev.tessaline.core.health;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.RecordStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an estimate of the live keys in the ranges on which this node votes. It recounts one sector of the ring at a time
 * in the background, so writes pay nothing for it. Confined to the control loop, except for reading the estimate.
 */
public final class KeyCountEstimator {
    private static final int SECTOR_COUNT = 64;
    private static final int SLOTS_PER_SECTOR = KeyTokens.SLOT_COUNT / SECTOR_COUNT;

    /** The delay after a sector, as a multiple of the time that it took to count. */
    private static final int DELAY_FACTOR = 100;

    private static final Duration MIN_DELAY = Duration.ofMillis(250);
    private static final Duration MAX_DELAY = Duration.ofSeconds(5);

    private final Environment environment;
    private final RecordStore store;
    private final Supplier<RangeSet> votingRanges;
    private final double[] sectorKeyCounts = new double[SECTOR_COUNT];
    private final double[] sectorRingFractions = new double[SECTOR_COUNT];
    private int sectorIndex;
    private @Nullable ChangeCursor lastCursor;
    private RangeSet lastRanges = RangeSet.EMPTY;
    private int sectorsSinceChange;
    private volatile double ringFraction;
    private volatile long keyCount;

    public KeyCountEstimator(Environment environment, RecordStore store, Supplier<RangeSet> votingRanges) {
        this.environment = environment;
        this.store = store;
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
        double fraction = ringFraction;
        return fraction == 0 ? 0 : Math.round(keyCount / fraction);
    }

    private void countSector() {
        long startNanos = environment.clock().getTimeNanos();
        detectChange();
        int firstSlot = sectorIndex * SLOTS_PER_SECTOR;
        RangeSet ranges = lastRanges.intersect(RangeSet.of(new TokenRange(
                KeyTokens.getSlotRange(firstSlot).first(),
                KeyTokens.getSlotRange(firstSlot + SLOTS_PER_SECTOR - 1).last())));
        Callback<Double> callback = Callback.of(
                sectorKeyCount -> {
                    recordSector(sectorKeyCount, ranges.getRingFraction());
                    scheduleSector(environment.clock().getTimeNanos() - startNanos);
                },
                _ -> environment.loop().schedule(MAX_DELAY, this::countSector));
        long nowMillis = TimeUnit.MICROSECONDS.toMillis(environment.clock().getWallTimeMicros());
        new KeyCounter(store, ranges, keyCount, nowMillis, callback).start();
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
        sectorKeyCounts[sectorIndex] = sectorKeyCount;
        sectorRingFractions[sectorIndex] = sectorRingFraction;
        sectorIndex = (sectorIndex + 1) % SECTOR_COUNT;
        double countedFraction = Arrays.stream(sectorRingFractions).sum();
        ringFraction = countedFraction == 0 ? 0 : lastRanges.getRingFraction();
        keyCount = countedFraction == 0
                ? 0
                : Math.round(Arrays.stream(sectorKeyCounts).sum() * ringFraction / countedFraction);
    }

    /** Once writes have stopped, one quick pass brings the estimate up to date. */
    private void scheduleSector(long elapsedNanos) {
        boolean catchingUp = sectorsSinceChange > 0 && sectorsSinceChange < SECTOR_COUNT;
        long delayNanos = catchingUp
                ? 2 * elapsedNanos
                : Math.clamp(DELAY_FACTOR * elapsedNanos, MIN_DELAY.toNanos(), MAX_DELAY.toNanos());
        environment.loop().schedule(Duration.ofNanos(delayNanos), this::countSector);
    }
}
