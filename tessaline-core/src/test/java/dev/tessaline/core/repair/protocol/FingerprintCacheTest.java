package dev.tessaline.core.repair.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FingerprintCacheTest {
    private static final int CAPACITY = 1 << 18;

    private final FingerprintCache cache = new FingerprintCache(CAPACITY);
    private final long[] fingerprints =
            new SplittableRandom(1).longs(2 * CAPACITY).toArray();

    @Test
    void findsExactlyTheSkippedWritesInEachPartOfItsHistory() {
        int count = fingerprints.length;
        IntStream.range(0, count).filter(index -> index % 1000 != 0).forEach(index -> cache.add(fingerprints[index]));

        for (int start : new int[] {500_000, 300_000, 400_000}) {
            assertThat(cache.findMissing(Arrays.copyOfRange(fingerprints, start, start + 20_000)))
                    .isEqualTo(IntStream.range(0, 20)
                            .mapToLong(index -> fingerprints[start + 1000 * index])
                            .toArray());
        }
    }

    @Test
    void forgetsTheOldestAndTheClearedFingerprints() {
        cache.addAll(fingerprints.length, index -> fingerprints[index]);
        long[] queried = {0, fingerprints[0], fingerprints[fingerprints.length - 1]};
        assertThat(cache.findMissing(queried)).containsExactly(0, fingerprints[0]);

        cache.clear();

        assertThat(cache.findMissing(queried)).isEqualTo(queried);
    }
}
