package dev.tessaline.core.ring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Compares the interval structures with a per-token model, at the ends of the ring and in between. */
class IntervalModelTest {
    private static final long[] TOKENS = LongStream.of(Long.MIN_VALUE, -2, Long.MAX_VALUE - 4)
            .flatMap(first -> LongStream.rangeClosed(first, first + 4))
            .toArray();

    @Property(seed = "2", tries = 200)
    void intervalMapMatchesModelAndStaysCoalesced(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        IntervalMap<Integer> map = new IntervalMap<>(0);
        Map<Long, Integer> model = new HashMap<>();
        for (int step = 0; step < 12; step++) {
            TokenRange range = createRange(random);
            int multiplier = random.nextInt(2);
            UnaryOperator<Integer> update = value -> (value * multiplier + 1) % 3;
            map.update(range, update);
            Arrays.stream(TOKENS)
                    .filter(range::contains)
                    .forEach(token -> model.put(token, update.apply(model.getOrDefault(token, 0))));
        }
        IntervalSnapshot<Integer> snapshot = map.createSnapshot(value -> value);

        for (long token : TOKENS) {
            assertThat(map.get(token)).isEqualTo(snapshot.get(token)).isEqualTo(model.getOrDefault(token, 0));
        }
        assertThat(snapshot.getIntervals(TokenRange.ALL)).hasSize(map.getIntervalCount());
        TokenRange bounds = createRange(random);
        assertThat(snapshot.getIntervals(bounds)).isEqualTo(map.getIntervals(bounds));
    }

    @Property(seed = "3", tries = 200)
    void rangeSetAlgebraMatchesModel(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<TokenRange> leftRanges = Stream.generate(() -> createRange(random))
                .limit(random.nextInt(4))
                .toList();
        RangeSet left = RangeSet.of(leftRanges);
        RangeSet right = RangeSet.of(List.of(createRange(random), createRange(random)));

        for (long token : TOKENS) {
            boolean inLeft = leftRanges.stream().anyMatch(range -> range.contains(token));
            assertThat(left.union(right).contains(token)).isEqualTo(inLeft || right.contains(token));
            assertThat(left.intersect(right).contains(token)).isEqualTo(inLeft && right.contains(token));
            assertThat(left.subtract(right).contains(token)).isEqualTo(inLeft && !right.contains(token));
        }
        assertThat(left.intersects(right))
                .isEqualTo(Arrays.stream(TOKENS).anyMatch(token -> left.contains(token) && right.contains(token)));
        assertThat(left.intersect(right))
                .isEqualTo(left.complement().union(right.complement()).complement());
        assertThat(left.union(left.complement())).isEqualTo(RangeSet.ALL);
    }

    private static TokenRange createRange(SplittableRandom random) {
        int firstIndex = random.nextInt(TOKENS.length);
        return new TokenRange(TOKENS[firstIndex], TOKENS[random.nextInt(firstIndex, TOKENS.length)]);
    }
}
