package dev.tessaline.core.repair;

import dev.tessaline.core.repair.protocol.Intervals;
import dev.tessaline.core.repair.protocol.PurgeBounds;
import dev.tessaline.core.replication.PurgeFence;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.IntervalMap;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.WireReader;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The {@link PurgeBounds} of every token. The control loop writes; any thread reads.
 *
 * <p>An update is visible before it is durable. That is safe because it only describes records that are durable
 * already; a step of a purge round is acknowledged, and a tombstone erased, after {@link #save}.
 */
final class PurgeBoundsTable implements PurgeFence {
    private static final String KEY_PREFIX = "repair/v1/bounds/";

    /** The ring is persisted in equal shards, so that an update rewrites only a part of the table. */
    private static final int SHARD_BITS = 4;

    private final MetadataStore metadata;
    private final IntervalMap<PurgeBounds> bounds = new IntervalMap<>(PurgeBounds.INITIAL);
    private final DirtyKeys<Integer> dirtyShards = new DirtyKeys<>();
    private volatile IntervalSnapshot<PurgeBounds> snapshot;

    PurgeBoundsTable(MetadataStore metadata) {
        this.metadata = metadata;
        for (byte[] shard : metadata.load(KEY_PREFIX).values()) {
            Intervals.decode(new WireReader(shard), PurgeBounds::decode)
                    .forEach(interval -> bounds.put(interval.range(), interval.value()));
        }
        snapshot = bounds.createSnapshot(Function.identity());
    }

    @Override
    public long getHorizon(long token) {
        return snapshot.get(token).horizon();
    }

    @Override
    public long getFloor(long token) {
        return snapshot.get(token).floor();
    }

    IntervalSnapshot<PurgeBounds> getSnapshot() {
        return snapshot;
    }

    void update(RangeSet ranges, UnaryOperator<PurgeBounds> function) {
        combine(Intervals.select(snapshot, ranges), (present, _) -> function.apply(present));
    }

    /** Replaces the bounds in each of {@code intervals} with the result of {@code function} for them and its value. */
    <V> void combine(List<Interval<V>> intervals, BiFunction<PurgeBounds, V, PurgeBounds> function) {
        boolean changed = false;
        for (Interval<V> interval : intervals) {
            for (Interval<PurgeBounds> present : bounds.getIntervals(interval.range())) {
                PurgeBounds updated = function.apply(present.value(), interval.value());
                if (!updated.equals(present.value())) {
                    bounds.put(present.range(), updated);
                    IntStream.rangeClosed(
                                    getShard(present.range().first()),
                                    getShard(present.range().last()))
                            .forEach(dirtyShards::add);
                    changed = true;
                }
            }
        }
        if (changed) {
            snapshot = bounds.createSnapshot(Function.identity());
        }
    }

    /** Completes once every earlier update is durable. */
    void save(Completion onDurable) {
        dirtyShards.save(metadata, this::addShard, onDurable);
    }

    private void addShard(MetadataBatch batch, int shard) {
        long firstToken = ((long) shard << (Long.SIZE - SHARD_BITS)) ^ Long.MIN_VALUE;
        TokenRange range = new TokenRange(firstToken, firstToken | (-1L >>> SHARD_BITS));
        batch.put(KEY_PREFIX + shard, writer -> Intervals.encode(writer, bounds.getIntervals(range)));
    }

    private static int getShard(long token) {
        return (int) ((token ^ Long.MIN_VALUE) >>> (Long.SIZE - SHARD_BITS));
    }
}
