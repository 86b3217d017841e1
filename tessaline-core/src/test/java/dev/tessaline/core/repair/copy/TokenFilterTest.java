package dev.tessaline.core.repair.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class TokenFilterTest {
    @Property(seed = "1", tries = 100)
    void agreesWithItsRangeSet(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        long[] bounds = random.longs(40)
                .map(token -> token >> random.nextInt(16))
                .sorted()
                .toArray();
        RangeSet ranges = RangeSet.of(IntStream.range(0, 20)
                .mapToObj(index -> new TokenRange(bounds[2 * index], bounds[2 * index + 1]))
                .toList());

        for (RangeSet set : List.of(ranges, ranges.complement())) {
            TokenFilter filter = new TokenFilter(set);
            assertThat(LongStream.of(bounds)
                            .flatMap(bound -> LongStream.of(bound - 1, bound, bound + 1, random.nextLong())))
                    .allMatch(token -> filter.contains(token) == set.contains(token));
        }
    }
}
