package dev.tessaline.core.repair.copy;

import dev.tessaline.core.repair.persistence.ChangeLogGaps;
import dev.tessaline.core.repair.protocol.ChangeList;
import dev.tessaline.core.repair.protocol.CopyProtocol.ChangeCheckReply;
import dev.tessaline.core.repair.protocol.CopyProtocol.ChangesReply;
import dev.tessaline.core.repair.protocol.CopyProtocol.ChangesRequest;
import dev.tessaline.core.repair.protocol.CopyProtocol.ResolveRequest;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the local change log to peers, and tells which of their writes this node has applied too. Both come from {@link
 * RecentWrites}, so storage is read only for a peer that has missed a write or lags far behind. Confined to the control loop.
 */
public final class ChangeLogServer {
    /** With keys of the maximum size, this many headers still fit in one message. */
    public static final int MAX_PAGE_HEADER_COUNT = 2048;

    private static final int FINGERPRINTS_PER_HEADER = 8;
    private static final int MAX_ERASURE_COUNT = 8;

    private final RecordStore store;
    private final Clock clock;
    private final ChangeLogGaps gaps;

    /** A write is listed only at this age, by when the peer has normally applied it too. */
    private final long minWriteAgeNanos;

    private final int pageHeaderCount;
    private final RecentWrites recentWrites;
    private final FingerprintCache localWrites;

    /** The cursor before write 0 of {@link #recentWrites}. */
    private final ChangeCursor startCursor;

    private ChangeCursor previousMark;
    private ChangeCursor latestMark;
    private long latestMarkNanos;

    /** The number of the next write that enters {@link #localWrites}. */
    private long nextCachedNumber;

    /** A cursor at which the store was empty. A peer without a cursor can start there instead of comparing. */
    private @Nullable ChangeCursor emptyStoreCursor;

    /** The erasures whose writes {@link #localWrites} may still hold or receive, oldest first. */
    private final List<Erasure> erasures = new ArrayList<>();

    /** The writes to {@code ranges} before {@code endNumber} may be gone. */
    private record Erasure(RangeSet ranges, long endNumber) {}

    ChangeLogServer(RecordStore store, ChangeLogGaps gaps, Clock clock, RepairSettings settings) {
        this(store, gaps, clock, settings, new RecentWrites(settings.polling().recentChangeBytes()));
    }

    ChangeLogServer(
            RecordStore store, ChangeLogGaps gaps, Clock clock, RepairSettings settings, RecentWrites recentWrites) {
        this.gaps = gaps;
        this.clock = clock;
        this.minWriteAgeNanos = settings.polling().interval().toNanos() * 7 / 8;
        this.store = store;
        this.pageHeaderCount =
                Math.min(MAX_PAGE_HEADER_COUNT, settings.streaming().pageHeaderCount());
        this.recentWrites = recentWrites;
        this.localWrites = new FingerprintCache(recentWrites.getCapacity());
        store.setChangeListener(recentWrites);
        this.startCursor = store.getChangeCursor();
        this.previousMark = startCursor;
        this.latestMark = startCursor;
    }

    public void detectEmptyStore() {
        ChangeCursor cursor = store.getChangeCursor();
        Consumer<Page<RecordHeader>> onPage =
                page -> emptyStoreCursor = page.items().isEmpty() ? cursor : null;
        store.scanHeaders(TokenRange.ALL, null, 1, Callback.of(onPage, _ -> emptyStoreCursor = null));
    }

    /** Returns the fingerprints of recent writes. Those in {@code ranges} have not been erased with their range. */
    public FingerprintCache getLocalWrites(RangeSet ranges) {
        long endNumber = recentWrites.findFirstAfter(store.getChangeCursor().position());
        dropErasedWrites(ranges);
        long firstNumber = Math.max(nextCachedNumber, endNumber - recentWrites.getCapacity() * 3L / 4);
        if (firstNumber < endNumber) {
            localWrites.addAll(
                    (int) (endNumber - firstNumber), index -> recentWrites.getFingerprint(firstNumber + index));
            nextCachedNumber = endNumber;
            if (!recentWrites.isRetained(firstNumber)) {
                localWrites.clear();
            }
        }
        return localWrites;
    }

