package dev.tessaline.core.health;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.store.VersionedValue;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/**
 * Estimates the live keys of some ranges once, at a cost that follows the number of hash slots, not of keys.
 *
 * <p>Hash tags make slots arbitrarily uneven, but the tokens within one slot are uniform. So every slot is visited. One
 * with few records is counted, and a larger one is extrapolated from the token of its k-th record (the estimator of the k
 * minimum values). Confined to the loop of its store.
 */
final class KeyCounter {
    private static final int SAMPLE_SIZE = 32;

    /** The error of a slot that holds much of the total does not average out, so such a slot gets a larger sample. */
    private static final int LARGE_SAMPLE_SIZE = 2048;

    private static final double LARGE_SLOT_SHARE = 0.02;

    private final RecordStore store;
    private final Predicate<Key> isInternalKey;
    private final Deque<TokenRange> remainingRanges;
    private final long expectedTotal;
    private final long nowMillis;
    private final Executor pacer;
    private final Callback<Result> callback;
    private double keyCount;
    private int scanCount;

    /** In {@code scanCount}, a scan with a large sample counts as several. */
    record Result(double keyCount, int scanCount) {}

    /** {@code expectedTotal} is the last estimate for the whole store. {@code pacer} starts each scan but the first. */
    KeyCounter(
            RecordStore store,
            Predicate<Key> isInternalKey,
            RangeSet ranges,
            long expectedTotal,
            long nowMillis,
            Executor pacer,
            Callback<Result> callback) {
        this.pacer = pacer;
        this.store = store;
        this.isInternalKey = isInternalKey;
        this.remainingRanges = new ArrayDeque<>(ranges.getRanges());
        this.expectedTotal = expectedTotal;
        this.nowMillis = nowMillis;
        this.callback = callback;
    }

    void start() {
        scanNext(false);
    }

    /** A scan of one slot is cheaper where slots are full, and a scan across slots where they are not. */
    private void scanNext(boolean singleSlot) {
        TokenRange range = remainingRanges.peekFirst();
        if (range == null) {
            callback.onSuccess(new Result(keyCount, scanCount));
        } else {
            scanRange(singleSlot ? clipToSlot(range, range.first()) : range, SAMPLE_SIZE);
        }
    }

    private void scanRange(TokenRange range, int sampleSize) {
        store.scanHeaders(
                range, null, sampleSize, Callback.of(page -> countPage(range, sampleSize, page), callback::onFailure));
    }

    private void countPage(TokenRange range, int sampleSize, Page<RecordHeader> page) {
        List<RecordHeader> headers = page.items();
        scanCount += Math.max(1, headers.size() / SAMPLE_SIZE);
        if (page.complete()) {
            advancePast(range.last(), countLiveKeys(headers, range.last()), false);
            return;
        }
        long lastToken = headers.getLast().key().getToken();
        TokenRange slotPart = clipToSlot(range, lastToken);
        if (!slotPart.contains(headers.getFirst().key().getToken())) {
            advancePast(slotPart.first() - 1, countLiveKeys(headers, slotPart.first() - 1), false);
            return;
        }
        double estimate = countLiveKeys(headers.subList(0, headers.size() - 1), lastToken)
                * slotPart.getRingFraction()
                / new TokenRange(slotPart.first(), lastToken).getRingFraction();
        if (sampleSize < LARGE_SAMPLE_SIZE && estimate > LARGE_SLOT_SHARE * (expectedTotal + keyCount)) {
            scanRange(slotPart, LARGE_SAMPLE_SIZE);
        } else {
            advancePast(slotPart.last(), estimate, true);
        }
    }

    private void advancePast(long token, double addedKeyCount, boolean slotFull) {
        keyCount += addedKeyCount;
        TokenRange range = remainingRanges.removeFirst();
        if (token < range.last()) {
            remainingRanges.addFirst(new TokenRange(token + 1, range.last()));
        }
        if (remainingRanges.isEmpty()) {
            scanNext(slotFull);
        } else {
            pacer.execute(() -> scanNext(slotFull));
        }
    }

    private double countLiveKeys(List<RecordHeader> headers, long lastToken) {
        return (double) headers.stream()
                .filter(header -> header.key().getToken() <= lastToken && !header.tombstone())
                .filter(header -> !isInternalKey.test(header.key()))
                .filter(header ->
                        header.expiresAtMillis() == VersionedValue.NO_EXPIRY || header.expiresAtMillis() > nowMillis)
                .count();
    }

    private static TokenRange clipToSlot(TokenRange range, long token) {
        TokenRange slot = KeyTokens.getSlotRange(KeyTokens.getSlot(token));
        return new TokenRange(Math.max(range.first(), slot.first()), Math.min(range.last(), slot.last()));
    }
}
