package dev.tessaline.core.repair.copy;

import dev.tessaline.core.repair.persistence.ChangeLogGaps;
import dev.tessaline.core.repair.protocol.ChangeList;
import dev.tessaline.core.repair.protocol.CopyProtocol.ChangesReply;
import dev.tessaline.core.repair.protocol.CopyProtocol.ChangesRequest;
import dev.tessaline.core.repair.protocol.CopyProtocol.ProbeReply;
import dev.tessaline.core.repair.protocol.FingerprintCache;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.ChangePage;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.RecordStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the local change log once and keeps its tail in memory, so that hundreds of peers do not each read it from
 * storage. It also fills the cache of local fingerprints.
 */
public final class ChangeFeed {
    /** With keys of the maximum size, this many headers still fit in one message. */
    private static final int MAX_PAGE_HEADER_COUNT = 2048;

    private static final int MAX_SELECTED_BYTES = 4 << 20;
    private static final int BATCH_OVERHEAD_BYTES = 160;
    private static final int TYPICAL_ENTRY_BYTES = 64;

    private final RecordStore store;
    private final Clock clock;
    private final ChangeLogGaps gaps;

    /** A batch is served only at this age, by when the peer has applied the same writes and cached their fingerprints. */
    private final long minBatchAgeNanos;

    private final int pageHeaderCount;
    private final int capacityBytes;
    private final FingerprintCache localWrites;
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private long bufferedBytes;
    private long totalBytes;

    /** The batches hold every write after this cursor, up to {@link #readCursor}. */
    private ChangeCursor bufferStart;

    private ChangeCursor readCursor;

    /** A cursor at which the store was empty. A peer without a cursor can start there instead of comparing. */
    private @Nullable ChangeCursor emptyStoreCursor;

    /** Writes before this position may have been erased since, so they stay out of {@link #localWrites}. */
    private long lastErasurePosition;

    /** The erased ranges whose writes {@link #localWrites} may still hold. */
    private RangeSet erasedRanges = RangeSet.EMPTY;

    private record Batch(ChangeList changes, ChangeCursor end, long readNanos) {
        int getSizeBytes() {
            return changes.getSizeBytes() + BATCH_OVERHEAD_BYTES;
        }
    }

    ChangeFeed(RecordStore store, ChangeLogGaps gaps, Clock clock, RepairSettings settings) {
        this.gaps = gaps;
        this.clock = clock;
        this.minBatchAgeNanos = settings.polling().interval().toNanos() / 2;
        this.store = store;
        this.pageHeaderCount =
                Math.min(MAX_PAGE_HEADER_COUNT, settings.streaming().pageHeaderCount());
        this.capacityBytes = settings.polling().recentChangeBytes();
        this.localWrites = new FingerprintCache(capacityBytes / 2);
        this.readCursor = store.getChangeCursor();
        this.bufferStart = readCursor;
    }

    public void detectEmptyStore() {
        ChangeCursor cursor = store.getChangeCursor();
        Consumer<Page<RecordHeader>> onPage =
                page -> emptyStoreCursor = page.items().isEmpty() ? cursor : null;
        store.scanHeaders(TokenRange.ALL, null, 1, Callback.of(onPage, _ -> emptyStoreCursor = null));
    }

    /** Returns the fingerprints of recent writes. Those in {@code ranges} have not been erased with their range. */
    public FingerprintCache getLocalWrites(RangeSet ranges) {
        if (!erasedRanges.intersect(ranges).isEmpty()) {
            erasedRanges = RangeSet.EMPTY;
            localWrites.clear();
            lastErasurePosition = store.getChangeCursor().position();
        }
        return localWrites;
    }

    /** Returns how many times the writes so far would fill the buffer. */
    public double getTurnoverCount() {
        return (double) totalBytes / capacityBytes;
    }

    /** The cache is cleared only if it is used for {@code ranges} again, so a node that hands ranges off keeps it. */
    void forgetLocalWrites(RangeSet ranges) {
        erasedRanges = erasedRanges.union(ranges);
    }

    /** Buffers the writes up to now. One call runs at a time; after a failure, the next call resumes. */
    public void readNewChanges(Runnable onFinished) {
        readPages(store.getChangeCursor().position(), onFinished);
    }

    public void readChanges(ChangesRequest request, Callback<ChangesReply> callback) {
        if (gaps.hasGapAfter(request.cursor(), request.ranges())) {
            callback.onSuccess(ChangesReply.REFUSED);
            return;
        }
        if (request.lagAllowed() && isBuffered(request.cursor())) {
            callback.onSuccess(selectChanges(
                    request.cursor(),
                    findBatchesAfter(request.cursor()),
                    request.ranges(),
                    request.fingerprintsOnly()));
            return;
        }
        // A gap may be added during the read.
        Consumer<@Nullable ChangePage> onPage = page -> callback.onSuccess(
                page == null || gaps.hasGapAfter(request.cursor(), request.ranges())
                        ? ChangesReply.REFUSED
                        : new ChangesReply(page.next(), page.complete(), ChangeList.of(page.changes())));
        store.readChanges(
                request.cursor(),
                request.ranges(),
                pageHeaderCount,
                Callback.<@Nullable ChangePage>of(onPage, callback::onFailure));
    }

