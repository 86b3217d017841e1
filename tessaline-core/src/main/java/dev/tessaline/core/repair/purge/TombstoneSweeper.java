package dev.tessaline.core.repair.purge;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.repair.protocol.PurgeBounds;
import dev.tessaline.core.repair.protocol.PurgeProtocol;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.replication.ReservationKeys;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Walks the local records of one sector of the ring that are due for a purge, and runs a {@link PurgeRound} per page and set of
 * owners. A record with an open promise enters no round; its promise is closed once it has the minimum age. Confined to
 * the control loop.
 *
 * <p>Concurrent passes over one range refuse each other's numbers. So a sweeper starts one pass at a time, and each sector has
 * one primary rack. The other racks sweep it seldom, and only for overdue records, which the primary one may lack.
 */
public final class TombstoneSweeper {
    /** The steps of a round mostly wait for disks, so a node runs this many rounds side by side. */
    private static final int SECTORS_PER_RACK = 4;

    private static final int SECONDARY_INTERVAL_FACTOR = 4;

    /** The rounds that wait out their two purge delays hold at most this many chunks of tombstones. */
    private static final int MAX_WAITING_CHUNKS = 2;

    /** After this many failed rounds in a row, the rest of their interval waits for the next sweep. */
    private static final int MAX_FAILED_ROUND_COUNT = 3;

    private final PurgeContext context;
    private final RepairSettings.Purging settings;
    private final EventLoop loop;
    private final TokenRange sector;
    private final BooleanSupplier primary;
    private final PromiseCloser promiseCloser;
    private final Predicate<Key> obsolete;
    private final OpenPromiseTracker openPromises = new OpenPromiseTracker();
    private final Metrics.Counter abortedRounds;

    /** The first element is running. */
    private final Queue<Runnable> passStarts = new ArrayDeque<>();

    private int failedRoundCount;
    private long waitingBytes;
    private long sweepStartNanos;
    private @Nullable Runnable suspendedRead;

    /** The purgeable records of one page that have the same three owners, and the intervals that hold them. */
    private record Group(List<NodeId> owners, List<Interval<ReplicaState>> states, List<RecordHeader> candidates) {}

    private TombstoneSweeper(
            PurgeContext context,
            TokenRange sector,
            BooleanSupplier primary,
            PromiseCloser promiseCloser,
            Predicate<Key> obsolete) {
        this.promiseCloser = promiseCloser;
        this.obsolete = obsolete;
        this.sector = sector;
        this.primary = primary;
        this.context = context;
        this.settings = context.settings().purging();
        this.loop = context.environment().loop();
        this.abortedRounds = context.environment()
                .metrics()
                .registerCounter("purge_aborted_rounds", "Purge rounds that a replica refused or missed");
    }

    /** Starts a sweeper for each sector. They leave the {@code obsolete} keys to {@link HiddenRecordEraser}. */
    public static void startSweepers(
            PurgeContext context, LocalProcess localProcess, PromiseCloser promiseCloser, Predicate<Key> obsolete) {
        int sectorCount = SECTORS_PER_RACK * Member.RACK_COUNT;
        long width = Long.divideUnsigned(-1L, sectorCount);
        for (int index = 0; index < sectorCount; index++) {
            long first = Long.MIN_VALUE + index * width;
            var sector = new TokenRange(first, index == sectorCount - 1 ? Long.MAX_VALUE : first + width - 1);
            int primaryRack = index % Member.RACK_COUNT;
            BooleanSupplier primary = () -> {
                Member local = context.peers().cluster().getMember(localProcess.getNodeId());
                return local != null && local.rack() == primaryRack;
            };
            new TombstoneSweeper(context, sector, primary, promiseCloser, obsolete).scheduleSweep(Duration.ZERO);
        }
    }

    /** The interval is random, so that the sweeps of different sectors seldom coincide. */
    private void scheduleSweep(Duration elapsed) {
        double factor = (0.5 + context.environment().random().nextDouble())
                * (primary.getAsBoolean() ? 1 : SECONDARY_INTERVAL_FACTOR);
        long intervalNanos = (long) (factor * (double) settings.sweepInterval().toNanos());
        loop.schedule(Duration.ofNanos(Math.max(0, intervalNanos - elapsed.toNanos())), () -> {
            sweepStartNanos = context.environment().clock().getTimeNanos();
            readPage(sector, null);
        });
    }

    private void finishSweep() {
        openPromises.finishSweep();
        scheduleSweep(Duration.ofNanos(context.environment().clock().getTimeNanos() - sweepStartNanos));
    }

    private void readPage(TokenRange range, @Nullable Key afterKey) {
        if (waitingBytes
                > (long) MAX_WAITING_CHUNKS * context.settings().streaming().chunkBytes()) {
            suspendedRead = () -> readPage(range, afterKey);
            return;
        }
        IntervalSnapshot<PurgeBounds> boundsBeforeRead = context.bounds().getSnapshot();
        long graceMillis = primary.getAsBoolean()
                ? 0
                : SECONDARY_INTERVAL_FACTOR * settings.sweepInterval().toMillis();
        long dueByMillis =
                settings.getDueByMillis(context.clusterClock().getTime().earliestMicros() - graceMillis * 1000);
        Consumer<Page<RecordHeader>> onPage = page -> {
            page.items().stream().filter(RecordHeader::hasOpenPromise).forEach(this::closeIfAbandoned);
            Collection<Group> groups = groupByOwners(page.items().stream()
                    .filter(header -> !header.hasOpenPromise() && !obsolete.test(header.key()))
                    .toList());
            runRounds(groups.iterator(), boundsBeforeRead, () -> {
                if (failedRoundCount == 0 && !page.complete() && isMostlyOverdue(groups, page, dueByMillis)) {
                    context.store().reportPurgeBacklog();
                }
                continueSweep(range, page);
            });
        };
        context.store()
                .scanPurgeCandidates(
                        range, afterKey, dueByMillis, settings.pageWeight(), Callback.of(onPage, _ -> finishSweep()));
    }