    /** Returns how many times the writes so far would fill the buffer. */
    public double getTurnoverCount() {
        return (double) recentWrites.getWriteCount() / recentWrites.getCapacity();
    }

    /** The cache is cleared only if it is used for {@code ranges} again, so a node that hands ranges off keeps it. */
    void forgetLocalWrites(RangeSet ranges) {
        erasures.add(new Erasure(ranges, recentWrites.getWriteCount()));
        if (erasures.size() > MAX_ERASURE_COUNT) {
            RangeSet oldestRanges = erasures.removeFirst().ranges;
            erasures.set(0, new Erasure(oldestRanges.union(erasures.getFirst().ranges), erasures.getFirst().endNumber));
        }
    }

    /** Restarts the cache after the last erasure in {@code ranges}. A new owner thus keeps the writes that it took during its move. */
    private void dropErasedWrites(RangeSet ranges) {
        for (int index = erasures.size() - 1; index >= 0; index--) {
            if (!erasures.get(index).ranges.intersect(ranges).isEmpty()) {
                localWrites.clear();
                nextCachedNumber = erasures.get(index).endNumber;
                erasures.subList(0, index + 1).clear();
                return;
            }
        }
    }

    /** Lets polls list the writes up to now, once those are old enough. Runs at most once per polling interval. */
    public void markNewChanges() {
        // Without a write, no peer's cursor moves. Otherwise idle nodes would persist cursors for ever, since
        // persisting one may advance the log. They must pass a gap, though; see isBeforeLastGap.
        if (recentWrites.findFirstAfter(latestMark.position()) < recentWrites.getWriteCount()
                || latestMark.position() < gaps.getLastGapPosition()) {
            previousMark = latestMark;
            latestMark = store.getChangeCursor();
            latestMarkNanos = clock.getTimeNanos();
        }
    }

    /** Lists fingerprints from memory if {@code request} allows that, and otherwise about {@code maxBytes} of headers. */
    public void readChanges(ChangesRequest request, int maxBytes, Callback<ChangesReply> callback) {
        if (gaps.hasGapAfter(request.cursor(), request.ranges())) {
            callback.onSuccess(ChangesReply.REFUSED);
            return;
        }
        ChangesReply reply = request.lagAllowed() && request.fingerprintsOnly()
                ? listFingerprints(request.cursor(), request.ranges(), FINGERPRINTS_PER_HEADER * pageHeaderCount)
                : null;
        if (reply != null) {
            callback.onSuccess(reply);
        } else {
            readHeaders(request, request.cursor(), new ArrayList<>(), maxBytes, callback);
        }
    }

    public ChangeCheckReply answerChangeCheck(@Nullable ChangeCursor peerCursor, RangeSet ranges) {
        ChangeCursor cursor = peerCursor != null ? peerCursor : emptyStoreCursor;
        if (cursor == null || gaps.hasGapAfter(cursor, ranges)) {
            return ChangeCheckReply.UNKNOWN;
        }
        ChangesReply reply = listFingerprints(cursor, ranges, ChangeCheckReply.MAX_FINGERPRINT_COUNT);
        if (reply == null) {
            return ChangeCheckReply.UNKNOWN;
        }
        long[] fingerprints = reply.changes().getFingerprints();
        return reply.complete() && fingerprints.length <= ChangeCheckReply.MAX_FINGERPRINT_COUNT
                ? new ChangeCheckReply(
                        reply.next(), true, Arrays.stream(fingerprints).boxed().toList())
                : new ChangeCheckReply(cursor, false, List.of());
    }

