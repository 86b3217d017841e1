package dev.tessaline.core.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SectorCountsTest {
    private static final int SECTOR_COUNT = 64;

    private final SectorCounts counts = new SectorCounts(SECTOR_COUNT);

    @ParameterizedTest
    @CsvSource({"0, 1000", "1000, 0", "1000, 1100", "1000, 300"})
    void uniformChangeShowsAfterThreeSectors(int oldKeyCount, int newKeyCount) {
        recordSectors(SECTOR_COUNT, _ -> oldKeyCount);
        recordSectors(3, _ -> newKeyCount);
        assertThat(counts.estimateDensity()).hasValue(SECTOR_COUNT * newKeyCount);
    }

    @Test
    void bulkLoadDuringTheFirstPassShowsAfterThreeSectors() {
        recordSectors(43, index -> index < 40 ? 0 : 1000);

        assertThat(counts.estimateDensity()).hasValue(SECTOR_COUNT * 1000);
    }

    @Test
    void changeOfTwoHashTagsIsNotExtrapolated() {
        recordSectors(SECTOR_COUNT, _ -> 0);
        recordSectors(2, _ -> 5000);
        assertThat(counts.estimateDensity()).hasValue(10_000);
    }

    @Test
    void unevenCountsAreExactOnceASectorIsUnchanged() {
        recordSectors(SECTOR_COUNT, _ -> 0);
        recordSectors(SECTOR_COUNT, index -> index);
        recordSectors(1, index -> index);
        assertThat(counts.estimateDensity()).hasValue(SECTOR_COUNT * (SECTOR_COUNT - 1) / 2.0);
    }

    private void recordSectors(int sectorCount, IntUnaryOperator keyCountByIndex) {
        for (int index = 0; index < sectorCount; index++) {
            counts.recordSector(index, keyCountByIndex.applyAsInt(index), 1.0 / SECTOR_COUNT);
        }
    }
}
