package dev.tessaline.core.repair.pull;

import dev.tessaline.core.repair.protocol.ChangeList;
import dev.tessaline.core.repair.protocol.CopyProtocol;
import dev.tessaline.core.repair.protocol.CopyProtocol.ChangesRequest;
import dev.tessaline.core.repair.protocol.RangeCursor;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.ChangeCursor;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Advances a peer's cursors by reading its change log and merging the writes that are missing here. A cursor that the peer
 * refuses is removed, which leaves its ranges to a full comparison.
 *
 * <p>Later pages are read while earlier ones are being merged, so that round trips do not limit the rate. The cursor passes a page
 * only when it and all earlier pages are merged.
 */
public final class ChangePull {
    /** With more unknown writes in a page, their stores are probably still queued, and waiting is cheaper than fetching them. */
    private static final int MAX_UNKNOWN_COUNT_WITHOUT_DELAY = 256;

    private final PullContext context;
    private final PeerSession session;
    private final ChangeMerger merger;
    private final Iterator<RangeCursor> segments;
    private final @Nullable ChangeCursor target;
    private final Consumer<RangeSet> onFinished;
    private RangeSet pulledRanges = RangeSet.EMPTY;

    /** The writes between two cursors. */
    private static final class PendingPage {
        final ChangeCursor start;
        final ChangeCursor end;
        boolean merged;

        PendingPage(ChangeCursor start, ChangeCursor end) {
            this.start = start;
            this.end = end;
        }
    }

    /**
     * Creates a pull.
     *
     * @param target the cursor to reach at least, or null to accept what the peer has buffered
     * @param onFinished receives the ranges whose cursor was not refused
     */
    public ChangePull(
            PullContext context,
            PeerSession session,
            List<RangeCursor> segments,
            @Nullable ChangeCursor target,
            Consumer<RangeSet> onFinished) {
        this.context = context;
        this.session = session;
        this.merger = new ChangeMerger(context, session);
        this.segments = segments.iterator();
        this.target = target;
        this.onFinished = onFinished;
    }

    public void pullNextSegment() {
        if (segments.hasNext()) {
            new SegmentPull(segments.next()).advance();
        } else {
            onFinished.accept(pulledRanges);
        }
    }

    private static boolean hasReached(ChangeCursor cursor, @Nullable ChangeCursor end) {
        return end != null && cursor.epochId() == end.epochId() && cursor.position() >= end.position();
    }

    private final class SegmentPull {
        private final RangeSet ranges;
        private final Queue<PendingPage> pages = new ArrayDeque<>();

        /** The start of the next page, or null after the last one. */
        private @Nullable ChangeCursor nextStart;

        private boolean reading;
        private boolean refused;

        SegmentPull(RangeCursor segment) {
            this.ranges = segment.ranges();
            this.nextStart = segment.cursor();
        }

        void advance() {
            while (!pages.isEmpty() && pages.element().merged) {
                ChangeCursor end = pages.remove().end;
                if (!refused) {
                    context.copy().getCursors().putCursor(session.getPeer(), ranges, end);
                }
            }
            if (reading) {
                return;
            }
            if (nextStart == null || refused) {
                if (pages.isEmpty()) {
                    finishSegment();
                }
            } else if (pages.size() * context.copy().countWriters()
                    < 2 * context.settings().maxConcurrentChunks()) {
                // All sessions of the node share the limit, which bounds the headers in memory.
                readNextPage(nextStart);
            }
        }

        private void finishSegment() {
            if (refused) {
                context.metrics().refusedCursors().increment();
                context.copy().getCursors().removeCursors(session.getPeer(), ranges);
            } else {
                pulledRanges = pulledRanges.union(ranges);
                context.copy().getCursors().coalesceSegments(session.getPeer(), pulledRanges);
            }
            pullNextSegment();
        }

        private void readNextPage(ChangeCursor start) {
            reading = true;
            session.call(
                    CopyProtocol.READ_CHANGES,
                    new ChangesRequest(start, ranges, target == null, target == null),
                    reply -> {
                        ChangeCursor end = reply.next();
                        if (end == null) {
                            refused = true;
                        } else {
                            nextStart = reply.complete() || hasReached(end, target) ? null : end;
                            mergePage(new PendingPage(start, end), reply.changes());
                        }
                        finishRead(
                                reply.complete()
                                        ? 0
                                        : ChangeList.estimateBytes(
                                                reply.changes().getHeaders()));
                    });
        }

        /** A backlog of headers is paced like records, even if this node has all of their writes. */
        private void finishRead(long headerBytes) {
            if (headerBytes > 0 && context.rate().isServingClients()) {
                session.runThrottled(permit -> {
                    permit.release(headerBytes);
                    finishRead(0);
                });
            } else if (session.isOpen()) {
                reading = false;
                advance();
            }
        }

        private void mergePage(PendingPage page, ChangeList changes) {
            pages.add(page);
            context.metrics().checkedChanges().add(changes.getFingerprints().length);
            if (changes.omitsHeaders()) {
                checkFingerprints(page, changes.getFingerprints(), false);
            } else {
                merger.mergeChanges(changes.getHeaders(), () -> finishPage(page));
            }
        }

        private void checkFingerprints(PendingPage page, long[] fingerprints, boolean delayed) {
            long[] unknown = context.copy().getFeed().getLocalWrites(ranges).findMissing(fingerprints);
            if (unknown.length == 0) {
                finishPage(page);
            } else if (unknown.length > MAX_UNKNOWN_COUNT_WITHOUT_DELAY
                    && (!delayed || unknown.length < fingerprints.length * 3 / 4)) {
                session.schedule(ChangeMerger.ARRIVAL_DELAY, () -> checkFingerprints(page, unknown, true));
            } else {
                merger.mergeFingerprints(
                        page.start, unknown, () -> finishPage(page), () -> mergeHeaders(page, page.start));
            }
        }

        /** Reads the rest of {@code page} again from {@code start}, with headers. */
        private void mergeHeaders(PendingPage page, ChangeCursor start) {
            session.call(CopyProtocol.READ_CHANGES, new ChangesRequest(start, ranges, true, false), reply -> {
                ChangeCursor end = reply.next();
                if (end == null) {
                    refused = true;
                    finishPage(page);
                } else {
                    merger.mergeChanges(
                            reply.changes().getHeaders(),
                            hasReached(end, page.end) ? () -> finishPage(page) : () -> mergeHeaders(page, end));
                }
            });
        }

        private void finishPage(PendingPage page) {
            page.merged = true;
            advance();
        }
    }
}
