package dev.tessaline.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.ownership.message.OwnershipRpc;
import dev.tessaline.core.ownership.message.RangeBatch;
import dev.tessaline.core.ownership.persistence.RangeRecord;
import dev.tessaline.core.ownership.persistence.RangeRecordCodec;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.IntervalMap;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class OwnershipCodecTest {
    @Property(seed = "1", tries = 300)
    void requestsSurviveARoundTripAndCorruptionIsAFormatError(@ForAll long seed) {
        RandomValues values = new RandomValues(seed);
        checkCodec(values, createBatch(values, values::nextRequest), OwnershipRpc.REQUEST_RANGES.requestDecoder());
    }

    @Property(seed = "2", tries = 300)
    void repliesSurviveARoundTripAndCorruptionIsAFormatError(@ForAll long seed) {
        RandomValues values = new RandomValues(seed);
        OwnershipRpc.Replies replies = new OwnershipRpc.Replies(List.of(createBatch(values, values::nextReport)));
        checkCodec(values, replies, OwnershipRpc.REQUEST_RANGES.replyDecoder());
    }

    @Property(seed = "3", tries = 100)
    void incrementalBatchesLoadAsTheLatestRecords(@ForAll long seed) {
        RandomValues values = new RandomValues(seed);
        MemoryMetadataStore store = new MemoryMetadataStore();
        IntervalMap<RangeRecord> expected = new IntervalMap<>(RangeRecord.EMPTY);
        List<RangeRecord> records = List.of(RangeRecord.EMPTY, values.nextRecord(), values.nextRecord());
        for (int step = 0; step < 30; step++) {
            List<Interval<RangeRecord>> changes =
                    RangeSet.of(List.of(values.nextRange(), values.nextRange())).getRanges().stream()
                            .flatMap(range -> expected.getIntervals(range).stream())
                            .map(part -> new Interval<>(part.range(), records.get(values.nextInt(records.size()))))
                            .toList();
            changes.forEach(change -> expected.put(change.range(), change.value()));
            IntervalSnapshot<RangeRecord> previous = RangeRecordCodec.loadRecords(store);
            store.write(RangeRecordCodec.encodeChanges(previous, changes), _ -> {});

            IntervalSnapshot<RangeRecord> loaded = RangeRecordCodec.loadRecords(store);
            assertThat(loaded.getIntervals(TokenRange.ALL)).isEqualTo(expected.getIntervals(TokenRange.ALL));
            assertThat(previous.withIntervals(changes).getIntervals(TokenRange.ALL))
                    .isEqualTo(expected.getIntervals(TokenRange.ALL));
            assertThat(RangeRecordCodec.encodeChanges(loaded, changes).isEmpty())
                    .isTrue();
        }
    }

    @Test
    void unknownFormatVersionIsRefused() {
        MemoryMetadataStore store = new MemoryMetadataStore();
        store.entries.put("ownership/range/0000000000000000", new byte[] {99});

        assertThatThrownBy(() -> RangeRecordCodec.loadRecords(store))
                .isInstanceOf(WireFormatException.class)
                .hasMessageContaining("99");
    }

    private static <V extends Encodable> RangeBatch<V> createBatch(RandomValues values, Supplier<V> valueSupplier) {
        return new RangeBatch<>(Stream.generate(() -> new Interval<>(values.nextRange(), valueSupplier.get()))
                .limit(3)
                .toList());
    }

    private static <T extends Encodable> void checkCodec(
            RandomValues values, T value, Function<WireReader, T> decoder) {
        byte[] bytes = value.toBytes();
        assertThat(new WireReader(bytes).read(decoder)).isEqualTo(value);
        WireReader truncated = new WireReader(bytes, 0, values.nextInt(bytes.length));
        assertThatThrownBy(() -> truncated.read(decoder)).isInstanceOf(WireFormatException.class);

        bytes[values.nextInt(bytes.length)] = (byte) values.nextInt(256);
        try {
            T mutated = new WireReader(bytes).read(decoder);
            assertThat(new WireReader(mutated.toBytes()).read(decoder)).isEqualTo(mutated);
        } catch (WireFormatException e) {
            assertThat(e.getMessage()).isNotBlank();
        }
    }

    private static final class MemoryMetadataStore implements MetadataStore {
        private final NavigableMap<String, byte[]> entries = new TreeMap<>();

        @Override
        public long getFreeBytes() {
            return Long.MAX_VALUE;
        }

        @Override
        public boolean isDiskWritable() {
            return true;
        }

        @Override
        public NavigableMap<String, byte[]> load(String prefix) {
            return entries;
        }

        @Override
        public void write(MetadataBatch batch, Completion onDurable) {
            entries.keySet().removeAll(batch.getDeletes());
            entries.putAll(batch.getPuts());
            onDurable.onComplete(null);
        }
    }
}
