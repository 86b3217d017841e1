package dev.tessaline.core.health;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalDouble;

/**
 * The latest key count of each sector of the ring. A pass over all sectors takes minutes, so if the most recently counted
 * sectors have all grown or all shrunk, the others are assumed to have done so too. Not thread-safe.
 */
final class SectorCounts {
    /** One hash tag changes one sector, so a trend needs several. */
    private static final int TREND_SECTOR_COUNT = 3;

    private final double[] keyCounts;
    private final double[] ringFractions;
    private final Deque<Recount> recentRecounts = new ArrayDeque<>();

    /** The highest density of the first sectors. It stands for the earlier count of a sector that has none, as in a new cluster. */
    private double initialDensity;

    /** A density is a key count divided by its fraction of the ring. */
    private record Recount(double oldDensity, double newDensity) {
        /** Returns the part of this change that a sector with {@code density} does not show yet. */
        double computeMissingChange(double density) {
            double change = newDensity - oldDensity;
            return Math.clamp(newDensity - density, Math.min(0, change), Math.max(0, change));
        }
    }

    SectorCounts(int sectorCount) {
        keyCounts = new double[sectorCount];
        ringFractions = new double[sectorCount];
    }

    void recordSector(int index, double keyCount, double ringFraction) {
        if (ringFraction > 0) {
            double density = keyCount / ringFraction;
            if (recentRecounts.size() < TREND_SECTOR_COUNT) {
                initialDensity = Math.max(initialDensity, density);
            }
            double oldDensity = ringFractions[index] > 0 ? getDensity(index) : Math.min(initialDensity, density);
            recentRecounts.addLast(new Recount(oldDensity, density));
            if (recentRecounts.size() > TREND_SECTOR_COUNT) {
                recentRecounts.removeFirst();
            }
        }
        keyCounts[index] = keyCount;
        ringFractions[index] = ringFraction;
    }

    /** Returns the keys of the whole ring if it is as dense as the counted ranges, or empty if there are none. */
    OptionalDouble estimateDensity() {
        double keyCount = 0;
        double ringFraction = 0;
        for (int index = 0; index < keyCounts.length; index++) {
            if (ringFractions[index] > 0) {
                keyCount += keyCounts[index] + ringFractions[index] * estimateChange(getDensity(index));
                ringFraction += ringFractions[index];
            }
        }
        return ringFraction == 0 ? OptionalDouble.empty() : OptionalDouble.of(keyCount / ringFraction);
    }

    private double getDensity(int index) {
        return keyCounts[index] / ringFractions[index];
    }

    /** Returns the change of {@code density} that all recent recounts support, which is 0 if their signs differ. */
    private double estimateChange(double density) {
        double minChange = Double.POSITIVE_INFINITY;
        double maxChange = Double.NEGATIVE_INFINITY;
        for (Recount recount : recentRecounts) {
            double change = recount.computeMissingChange(density);
            minChange = Math.min(minChange, change);
            maxChange = Math.max(maxChange, change);
        }
        return Math.clamp(0.0, minChange, maxChange);
    }
}
