package dev.tessaline.core.repair;

import dev.tessaline.core.repair.protocol.CopyProtocol;
import dev.tessaline.core.repair.protocol.CopyProtocol.ChangesReply;
import dev.tessaline.core.repair.protocol.CopyProtocol.ChangesRequest;
import dev.tessaline.core.repair.protocol.RangeCursor;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordHeader;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Advances a peer's cursors: reads its change log, looks up each write here, and fetches the records that are missing.
 * A cursor that the peer refuses is removed, which leaves its ranges to a full comparison.
 */
final class ChangePull {
    private final RepairContext context;
    private final PeerSession session;
    private final Iterator<RangeCursor> segments;
    private final @Nullable ChangeCursor target;
    private final Consumer<RangeSet> onFinished;
    private RangeSet pulledRanges = RangeSet.EMPTY;

    /**
     * Creates a pull.
     *
     * @param target the cursor to reach at least, or null to accept what the peer has buffered
     * @param onFinished receives the ranges whose cursor was not refused
     */
    ChangePull(
            RepairContext context,
            PeerSession session,
            List<RangeCursor> segments,
            @Nullable ChangeCursor target,
            Consumer<RangeSet> onFinished) {
        this.context = context;
        this.session = session;
        this.segments = segments.iterator();
        this.target = target;
        this.onFinished = onFinished;
    }

    void pullNextSegment() {
        if (segments.hasNext()) {
            RangeCursor segment = segments.next();
            requestPage(segment.ranges(), segment.cursor());
        } else {
            onFinished.accept(pulledRanges);
        }
    }

    private void requestPage(RangeSet ranges, ChangeCursor cursor) {
        ChangesRequest request = new ChangesRequest(cursor, ranges, target == null);
        session.call(CopyProtocol.READ_CHANGES, request, reply -> mergePage(ranges, reply));
    }

    private void mergePage(RangeSet ranges, ChangesReply reply) {
        ChangeCursor next = reply.next();
        if (next == null) {
            context.metrics().refusedCursors().increment();
            context.cursors().removeCursors(session.getPeer(), ranges);
            pullNextSegment();
            return;
        }
        boolean lastPage = reply.complete()
                || (target != null && next.epochId() == target.epochId() && next.position() >= target.position());
        context.metrics().checkedChanges().add(reply.changes().countEntries());
        mergeChanges(reply.changes().decodeUnknownHeaders(context.feed().getLocalWrites()), () -> {
            context.cursors().putCursor(session.getPeer(), ranges, next);
            if (lastPage) {
                pulledRanges = pulledRanges.union(ranges);
                context.cursors().coalesceSegments(session.getPeer(), pulledRanges);
                pullNextSegment();
            } else {
                requestPage(ranges, next);
            }
        });
    }

    private void mergeChanges(List<RecordHeader> changes, Runnable onDurable) {

        Map<Key, RecordHeader> latestChanges = new LinkedHashMap<>();
        changes.forEach(change -> latestChanges.merge(
                change.key(), change, (first, second) -> second.supersedes(first) ? second : first));
        List<List<RecordHeader>> groups = latestChanges.values().stream()
                .gather(Gatherers.windowFixed(KeyLookup.MAX_KEY_COUNT))
                .toList();
        if (groups.isEmpty()) {
            onDurable.run();
            return;
        }
        Completion onGroupMerged = Completions.joinAll(groups.size(), _ -> onDurable.run());
        for (List<RecordHeader> group : groups) {
            session.runThrottled(permit -> findMissingKeys(group, keys -> {
                permit.release(0);
                session.fetchRecords(keys, () -> onGroupMerged.onComplete(null));
            }));
        }
    }

    private void findMissingKeys(List<RecordHeader> changes, Consumer<List<Key>> onKeys) {
        Set<Key> missingKeys = new LinkedHashSet<>();
        Completion onLookup = Completions.joinAll(changes.size(), _ -> onKeys.accept(List.copyOf(missingKeys)));
        for (RecordHeader change : changes) {
            context.store().readHeader(change.key(), session.<@Nullable RecordHeader>createCallback(local -> {
                if (change.supersedes(local)) {
                    missingKeys.add(change.key());
                }
                onLookup.onComplete(null);
            }));
        }
    }
}
