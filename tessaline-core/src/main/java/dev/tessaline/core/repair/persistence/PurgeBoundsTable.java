package dev.tessaline.core.repair.persistence;

import dev.tessaline.core.repair.protocol.PurgeBounds;
import dev.tessaline.core.replication.context.PurgeFence;
import dev.tessaline.core.ring.IntervalMap;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.MetadataStore;
import java.util.function.Function;

/**
 * The {@link PurgeBounds} of every token. The control loop writes; any thread reads.
 *
 * <p>An update is visible before it is durable. That is safe because it only describes records that are durable
 * already; a step of a purge round is acknowledged, and a tombstone erased, after {@link #save}.
 */
public final class PurgeBoundsTable extends DurableIntervalMap<PurgeBounds> implements PurgeFence {
    private static final String KEY_PREFIX = "repair/v1/bounds/";

    private final IntervalMap<Long> catchUpRounds = new IntervalMap<>(Long.MAX_VALUE);
    private volatile IntervalSnapshot<Long> publishedCatchUpRounds = catchUpRounds.createSnapshot(Function.identity());

    public PurgeBoundsTable(MetadataStore metadata) {
        super(metadata, KEY_PREFIX, PurgeBounds.INITIAL, PurgeBounds::decode);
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
