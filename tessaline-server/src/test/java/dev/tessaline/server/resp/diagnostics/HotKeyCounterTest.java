package dev.tessaline.server.resp.diagnostics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.store.Key;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HotKeyCounterTest {
    private static final long SECOND_NANOS = 1_000_000_000;
    private final HotKeyCounter counter = new HotKeyCounter();

    @Test
    void countsOfSkewedTrafficAreWithinTheErrorBound() {
        int operationCount = 300_000;
        var random = new SplittableRandom(1);
        Map<Key, Double> expectedCounts = new HashMap<>();
        for (int index = 0; index < operationCount; index++) {
            Key key = Key.of("key" + (int) Math.pow(100_000, random.nextDouble()));
            counter.countOperation(key, random.nextBoolean());
            expectedCounts.merge(key, 1.0, Double::sum);
        }

        KeyRates rates = counter.computeRates(SECOND_NANOS);
        double maxError = (double) operationCount / HotKeyCounter.MAX_KEY_COUNT;
        assertThat(rates.total().getSum()).isEqualTo(operationCount);
        assertThat(rates.ratesByKey()).hasSizeLessThanOrEqualTo(HotKeyCounter.MAX_KEY_COUNT);
        assertThat(rates.getTopKeys(2)).extracting(Map.Entry::getKey).containsExactly(Key.of("key1"), Key.of("key2"));
        expectedCounts.forEach((key, expected) -> {
            KeyRates.Rate actual = rates.ratesByKey().getOrDefault(key, new KeyRates.Rate(0, 0));
            assertThat(actual.getSum()).isBetween(expected - maxError, expected);
        });
    }

    @Test
    void longKeysAreTruncatedAndCountedSeparately() {
        counter.countOperation(Key.of("k".repeat(4000) + "a"), false);
        counter.countOperation(Key.of("k".repeat(4000) + "b"), true);

        Map<Key, KeyRates.Rate> rates = counter.computeRates(2 * SECOND_NANOS).ratesByKey();
        assertThat(rates.values()).containsExactlyInAnyOrder(new KeyRates.Rate(0.5, 0), new KeyRates.Rate(0, 0.5));
        assertThat(rates.keySet()).extracting(Key::toString).containsOnly("k".repeat(128) + "... (3873 more bytes)");
    }
}