    /** Reads the headers of the requested writes, or none if one of them is no longer known. */
    public void resolveFingerprints(ResolveRequest request, Callback<ChangeList> callback) {
        long[] fingerprints = request.changes().getFingerprints();
        long[] positions = new long[Math.min(fingerprints.length, MAX_PAGE_HEADER_COUNT)];
        long firstNumber = recentWrites.findFirstAfter(request.cursor().position());
        long endNumber = recentWrites.findFirstAfter(latestMark.position());
        int count = 0;
        for (long number = firstNumber; number < endNumber && count < positions.length; number++) {
            if (recentWrites.getFingerprint(number) == fingerprints[count]) {
                positions[count++] = recentWrites.getPosition(number);
            }
        }
        Consumer<@Nullable List<RecordHeader>> onHeaders =
                headers -> callback.onSuccess(ChangeList.of(headers == null ? List.of() : headers));
        if (count == fingerprints.length && recentWrites.isRetained(firstNumber)) {
            store.readChangesAt(positions, Callback.<@Nullable List<RecordHeader>>of(onHeaders, callback::onFailure));
        } else {
            onHeaders.accept(List.of());
        }
    }

    /**
     * Returns whether polls still get cursors from before the last gap. A peer gives all its ranges the lowest of their
     * cursors, so if it compared the loaded ranges now, that cursor would be refused for all of them.
     */
    public boolean isBeforeLastGap() {
        return getServedMark().position() < gaps.getLastGapPosition();
    }

    private ChangeCursor getServedMark() {
        return clock.getTimeNanos() - latestMarkNanos >= minWriteAgeNanos ? latestMark : previousMark;
    }

    /** Lists about {@code maxCount} writes, or returns null if the buffer does not reach back to {@code cursor}. */
    private @Nullable ChangesReply listFingerprints(ChangeCursor cursor, RangeSet ranges, int maxCount) {
        long firstNumber = recentWrites.findFirstAfter(cursor.position());
        if (cursor.epochId() != startCursor.epochId()
                || cursor.position() < startCursor.position()
                || !recentWrites.isRetained(firstNumber)) {
            return null;
        }
        long endPosition = Math.max(cursor.position(), getServedMark().position());
        long endNumber = recentWrites.findFirstAfter(endPosition);
        if (endNumber < firstNumber) {
            // The search read an entry before firstNumber that the commit thread had overwritten meanwhile.
            return null;
        }
        RecentWrites.Selection selection = recentWrites.selectFingerprints(firstNumber, endNumber, ranges, maxCount);
        long number = selection.endNumber();
        boolean complete = number == endNumber;
        var next = new ChangeCursor(cursor.epochId(), complete ? endPosition : recentWrites.getCursorPosition(number));
        return recentWrites.isRetained(firstNumber)
                ? new ChangesReply(next, complete, ChangeList.ofFingerprints(selection.fingerprints()))
                : null;
    }

    private void readHeaders(
            ChangesRequest request,
            ChangeCursor cursor,
            List<RecordHeader> headers,
            long maxBytes,
            Callback<ChangesReply> callback) {
        Consumer<@Nullable ChangePage> onPage = page -> {
            // A gap may be added during the read.
            if (page == null || gaps.hasGapAfter(request.cursor(), request.ranges())) {
                callback.onSuccess(ChangesReply.REFUSED);
                return;
            }
            headers.addAll(page.changes());
            long remainingBytes = maxBytes - ChangeList.estimateBytes(page.changes());
            if (page.complete() || page.changes().size() < pageHeaderCount || remainingBytes <= 0) {
                callback.onSuccess(new ChangesReply(page.next(), page.complete(), ChangeList.of(headers)));
            } else {
                readHeaders(request, page.next(), headers, remainingBytes, callback);
            }
        };
        store.readChanges(
                cursor,
                request.ranges(),
                pageHeaderCount,
                Callback.<@Nullable ChangePage>of(onPage, callback::onFailure));
    }
}
