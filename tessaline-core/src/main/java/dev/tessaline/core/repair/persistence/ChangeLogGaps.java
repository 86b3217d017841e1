package dev.tessaline.core.repair.persistence;

import dev.tessaline.core.repair.protocol.Intervals;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The writes that the local change log does not report, because a {@link RecordLoader} stored them. For each token it
 * holds the position after the last such write. An earlier cursor must be refused, or the peer that holds it would never
 * learn of those records.
 *
 * <p>Invariant: every gap is known while the node is a valid source of snapshots. A transfer loads only ranges that the
 * node does not own, and its gap is durable before it is reported as merged. A restore opens its gap before it commits.
 */
public final class ChangeLogGaps {
    private static final String KEY_PREFIX = "repair/v1/gaps/";

    private final DurableIntervalMap<MinPosition> minPositions;
    private final List<TokenRange> openGaps = new ArrayList<>();
    private long lastGapPosition;

    private record MinPosition(long position) implements Encodable {
        static final MinPosition NONE = new MinPosition(0);

        @Override
        public void encode(WireWriter writer) {
            writer.writeVarLong(position);
        }
    }

    public ChangeLogGaps(MetadataStore metadata) {
        minPositions = new DurableIntervalMap<>(
                metadata, KEY_PREFIX, MinPosition.NONE, reader -> new MinPosition(reader.readVarLong()));
        lastGapPosition = getMinPosition(RangeSet.ALL);
    }

    public long getLastGapPosition() {
        return lastGapPosition;
    }

    /** Returns whether the log omits a write to {@code ranges} that took effect after {@code cursor}. */
    public boolean hasGapAfter(ChangeCursor cursor, RangeSet ranges) {
        return (cursor.position() < lastGapPosition && cursor.position() < getMinPosition(ranges))
                || (!openGaps.isEmpty()
                        && !RangeSet.of(openGaps).intersect(ranges).isEmpty());
    }

    /** Refuses every cursor for {@code range} until {@link #closeGap}. This is not durable. */
    public void openGap(TokenRange range) {
        openGaps.add(range);
    }

    public void closeGap(TokenRange range) {
        openGaps.remove(range);
    }

    public void addGap(RangeSet ranges, long position) {
        lastGapPosition = Math.max(lastGapPosition, position);
        minPositions.update(ranges, _ -> new MinPosition(position));
    }

    /** Forgets the gaps of {@code erasedRanges}, whose erasure must be durable. */
    public void removeGaps(RangeSet erasedRanges) {
        minPositions.update(erasedRanges, _ -> MinPosition.NONE);
        lastGapPosition = getMinPosition(RangeSet.ALL);
    }

    /** Completes once every earlier change is durable. */
    public void save(Completion onDurable) {
        minPositions.save(onDurable);
    }

    private long getMinPosition(RangeSet ranges) {
        return Intervals.select(minPositions.getSnapshot(), ranges).stream()
                .mapToLong(interval -> interval.value().position())
                .max()
                .orElse(0);
    }
}
