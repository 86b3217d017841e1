package dev.tessaline.core.repair.copy;

import dev.tessaline.core.repair.protocol.ScanPosition;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.RecordStore;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Reads one page from several ranges of a store, up to a budget of bytes or items. */
public final class RangeScan<T> {
    private final Iterator<TokenRange> ranges;
    private final @Nullable Key afterKey;
    private final Scanner<T> scanner;
    private final ToIntFunction<T> itemCost;
    private final Callback<Page<T>> callback;
    private final List<T> items = new ArrayList<>();

    @FunctionalInterface
    private interface Scanner<T> {
        void scan(TokenRange range, @Nullable Key afterKey, int budget, Callback<Page<T>> callback);
    }

    private RangeScan(
            ScanPosition position, Scanner<T> scanner, ToIntFunction<T> itemCost, Callback<Page<T>> callback) {
        this.ranges = position.ranges().getRanges().iterator();
        this.afterKey = position.afterKey();
        this.scanner = scanner;
        this.itemCost = itemCost;
        this.callback = callback;
    }

    public static void scanRecords(
            RecordStore store, ScanPosition position, int maxBytes, Callback<Page<KeyedValue>> callback) {
        new RangeScan<>(position, store::scan, KeyedValue::getSizeBytes, callback).scanNextRange(maxBytes);
    }

    public static void scanHeaders(
            RecordStore store, RangeSet ranges, int maxCount, Callback<Page<RecordHeader>> callback) {
        new RangeScan<>(
                        new ScanPosition(ranges, null),
                        store::scanHeaders,
                        header -> header.key().getScanWeight(),
                        callback)
                .scanNextRange(maxCount);
    }

    private void scanNextRange(int budget) {
        if (!ranges.hasNext() || budget <= 0) {
            callback.onSuccess(new Page<>(items, !ranges.hasNext()));
            return;
        }
        TokenRange range = ranges.next();
        Key startKey = afterKey != null && range.contains(afterKey.getToken()) ? afterKey : null;
        scanner.scan(range, startKey, budget, Callback.of(page -> addPage(page, budget), callback::onFailure));
    }

    private void addPage(Page<T> page, int budget) {
        items.addAll(page.items());
        if (page.complete()) {
            scanNextRange(budget - page.items().stream().mapToInt(itemCost).sum());
        } else {
            callback.onSuccess(new Page<>(items, false));
        }
    }
}
