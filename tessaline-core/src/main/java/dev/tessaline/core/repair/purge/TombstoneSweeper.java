package dev.tessaline.core.repair.purge;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.repair.protocol.PurgeBounds;
import dev.tessaline.core.repair.protocol.PurgeProtocol;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.IntervalSnapshot;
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
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Walks the local tombstones and expiring values in key order, and runs a {@link PurgeRound} per set of owners. Confined to
 * the control loop. It starts one pass at a time, because concurrent passes over one range refuse each other's numbers.
 */
public final class TombstoneSweeper {
    /** Each record that was examined in vain delays the next sweep, so that a store full of expiring values stays cheap. */
    private static final Duration DELAY_PER_RETAINED_RECORD = Duration.ofNanos(100_000);

    /** The rounds that wait out their two purge delays hold at most this many chunks of tombstones. */
    private static final int MAX_WAITING_CHUNKS = 8;

    private final PurgeContext context;
    private final RepairSettings.Purging settings;
    private final EventLoop loop;
    private final Metrics.Counter abortedRounds;

    /** The first element is running. */
    private final Queue<Runnable> passStarts = new ArrayDeque<>();

    private long retainedRecordCount;
    private long waitingBytes;

    /** The purgeable records of one page that have the same three owners, and the intervals that hold them. */
    private record Group(List<NodeId> owners, List<Interval<ReplicaState>> states, List<RecordHeader> candidates) {}

    public TombstoneSweeper(PurgeContext context) {
        this.context = context;
        this.settings = context.settings().purging();
        this.loop = context.environment().loop();
        this.abortedRounds = context.environment()
                .metrics()
                .registerCounter("purge_aborted_rounds", "Purge rounds that a replica refused or missed");
    }

    /** The delay is random, so that the three replicas seldom run rounds for the same tombstones. */
    public void scheduleSweep() {
        double jitter = 0.5 + context.environment().random().nextDouble();
        Duration delay = Duration.ofNanos(
                        (long) (jitter * (double) settings.sweepInterval().toNanos()))
                .plus(DELAY_PER_RETAINED_RECORD.multipliedBy(retainedRecordCount));
        retainedRecordCount = 0;
        loop.schedule(delay, () -> readPage(null));
    }

    private void readPage(@Nullable Key afterKey) {
        if (waitingBytes
                > (long) MAX_WAITING_CHUNKS * context.settings().streaming().chunkBytes()) {
            loop.schedule(context.settings().polling().interval(), () -> readPage(afterKey));
            return;
        }
        IntervalSnapshot<PurgeBounds> boundsBeforeRead = context.bounds().getSnapshot();
        Consumer<Page<RecordHeader>> onPage = page -> {
            Key lastKey = page.complete() ? null : page.items().getLast().key();
            Runnable onFinished = lastKey == null ? this::scheduleSweep : () -> readPage(lastKey);
            runRounds(groupByOwners(page.items()).iterator(), boundsBeforeRead, onFinished);
        };
        context.store()
                .scanPurgeCandidates(
                        TokenRange.ALL,
                        afterKey,
                        settings.batchRecordCount(),
                        Callback.of(onPage, _ -> scheduleSweep()));
    }

    private Collection<Group> groupByOwners(List<RecordHeader> headers) {
        long clusterTimeMicros = context.clusterClock().getTime().earliestMicros();
        Map<List<NodeId>, Group> groups = new LinkedHashMap<>();
        for (RecordHeader header : headers) {
            Interval<ReplicaState> state = context.publishedRanges()
                    .getSnapshot()
                    .getInterval(header.key().getToken());
            boolean blocked = !canRunRound(state.value());
            if (blocked || !PurgeRound.isPurgeable(header, clusterTimeMicros, settings)) {
                // A young tombstone is purgeable soon, so it is no reason to delay the next sweep.
                retainedRecordCount += blocked || !header.tombstone() || header.isPermanentTombstone() ? 1 : 0;
                continue;
            }
            Group group = groups.computeIfAbsent(
                    getOwners(state.value()), owners -> new Group(owners, new ArrayList<>(), new ArrayList<>()));
            if (group.states.isEmpty() || !group.states.getLast().range().equals(state.range())) {
                group.states.add(state);
            }
            group.candidates.add(header);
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
            if (failure == null) {
                finishRound(round);
            }
            loop.execute(() -> runRounds(groups, boundsBeforeRead, onFinished));
        });
    }

    private void finishRound(PurgeRound round) {
        waitingBytes += round.getSizeBytes();
        Completion onFinished = _ -> waitingBytes -= round.getSizeBytes();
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
