package dev.tessaline.core.repair.pull;

import dev.tessaline.core.repair.copy.RangeScan;
import dev.tessaline.core.repair.pacing.Throttle;
import dev.tessaline.core.repair.protocol.BlockHashes;
import dev.tessaline.core.repair.protocol.CopyProtocol;
import dev.tessaline.core.repair.protocol.CopyState;
import dev.tessaline.core.repair.protocol.Intervals;
import dev.tessaline.core.repair.protocol.Priority;
import dev.tessaline.core.repair.protocol.ScanPosition;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Merges whole ranges from a peer without a cursor. Where the local copy has records, it compares block hashes and
 * fetches only the records that differ. Elsewhere it imports files if it can, and otherwise streams records.
 * Work that does not fit in one request is halved until every slot is busy.
 */
public final class RangePull {

    /** No range waits for a background scan, so each of its pages first leaves the CPU to clients. */
    public static final Duration BACKGROUND_PAGE_DELAY = Duration.ofMillis(30);

    private final PullContext context;
    private final PeerSession session;
    private final int maxRunningCount;
    private final Listener listener;
    private final ArrayDeque<Runnable> waitingSteps = new ArrayDeque<>();
    private int runningCount;

    public interface Listener {
        /** Receives the states under which the source read a reply. Aborting the session discards that reply. */
        void checkSource(List<Interval<CopyState>> states);

        /** Every record that the source held in {@code ranges} when the pull began, or a later one, is durable here. */
        void onPulled(RangeSet ranges);

        /** Returns whether every record that the source holds in {@code range} may be stored without being looked at. */
        default boolean admitsFiles(TokenRange range) {
            return false;
        }
    }

    public RangePull(PullContext context, PeerSession session, int maxRunningCount, Listener listener) {
        this.context = context;
        this.session = session;
        this.maxRunningCount = maxRunningCount;
        this.listener = listener;
    }

    /** Pulls both sets. {@code emptyRanges} are known to hold next to nothing here, so comparing them would not pay. */
    public void start(RangeSet comparedRanges, RangeSet emptyRanges) {
        addComparison(comparedRanges);
        List<TokenRange> exportedRanges =
                emptyRanges.getRanges().stream().filter(listener::admitsFiles).toList();
        addLoad(emptyRanges.subtract(RangeSet.of(exportedRanges)), null);
        exportedRanges.forEach(this::addExport);
        startSteps();
    }

    private void addComparison(RangeSet ranges) {
        if (!ranges.isEmpty()) {
            Runnable step = () -> session.runThrottled(permit -> hashLocalCopy(ranges, permit));
            boolean yields = session.getPriority() == Priority.BACKGROUND
                    && context.rate().isServingClients();
            waitingSteps.push(yields ? () -> context.environment().loop().schedule(BACKGROUND_PAGE_DELAY, step) : step);
        }
    }

    private void addStream(RangeSet ranges, @Nullable Key afterKey) {
        if (!ranges.isEmpty()) {

            var step = new StreamStep(
                    context, session, listener, false, next -> continueStream(ranges, next, this::addStream));
            waitingSteps.push(() -> step.requestChunk(new ScanPosition(ranges, afterKey)));
        }
    }

    private void addExport(TokenRange range) {
        waitingSteps.push(() -> session.runThrottled(
                context.loadThrottle(),
                permit -> new ExportStep(context, session, listener, new ExportListener(permit)).start(range)));
    }

    /** A step of a load can last a whole range, so the ranges are spread over the idle slots at once. */
    private void addLoad(RangeSet ranges, @Nullable Key afterKey) {
        List<TokenRange> list = ranges.getRanges();
        int idleSlotCount = Math.max(1, maxRunningCount - runningCount - waitingSteps.size());
        for (List<TokenRange> part : list.stream()
                .gather(Gatherers.windowFixed(Math.max(1, Math.ceilDiv(list.size(), idleSlotCount))))
                .toList()) {
            var position = new ScanPosition(RangeSet.of(part), afterKey);
            waitingSteps.push(
                    () -> session.runThrottled(context.loadThrottle(), permit -> startLoad(position, permit)));
        }
    }

    private void startLoad(ScanPosition position, Throttle.Permit permit) {
        Consumer<ScanPosition> onDurable = next -> {
            permit.release(0);
            continueStream(position.ranges(), next, this::addLoad);
        };
        new StreamStep(context, session, listener, true, onDurable).requestChunk(position);
    }

    private void continueStream(RangeSet ranges, ScanPosition next, BiConsumer<RangeSet, @Nullable Key> stepAdder) {
        splitForIdleSlot(next.ranges()).forEach(part -> stepAdder.accept(part, next.afterKey()));
        finishStep(ranges.subtract(next.ranges()));
    }

    private void startSteps() {
        for (; runningCount < maxRunningCount && !waitingSteps.isEmpty(); runningCount++) {
            waitingSteps.pop().run();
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
        RangeSet scanned = Intervals.getFirstRanges(ranges, CopyProtocol.MAX_RANGES_PER_REQUEST);
        Consumer<Page<RecordHeader>> onPage = page -> {
            if (page.items().isEmpty()) {
                permit.release(0);
                finishComparison(ranges, scanned, scanned);
            } else {
                requestComparison(ranges, BlockHashes.of(scanned, page), page, permit);
            }
        };
        RangeScan.scanHeaders(
                context.copy().getStore(),
                scanned,
                context.settings().pageHeaderCount(),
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

    private final class ExportListener implements ExportStep.Listener {
        private final Throttle.Permit permit;

        ExportListener(Throttle.Permit permit) {
            this.permit = permit;
        }

        @Override
        public void onRemainder(TokenRange range) {
            addExport(range);
            startSteps();
        }

        @Override
        public void onDurable(TokenRange range) {
            permit.release(0);
            finishStep(RangeSet.of(range));
        }

        @Override
        public void onRefused(TokenRange range) {
            permit.release(0);
            addLoad(RangeSet.of(range), null);
            finishStep(RangeSet.EMPTY);
        }
    }
}