    private void closeIfAbandoned(RecordHeader header) {
        if (context.publishedRanges().getSnapshot().get(header.key().getToken()).voting()
                && openPromises.measureOpenNanos(
                                header, context.environment().clock().getTimeNanos())
                        >= settings.minimumAge().toNanos()) {
            promiseCloser.closePromise(header.key());
        }
    }

    /** Returns whether most records of {@code page} are in {@code groups} and should have been purged by an earlier sweep. */
    private boolean isMostlyOverdue(Collection<Group> groups, Page<RecordHeader> page, long dueByMillis) {
        long overdueByMillis = dueByMillis - settings.sweepInterval().toMillis();
        long overdueCount = groups.stream()
                .flatMap(group -> group.candidates.stream())
                // A reservation has the timestamp of its key, which says nothing about its age.
                .filter(header ->
                        header.getPurgeDueMillis() < overdueByMillis && !ReservationKeys.isReservationKey(header.key()))
                .count();
        return 2 * overdueCount > page.items().size();
    }

    private void continueSweep(TokenRange range, Page<RecordHeader> page) {
        if (page.complete()) {
            finishSweep();
            return;
        }
        Key lastKey = page.items().getLast().key();
        Interval<ReplicaState> state = context.publishedRanges().getSnapshot().getInterval(lastKey.getToken());
        // A secondary rack yields at the first sign of another sweeper.
        if (canRunRound(state.value()) && failedRoundCount < (primary.getAsBoolean() ? MAX_FAILED_ROUND_COUNT : 1)) {
            readPage(range, lastKey);
        } else if (state.range().last() < sector.last()) {
            readPage(new TokenRange(state.range().last() + 1, sector.last()), null);
        } else {
            finishSweep();
        }
    }

    private Collection<Group> groupByOwners(List<RecordHeader> headers) {
        Map<List<NodeId>, Group> groups = new LinkedHashMap<>();
        for (int index = 0; index < headers.size(); ) {
            int firstIndex = index;
            Interval<ReplicaState> state = context.publishedRanges()
                    .getSnapshot()
                    .getInterval(headers.get(index).key().getToken());
            while (index < headers.size()
                    && state.range().contains(headers.get(index).key().getToken())) {
                index++;
            }
            if (canRunRound(state.value())) {
                Group group = groups.computeIfAbsent(
                        getOwners(state.value()), owners -> new Group(owners, new ArrayList<>(), new ArrayList<>()));
                group.states.add(
                        new Interval<>(Objects.requireNonNull(state.range().intersect(sector)), state.value()));
                group.candidates.addAll(headers.subList(firstIndex, index));
            }
        }
        return groups.values();
    }

    private boolean canRunRound(ReplicaState state) {
        return PurgeProtocol.isStable(state)
                && getOwners(state).stream().allMatch(context.peers().cluster()::isUp);
    }

    private static List<NodeId> getOwners(ReplicaState state) {
        return state.descriptor().entries().stream().map(Entry::owner).toList();
    }

    private void runRounds(
            Iterator<Group> groups, IntervalSnapshot<PurgeBounds> boundsBeforeRead, Runnable onFinished) {
        if (!groups.hasNext()) {
            onFinished.run();
            return;
        }
        Group group = groups.next();
        PurgeRound round = new PurgeRound(context, abortedRounds, group.owners, group.states);
        enqueuePassStart(outcome -> round.prepare(group.candidates, boundsBeforeRead, outcome), failure -> {
            failedRoundCount = failure == null ? 0 : failedRoundCount + 1;
            if (failure == null && round.hasErasableTombstones()) {
                finishRound(round);
            }
            loop.execute(() -> runRounds(groups, boundsBeforeRead, onFinished));
        });
    }

    private void finishRound(PurgeRound round) {
        long sizeBytes = round.getSizeBytes();
        waitingBytes += sizeBytes;
        Completion onFinished = _ -> {
            waitingBytes -= sizeBytes;
            if (suspendedRead != null) {
                loop.execute(suspendedRead);
                suspendedRead = null;
            }
        };
        Completion onErasurePrepared = Completions.continueWith(
                onFinished, () -> loop.schedule(settings.purgeDelay(), () -> round.eraseTombstones(onFinished)));
        loop.schedule(settings.purgeDelay(), () -> enqueuePassStart(round::prepareErasure, onErasurePrepared));
    }

    private void enqueuePassStart(Consumer<Completion> passStart, Completion outcome) {
        passStarts.add(() -> passStart.accept(failure -> {
            passStarts.remove();
            if (!passStarts.isEmpty()) {
                loop.execute(passStarts.element());
            }
            outcome.onComplete(failure);
        }));
        if (passStarts.size() == 1) {
            passStarts.element().run();
        }
    }
}
