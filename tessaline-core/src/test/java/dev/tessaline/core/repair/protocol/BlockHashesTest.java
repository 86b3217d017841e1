package dev.tessaline.core.repair.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.Version;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BlockHashesTest {
    @Property(seed = "1", tries = 500)
    void everyRecordThatTheReceiverLacksIsReportedOrNotCompared(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<RecordHeader> source = createHeaders(random.nextInt(1, 200), random.nextInt(1, 30));
        List<RecordHeader> receiver = new ArrayList<>();
        for (RecordHeader header : source) {
            switch (random.nextInt(40)) {
                case 0 -> {}
                case 1 -> receiver.add(new RecordHeader(header.key(), new Version(0, 0), false, 0));
                case 2 -> receiver.add(new RecordHeader(header.key(), header.version(), true, 0));
                default -> receiver.add(header);
            }
        }

        Page<RecordHeader> receiverPage = readPage(receiver, RangeSet.ALL, random.nextInt(1, 250));
        BlockHashes hashes = BlockHashes.of(RangeSet.ALL, receiverPage);
        BlockHashes.Comparison comparison =
                hashes.compareWith(readPage(source, hashes.ranges(), random.nextInt(1, 250)));

        RangeSet compared = Intervals.getPrefix(hashes.ranges(), comparison.lastComparedToken());
        List<Key> missingKeys = comparison.findMissingKeys(receiverPage);
        assertThat(compared.isEmpty()).isFalse();
        assertThat(readPage(source, compared.subtract(comparison.sparseRanges()), source.size())
                        .items())
                .allMatch(header -> missingKeys.contains(header.key())
                        || receiver.stream()
                                .anyMatch(local -> local.key().equals(header.key()) && !header.supersedes(local)));
    }

    @Test
    void oneMissingRecordMakesOneBlockDiffer() {
        List<RecordHeader> source = createHeaders(1000, 1);
        List<RecordHeader> receiver = new ArrayList<>(source);
        receiver.remove(500);

        Page<RecordHeader> receiverPage = new Page<>(receiver, true);
        BlockHashes.Comparison comparison =
                BlockHashes.of(RangeSet.ALL, receiverPage).compareWith(new Page<>(source, true));

        assertThat(comparison.headers()).hasSize(BlockHashes.KEYS_PER_BLOCK + 1);
        assertThat(comparison.findMissingKeys(receiverPage))
                .containsExactly(source.get(500).key());
        assertThat(comparison.sparseRanges()).isEqualTo(RangeSet.EMPTY);
    }

    private static List<RecordHeader> createHeaders(int count, int keysPerToken) {
        return IntStream.range(0, count)
                .mapToObj(index -> new RecordHeader(
                        new Key(
                                index / keysPerToken,
                                ByteBuffer.allocate(4).putInt(index).array()),
                        new Version(1, index),
                        false,
                        0))
                .toList();
    }

    private static Page<RecordHeader> readPage(List<RecordHeader> headers, RangeSet ranges, int maxCount) {
        List<RecordHeader> matches = headers.stream()
                .filter(header -> ranges.contains(header.key().getToken()))
                .toList();
        return new Page<>(matches.stream().limit(maxCount).toList(), matches.size() < maxCount);
    }
}
