package dev.tessaline.core.repair.persistence;

import dev.tessaline.core.repair.protocol.Intervals;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.IntervalMap;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A value for every token, kept in the metadata store. The control loop writes; any thread reads the snapshot. */
class DurableIntervalMap<V extends Encodable> {
    /** The ring is persisted in equal shards, so that an update rewrites only a part of the map. */
    private static final int SHARD_BITS = 4;

    private final MetadataStore metadata;
    private final String keyPrefix;
    private final IntervalMap<V> values;
    private final DirtyKeys<Integer> dirtyShards = new DirtyKeys<>();
    private volatile IntervalSnapshot<V> snapshot;

    DurableIntervalMap(MetadataStore metadata, String keyPrefix, V initialValue, Function<WireReader, V> decoder) {
        this.metadata = metadata;
        this.keyPrefix = keyPrefix;
        values = new IntervalMap<>(initialValue);
        for (byte[] shard : metadata.load(keyPrefix).values()) {
            Intervals.decode(new WireReader(shard), decoder)
                    .forEach(interval -> values.put(interval.range(), interval.value()));
        }
        snapshot = values.createSnapshot(Function.identity());
    }

    public final IntervalSnapshot<V> getSnapshot() {
        return snapshot;
    }

    public final void update(RangeSet ranges, UnaryOperator<V> function) {
        combine(Intervals.select(snapshot, ranges), (present, _) -> function.apply(present));
    }

    /** Replaces the values in each of {@code intervals} with the result of {@code function} for them and its value. */
    public final <T> void combine(List<Interval<T>> intervals, BiFunction<V, T, V> function) {
        boolean changed = false;
        for (Interval<T> interval : intervals) {
            for (Interval<V> present : values.getIntervals(interval.range())) {
                V updated = function.apply(present.value(), interval.value());
                if (!updated.equals(present.value())) {
                    values.put(present.range(), updated);
                    IntStream.rangeClosed(
                                    getShard(present.range().first()),
                                    getShard(present.range().last()))
                            .forEach(dirtyShards::add);
                    changed = true;
                }
            }
        }
        if (changed) {
            snapshot = values.createSnapshot(Function.identity());
        }
    }

    /** Completes once every earlier update is durable. */
    public final void save(Completion onDurable) {
        dirtyShards.save(metadata, this::addShard, onDurable);
    }

    /** Adds a shard to the batch of a save. */
    void addShard(MetadataBatch batch, int shard) {
        long firstToken = ((long) shard << (Long.SIZE - SHARD_BITS)) ^ Long.MIN_VALUE;
        TokenRange range = new TokenRange(firstToken, firstToken | (-1L >>> SHARD_BITS));
        batch.put(keyPrefix + shard, writer -> Intervals.encode(writer, values.getIntervals(range)));
    }

    private static int getShard(long token) {
        return (int) ((token ^ Long.MIN_VALUE) >>> (Long.SIZE - SHARD_BITS));
    }
}
