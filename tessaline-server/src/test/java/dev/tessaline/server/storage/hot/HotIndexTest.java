package dev.tessaline.server.storage.hot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.TokenRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HotIndexTest {
    private static final TokenRange SLOT = KeyTokens.getSlotRange(KeyTokens.SLOT_COUNT - 1);

    private final HotIndex index = new HotIndex();
    private final SplittableRandom random = new SplittableRandom(1);

    private long nextPosition = Long.BYTES;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tablesOfOneHashTagStaySmall(boolean insertsInOrder) {
        long[] tokens = createTokens(100_000);
        long[] sortedTokens = LongStream.of(tokens).sorted().toArray();
        putTokens(insertsInOrder ? sortedTokens : tokens, 0);

        assertThat(collectTables(0)).allMatch(table -> table.length < 8192);
        assertThat(collectTokens(0)).isEqualTo(sortedTokens);
        assertThat(index.countValues(0)).isEqualTo(tokens.length);
        assertAllFound(tokens);
    }

    @Test
    void removesARangeThatSpansSeveralTables() {
        long[] tokens = createTokens(50_000);
        putTokens(tokens, 0);
        Arrays.sort(tokens);
        TokenRange range = new TokenRange(tokens[10_000], tokens[29_999]);

        assertThat(index.removeRange(range, 0)).isEqualTo(20_000);
        assertThat(collectTokens(0))
                .isEqualTo(LongStream.of(tokens)
                        .filter(token -> !range.contains(token))
                        .toArray());
    }

    @Test
    void readersFindEveryKeyWhileTablesSplitAndMerge() {
        long retainedPosition = 1L << 40;
        long[] retainedTokens = LongStream.of(createTokens(200)).sorted().toArray();
        LongStream.of(retainedTokens).forEach(token -> putToken(token, retainedPosition, 0));
        CompletableFuture<?> writer = CompletableFuture.runAsync(() -> {
            for (int round = 0; round < 5; round++) {
                putTokens(createTokens(60_000), nextPosition);
                assertThat(collectTables(0)).hasSizeGreaterThan(16);
                for (int sweep = 0; sweep < 2 * KeyTokens.SLOT_COUNT; sweep++) {
                    index.sweepNextTables(nextPosition);
                }
                assertThat(collectTables(0)).hasSize(1);
            }
        });
        do {
            assertAllFound(retainedTokens);
            assertThat(collectTokens(retainedPosition)).isEqualTo(retainedTokens);
        } while (!writer.isDone());
        writer.join();
    }

    private void assertAllFound(long[] tokens) {
        assertThat(LongStream.of(tokens).filter(token -> index.find(token, 0, _ -> true) == HotIndex.NOT_FOUND))
                .isEmpty();
    }

    private long[] createTokens(int count) {
        return random.longs(count, SLOT.first(), SLOT.last()).toArray();
    }

    private void putTokens(long[] tokens, long head) {
        for (long token : tokens) {
            putToken(token, nextPosition, head);
            nextPosition += Long.BYTES;
        }
    }

    private void putToken(long token, long position, long head) {
        index.put(token, HotIndex.createReference(position, true, false), index.findToken(token, head), head);
    }

    private long[] collectTokens(long head) {
        return collectTables(head).stream().flatMapToLong(LongStream::of).toArray();
    }

    private List<long[]> collectTables(long head) {
        List<long[]> tables = new ArrayList<>();
        long lastToken = SLOT.first() - 1;
        while (lastToken != SLOT.last()) {
            HotIndex.TableTokens table = index.collectTokens(new TokenRange(lastToken + 1, SLOT.last()), head, false);
            tables.add(table.sortedTokens());
            lastToken = table.lastToken();
        }
        return tables;
    }
}
