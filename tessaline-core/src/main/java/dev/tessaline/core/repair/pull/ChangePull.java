package dev.tessaline.core.repair.pull;

import dev.tessaline.core.repair.copy.KeyLookup;
import dev.tessaline.core.repair.protocol.CopyProtocol;
import dev.tessaline.core.repair.protocol.CopyProtocol.ChangesReply;
import dev.tessaline.core.repair.protocol.CopyProtocol.ChangesRequest;
import dev.tessaline.core.repair.protocol.FingerprintCache;
import dev.tessaline.core.repair.protocol.RangeCursor;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordHeader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Advances a peer's cursors: reads its change log, looks up each write here, and fetches the records that are missing.
 * A cursor that the peer refuses is removed, which leaves its ranges to a full comparison.
 */
public final class ChangePull {
    /** The time that another pull gets to store a record that it has requested. */
    private static final Duration REPETITION_DELAY = Duration.ofMillis(100);

    private final PullContext context;
    private final PeerSession session;
    private final Iterator<RangeCursor> segments;
    private final @Nullable ChangeCursor target;
    private final Consumer<RangeSet> onFinished;
    private RangeSet pulledRanges = RangeSet.EMPTY;

    /** Holds until a page has a write that this node has not just applied too. */
    private boolean fingerprintsOnly;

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
        this.segments = segments.iterator();
        this.target = target;
        this.fingerprintsOnly = target == null;
        this.onFinished = onFinished;
    }

    public void pullNextSegment() {
        if (segments.hasNext()) {
            RangeCursor segment = segments.next();
            requestPage(segment.ranges(), segment.cursor());
        } else {
            onFinished.accept(pulledRanges);
        }
    }

    private void requestPage(RangeSet ranges, ChangeCursor cursor) {
        ChangesRequest request = new ChangesRequest(cursor, ranges, target == null, fingerprintsOnly);
        session.call(CopyProtocol.READ_CHANGES, request, reply -> {
            FingerprintCache localWrites = context.copy().getFeed().getLocalWrites(ranges);
            if (!reply.changes().omitsHeaders()) {
                mergePage(ranges, reply, reply.changes().decodeUnknownHeaders(localWrites));
            } else if (localWrites.containsAll(reply.changes().getFingerprints())) {
                mergePage(ranges, reply, List.of());
            } else {
                fingerprintsOnly = false;
                requestPage(ranges, cursor);
            }
        });
    }

    private void mergePage(RangeSet ranges, ChangesReply reply, List<RecordHeader> unknownChanges) {
        ChangeCursor next = reply.next();
        if (next == null) {
            context.metrics().refusedCursors().increment();
            context.copy().getCursors().removeCursors(session.getPeer(), ranges);
            pullNextSegment();
            return;
        }
        boolean lastPage = reply.complete()
                || (target != null && next.epochId() == target.epochId() && next.position() >= target.position());
        context.metrics().checkedChanges().add(reply.changes().countEntries());
        mergeChanges(unknownChanges, () -> {
            context.copy().getCursors().putCursor(session.getPeer(), ranges, next);
            if (lastPage) {
                pulledRanges = pulledRanges.union(ranges);
                context.copy().getCursors().coalesceSegments(session.getPeer(), pulledRanges);
                pullNextSegment();
            } else {
                requestPage(ranges, next);
            }
        });
    }

    private void mergeChanges(List<RecordHeader> changes, Runnable onDurable) {
        Map<Key, RecordHeader> latestChanges = new LinkedHashMap<>();
        changes.forEach(change ->
                latestChanges.merge(change.key(), change, (first, second) -> second.changes(first) ? second : first));
        List<List<RecordHeader>> groups = latestChanges.values().stream()
                .gather(Gatherers.windowFixed(KeyLookup.MAX_KEY_COUNT))
                .toList();
        if (groups.isEmpty()) {
            onDurable.run();
            return;
        }
        Completion onGroupMerged = Completions.joinAll(groups.size(), _ -> onDurable.run());
        for (List<RecordHeader> group : groups) {
            findMissingChanges(group, missing -> fetchOnce(missing, () -> onGroupMerged.onComplete(null)));
        }
    }

    /** Both other replicas report a missed write. If a pull from one has requested it, this one looks again later. */
    private void fetchOnce(List<RecordHeader> changes, Runnable onDurable) {
        List<RecordHeader> firstRequests = new ArrayList<>();
        List<RecordHeader> repetitions = new ArrayList<>();
        changes.forEach(change -> (context.copy().markRequested(change) ? firstRequests : repetitions).add(change));
        Runnable fetchRepetitions = () -> findMissingChanges(repetitions, missing -> fetchChanges(missing, onDurable));
        fetchChanges(
                firstRequests,
                repetitions.isEmpty()
                        ? onDurable
                        : () -> context.environment().loop().schedule(REPETITION_DELAY, fetchRepetitions));
    }

    private void fetchChanges(List<RecordHeader> changes, Runnable onDurable) {
        session.fetchRecords(changes.stream().map(RecordHeader::key).toList(), onDurable);
    }

    private void findMissingChanges(List<RecordHeader> changes, Consumer<List<RecordHeader>> onMissing) {
        session.runThrottled(permit -> lookUpChanges(changes, missing -> {
            permit.release(0);
            onMissing.accept(missing);
        }));
    }

    private void lookUpChanges(List<RecordHeader> changes, Consumer<List<RecordHeader>> onMissing) {
        List<RecordHeader> missing = new ArrayList<>();
        Completion onLookup = Completions.joinAll(changes.size(), _ -> onMissing.accept(missing));
        for (RecordHeader change : changes) {
            context.copy().getStore().readHeader(change.key(), session.<@Nullable RecordHeader>createCallback(local -> {
                if (change.changes(local)) {
                    missing.add(change);
                }
                onLookup.onComplete(null);
            }));
        }
    }
}
