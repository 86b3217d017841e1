package dev.tessaline.core.repair;

import dev.tessaline.core.repair.protocol.BlockHashes;
import dev.tessaline.core.repair.protocol.CopyProtocol;
import dev.tessaline.core.repair.protocol.CopyProtocol.Chunk;
import dev.tessaline.core.repair.protocol.CopyProtocol.ChunkRequest;
import dev.tessaline.core.repair.protocol.CopyState;
import dev.tessaline.core.repair.protocol.Intervals;
import dev.tessaline.core.repair.protocol.ScanPosition;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Merges whole ranges from a peer without a cursor. Where the local copy has records, it compares block hashes and
 * fetches only the records that differ. Work that does not fit in one request is halved until every slot is busy.
 */
final class RangePull {
    private static final int MAX_RANGES_PER_REQUEST = 64;

    private final RepairContext context;
    private final PeerSession session;
    private final int maxRunningCount;
    private final Listener listener;
    private final ArrayDeque<Consumer<Throttle.Permit>> waitingSteps = new ArrayDeque<>();
    private int runningCount;

    interface Listener {
        /** Receives the states under which the source read a reply. Aborting the session discards that reply. */
        void checkSource(List<Interval<CopyState>> states);

        /** Every record that the source held in {@code ranges} when the pull began, or a later one, is durable here. */
        void onPulled(RangeSet ranges);
    }

    RangePull(RepairContext context, PeerSession session, int maxRunningCount, Listener listener) {
        this.context = context;
        this.session = session;
        this.maxRunningCount = maxRunningCount;
        this.listener = listener;
    }

    /** Pulls both sets. {@code emptyRanges} are known to hold next to nothing here, so comparing them would not pay. */
    void start(RangeSet comparedRanges, RangeSet emptyRanges) {
        addComparison(comparedRanges);
        addStream(emptyRanges, null);
        startSteps();
    }

    private void addComparison(RangeSet ranges) {
        if (!ranges.isEmpty()) {
            waitingSteps.push(permit -> hashLocalCopy(ranges, permit));
        }
    }

    private void addStream(RangeSet ranges, @Nullable Key afterKey) {
        if (!ranges.isEmpty()) {
            waitingSteps.push(permit -> requestChunk(new ScanPosition(ranges, afterKey), permit));
        }
    }

    private void startSteps() {
        for (; runningCount < maxRunningCount && !waitingSteps.isEmpty(); runningCount++) {
            session.runThrottled(waitingSteps.pop());
        }
    }

    private void finishStep(RangeSet pulledRanges) {
        runningCount--;
        if (!pulledRanges.isEmpty() && session.isOpen()) {
            listener.onPulled(pulledRanges);
        }
        startSteps();
    }

    private void hashLocalCopy(RangeSet ranges, Throttle.Permit permit) {
        RangeSet scanned = limitRangeCount(ranges);
        Consumer<Page<RecordHeader>> onPage = page -> {
            if (page.items().isEmpty()) {
                permit.release(0);
                finishComparison(ranges, scanned, scanned);
            } else {
                requestComparison(ranges, BlockHashes.of(scanned, page), page, permit);
            }
        };
        RangeScan.scanHeaders(
                context.store(),
                scanned,
                context.settings().streaming().pageHeaderCount(),
                session.createCallback(onPage));
    }

    private void requestComparison(
            RangeSet ranges, BlockHashes hashes, Page<RecordHeader> page, Throttle.Permit permit) {
        context.metrics().comparedKeys().add(page.items().size());
        session.callUntilServed(CopyProtocol.COMPARE, hashes, reply -> {
            permit.release(BlockHashes.estimateScanBytes(page));
            listener.checkSource(reply.states());
            BlockHashes.Comparison comparison = reply.comparison();
            RangeSet compared = Intervals.getPrefix(hashes.ranges(), comparison.lastComparedToken());
            RangeSet sparse = compared.intersect(comparison.sparseRanges());
            fetchRecords(comparison.findMissingKeys(page), compared, () -> finishComparison(ranges, compared, sparse));
        });
    }

    /** A source that has lost its copy meanwhile answers that the keys do not exist, so it is checked again afterwards. */
    private void fetchRecords(List<Key> keys, RangeSet ranges, Runnable onDurable) {
        if (keys.isEmpty()) {
            onDurable.run();
            return;
        }
        session.fetchRecords(
                keys,
                () -> session.requestDescription(ranges, description -> {
                    listener.checkSource(description.states());
                    onDurable.run();
                }));
    }

    private void finishComparison(RangeSet ranges, RangeSet compared, RangeSet sparse) {
        splitForIdleSlot(ranges.subtract(compared)).forEach(this::addComparison);
        addStream(sparse, null);
        finishStep(compared.subtract(sparse));
    }

    private void requestChunk(ScanPosition position, Throttle.Permit permit) {
        RangeSet requested = limitRangeCount(position.ranges());
        ChunkRequest request = new ChunkRequest(
                new ScanPosition(requested, position.afterKey()),
                context.settings().streaming().chunkBytes());
        session.callUntilServed(CopyProtocol.READ_CHUNK, request, chunk -> {
            listener.checkSource(chunk.states());
            ScanPosition next = getNextPosition(position, requested, chunk);
            session.mergeRecords(chunk.batch(), permit, () -> {
                splitForIdleSlot(next.ranges()).forEach(ranges -> addStream(ranges, next.afterKey()));
                finishStep(position.ranges().subtract(next.ranges()));
            });
        });
    }

    private static ScanPosition getNextPosition(ScanPosition position, RangeSet requested, Chunk chunk) {
        return chunk.complete()
                ? new ScanPosition(position.ranges().subtract(requested), null)
                : position.advancePast(chunk.batch().getRecords().getLast().key());
    }

    private List<RangeSet> splitForIdleSlot(RangeSet ranges) {
        List<TokenRange> list = ranges.getRanges();
        if (list.isEmpty() || runningCount + waitingSteps.size() >= maxRunningCount) {
            return List.of(ranges);
        }
        TokenRange middle = list.get((list.size() - 1) / 2);
        long lastToken = list.size() > 1 ? middle.last() : middle.first() + ((middle.last() - middle.first()) >>> 1);
        RangeSet firstHalf = Intervals.getPrefix(ranges, lastToken);
        return List.of(ranges.subtract(firstHalf), firstHalf);
    }

    private static RangeSet limitRangeCount(RangeSet ranges) {
        List<TokenRange> list = ranges.getRanges();
        return list.size() <= MAX_RANGES_PER_REQUEST ? ranges : RangeSet.of(list.subList(0, MAX_RANGES_PER_REQUEST));
    }
}
