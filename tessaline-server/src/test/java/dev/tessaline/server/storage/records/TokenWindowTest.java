package dev.tessaline.server.storage.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TokenWindowTest {
    @Test
    void keepsEveryTokenUpToItsLastBound() {
        long[] tokens = new SplittableRandom(1).longs(100_000, 0, 50_000).toArray();
        var window = new TokenWindow(100, 40_000);
        for (long token : tokens) {
            if (window.covers(token)) {
                window.add(token);
            }
        }
        assertThat(window.getLast()).isBetween(101L, 39_999L);
        assertThat(Arrays.stream(window.getSortedTokens()).distinct().toArray())
                .isEqualTo(Arrays.stream(tokens)
                        .filter(token -> token >= 100 && token <= window.getLast())
                        .sorted()
                        .distinct()
                        .toArray());
    }
}
