package dev.tessaline.server.storage.records;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Page;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a scan from both the log and the cold store. It reads the log first, so a record that a checkpoint
 * moves meanwhile is found at least once.
 */
final class MergingScan<T> {
    private final RecordDatabase records;
    private final ScanKind<T> kind;
    private final TokenRange range;
    private final List<T> items = new ArrayList<>();
    private @Nullable Key lastKey;
    private long remainingWeight;

    MergingScan(RecordDatabase records, ScanKind<T> kind, TokenRange range, @Nullable Key afterKey, int maxWeight) {
        this.records = records;
        this.kind = kind;
        this.range = range;
        lastKey = afterKey;
        remainingWeight = Math.max(1, maxWeight);
    }

    Page<T> readPage() throws IOException {
        boolean complete = lastKey != null && lastKey.getToken() > range.last();
        while (!complete && remainingWeight > 0) {
            long first = lastKey == null ? range.first() : Math.max(range.first(), lastKey.getToken());
            Page<HotStore.Row<T>> hotPage =
                    records.hot().scan(kind, new TokenRange(first, range.last()), lastKey, remainingWeight);
            long last = hotPage.complete()
                    ? range.last()
                    : hotPage.items().getLast().key().getToken();
            RangeSet coldRanges = RangeSet.of(new TokenRange(first, last))
                    .subtract(records.hot().getErasedRanges().getUnion());
            complete = merge(hotPage, records.cold().scan(kind, coldRanges, lastKey, remainingWeight));
        }
        return new Page<>(items, complete);
    }

    /** Consumes both pages until the result is full or an incomplete page ends. Returns whether the range has ended. */
    private boolean merge(Page<HotStore.Row<T>> hotPage, Page<T> coldPage) {
        Queue<HotStore.Row<T>> hotRows = new ArrayDeque<>(hotPage.items());
        Queue<T> coldItems = new ArrayDeque<>(coldPage.items());
        while ((hotPage.complete() || !hotRows.isEmpty()) && (coldPage.complete() || !coldItems.isEmpty())) {
            HotStore.Row<T> hotRow = hotRows.peek();
            Key coldKey = coldItems.isEmpty() ? null : kind.keyGetter().apply(coldItems.element());
            if (hotRow == null && coldKey == null) {
                return true;
            } else if (remainingWeight <= 0) {
                return false;
            } else if (coldKey != null && (hotRow == null || coldKey.compareTo(hotRow.key()) < 0)) {
                T item = coldItems.remove();
                advance(coldKey, isOutdatedCandidate(coldKey) ? null : item);
            } else {
                HotStore.Row<T> row = hotRows.remove();
                if (row.key().equals(coldKey)) {
                    coldItems.remove();
                }
                advance(row.key(), row.item());
            }
        }
        return false;
    }

    /** A scan of purge candidates does not list the log's other keys, though they too replace cold records. */
    private boolean isOutdatedCandidate(Key key) {
        return kind.isPurgeCandidatesOnly()
                && Objects.equals(records.hot().read(key, (entry, _) -> entry.isPurgeCandidate()), false);
    }

    private void advance(Key key, @Nullable T item) {
        lastKey = key;
        if (item != null) {
            items.add(item);
            remainingWeight -= kind.weigher().applyAsInt(item);
        }
    }
}
