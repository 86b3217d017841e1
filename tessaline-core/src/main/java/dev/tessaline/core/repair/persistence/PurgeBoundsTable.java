package dev.tessaline.core.repair.persistence;

import dev.tessaline.core.repair.protocol.PurgeBounds;
import dev.tessaline.core.replication.context.PurgeFence;
import dev.tessaline.core.ring.IntervalMap;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.WireReader;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The {@link PurgeBounds} of every token. The control loop writes; any thread reads.
 *
 * <p>An update is visible before it is durable. That is safe because it only describes records that are durable
 * already; a step of a purge round is acknowledged, and a tombstone erased, after {@link #save}.
 */
public final class PurgeBoundsTable extends DurableIntervalMap<PurgeBounds> implements PurgeFence {
    private static final String KEY_PREFIX = "repair/v1/bounds/";

    /** Written during a recovery, and deleted by the first save after it. Earlier releases ignore it. */
    private static final String SALVAGED_KEY = "repair/v1/salvaged";

    private final IntervalMap<Long> catchUpRounds = new IntervalMap<>(Long.MAX_VALUE);
    private volatile IntervalSnapshot<Long> publishedCatchUpRounds = catchUpRounds.createSnapshot(Function.identity());

    private final Supplier<RangeSet> salvagedRangeSource;

    /** {@code salvagedRangeSource} gives the ranges whose bounds may understate their records. They are saved with any change of bounds. */
    public PurgeBoundsTable(MetadataStore metadata, Supplier<RangeSet> salvagedRangeSource) {
        super(metadata, KEY_PREFIX, PurgeBounds.INITIAL, PurgeBounds::decode);
        this.salvagedRangeSource = salvagedRangeSource;
    }

    public static RangeSet loadSalvagedRanges(MetadataStore metadata) {
        byte[] bytes = metadata.load(SALVAGED_KEY).get(SALVAGED_KEY);
        return bytes == null ? RangeSet.EMPTY : new WireReader(bytes).read(RangeSet::decode);
    }

    @Override
    void addShard(MetadataBatch batch, int shard) {
        super.addShard(batch, shard);
        RangeSet salvagedRanges = salvagedRangeSource.get();
        if (salvagedRanges.isEmpty()) {
            batch.delete(SALVAGED_KEY);
        } else {
            batch.put(SALVAGED_KEY, salvagedRanges);
        }
    }

    @Override
    public long getReplicatedRound(long token) {
        return getSnapshot().get(token).replicatedRound();
    }

    @Override
    public long getPurgedRound(long token) {
        return getSnapshot().get(token).purgedRound();
    }

    @Override
    public long getCatchUpRound(long token) {
        return publishedCatchUpRounds.get(token);
    }

    /** Sets {@link #getCatchUpRound} for {@code ranges}. It is not persisted. */
    public void setCatchUpRound(RangeSet ranges, long round) {
        ranges.getRanges().forEach(range -> catchUpRounds.put(range, round));
        publishedCatchUpRounds = catchUpRounds.createSnapshot(Function.identity());
    }
}