    public ProbeReply answerProbe(@Nullable ChangeCursor peerCursor, RangeSet ranges) {
        ChangeCursor cursor = peerCursor != null ? peerCursor : emptyStoreCursor;
        if (cursor == null || !isBuffered(cursor) || gaps.hasGapAfter(cursor, ranges)) {
            return ProbeReply.UNKNOWN;
        }
        List<Batch> newBatches = findBatchesAfter(cursor);
        long newBytes = newBatches.stream()
                .mapToLong(batch -> batch.changes.getSizeBytes())
                .sum();
        if ((double) newBytes * ranges.getRingFraction()
                > 2.0 * TYPICAL_ENTRY_BYTES * ProbeReply.MAX_FINGERPRINT_COUNT) {
            return new ProbeReply(cursor, false, List.of());
        }
        ChangesReply reply = selectChanges(cursor, newBatches, ranges, true);
        long[] fingerprints = reply.changes().getFingerprints();
        return reply.complete() && fingerprints.length <= ProbeReply.MAX_FINGERPRINT_COUNT
                ? new ProbeReply(
                        reply.next(), true, Arrays.stream(fingerprints).boxed().toList())
                : new ProbeReply(cursor, false, List.of());
    }

    /**
     * Returns whether polls still get cursors from before the last gap. A peer gives all its ranges the lowest of their
     * cursors, so if it compared the loaded ranges now, that cursor would be refused for all of them.
     */
    public boolean isBeforeLastGap() {
        List<Batch> servedBatches = findBatchesAfter(bufferStart);
        return (servedBatches.isEmpty() ? bufferStart : servedBatches.getLast().end).position()
                < gaps.getLastGapPosition();
    }

    private ChangeCursor getBufferEnd() {
        return batches.isEmpty() ? bufferStart : batches.getLast().end;
    }

    private boolean isBuffered(ChangeCursor cursor) {
        return cursor.epochId() == bufferStart.epochId() && cursor.position() >= bufferStart.position();
    }

    private List<Batch> findBatchesAfter(ChangeCursor cursor) {
        long nowNanos = clock.getTimeNanos();
        return batches.reversed().stream()
                .takeWhile(batch -> batch.end.position() > cursor.position())
                .dropWhile(batch -> nowNanos - batch.readNanos < minBatchAgeNanos)
                .toList()
                .reversed();
    }

    private static ChangesReply selectChanges(
            ChangeCursor cursor, List<Batch> newBatches, RangeSet ranges, boolean fingerprintsOnly) {
        List<ChangeList> lists = new ArrayList<>();
        ChangeCursor next = cursor;
        for (int byteCount = 0; lists.size() < newBatches.size() && byteCount < MAX_SELECTED_BYTES; ) {
            Batch batch = newBatches.get(lists.size());
            lists.add(batch.changes);
            byteCount += batch.getSizeBytes();
            next = batch.end;
        }
        return new ChangesReply(
                next, lists.size() == newBatches.size(), ChangeList.select(lists, ranges, fingerprintsOnly));
    }

    private void readPages(long endPosition, Runnable onFinished) {
        if (readCursor.position() >= endPosition && getBufferEnd().position() >= gaps.getLastGapPosition()) {
            onFinished.run();
            return;
        }
        Consumer<@Nullable ChangePage> onPage = page -> {
            addPage(page);
            if (page == null || page.complete()) {
                onFinished.run();
            } else {
                readPages(endPosition, onFinished);
            }
        };
        store.readChanges(
                readCursor,
                RangeSet.ALL,
                pageHeaderCount,
                Callback.<@Nullable ChangePage>of(onPage, _ -> onFinished.run()));
    }

    private void addPage(@Nullable ChangePage page) {
        if (page == null) {
            batches.clear();
            bufferedBytes = 0;
            readCursor = store.getChangeCursor();
            bufferStart = readCursor;
            return;
        }
        // An empty page adds no batch and so moves no peer's cursor. Otherwise idle nodes would persist cursors for
        // ever, since persisting one may advance the log. They must pass a gap, though; see isBeforeLastGap.
        if (!page.changes().isEmpty() || getBufferEnd().position() < gaps.getLastGapPosition()) {
            addBatch(new Batch(ChangeList.of(page.changes()), page.next(), clock.getTimeNanos()));
        }
        readCursor = page.next();
    }

    private void addBatch(Batch batch) {
        if (readCursor.position() >= lastErasurePosition) {
            for (long fingerprint : batch.changes.getFingerprints()) {
                localWrites.add(fingerprint);
            }
        }
        batches.add(batch);
        bufferedBytes += batch.getSizeBytes();
        totalBytes += batch.getSizeBytes();
        while (bufferedBytes > capacityBytes) {
            Batch evicted = batches.remove();
            bufferedBytes -= evicted.getSizeBytes();
            bufferStart = evicted.end;
        }
    }
}
