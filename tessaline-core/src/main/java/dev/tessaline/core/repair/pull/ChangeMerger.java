package dev.tessaline.core.repair.pull;

import dev.tessaline.core.repair.copy.ChangeLogServer;
import dev.tessaline.core.repair.copy.KeyLookup;
import dev.tessaline.core.repair.protocol.ChangeList;
import dev.tessaline.core.repair.protocol.CopyProtocol;
import dev.tessaline.core.repair.protocol.CopyProtocol.ResolveRequest;
import dev.tessaline.core.repair.protocol.FingerprintCache;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordHeader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Makes the local copy hold the writes that a peer has listed, or later ones: looks each up, and fetches those that are missing. */
final class ChangeMerger {
    /** The time that a record gets to arrive by another way, before it is fetched. */
    static final Duration ARRIVAL_DELAY = Duration.ofMillis(100);

    private static final int TYPICAL_RECORD_BYTES = 768;
    private static final int MIN_GROUP_SIZE = 32;

    private final PullContext context;
    private final PeerSession session;

    ChangeMerger(PullContext context, PeerSession session) {
        this.context = context;
        this.session = session;
    }

    /** Merges the writes after {@code cursor} that have {@code fingerprints}, or runs {@code onUnresolved} if the peer has forgotten one. */
    void mergeFingerprints(ChangeCursor cursor, long[] fingerprints, Runnable onDurable, Runnable onUnresolved) {
        int groupSize = ChangeLogServer.MAX_PAGE_HEADER_COUNT;
        List<RecordHeader> changes = new ArrayList<>();
        Completion onResolved = Completions.joinAll(
                Math.ceilDiv(fingerprints.length, groupSize),
                _ -> mergeChanges(changes, changes.size() == fingerprints.length ? onDurable : onUnresolved));
        for (int index = 0; index < fingerprints.length; index += groupSize) {
            long[] group = Arrays.copyOfRange(fingerprints, index, Math.min(fingerprints.length, index + groupSize));
            var request = new ResolveRequest(cursor, ChangeList.ofFingerprints(group));
            session.runThrottled(permit -> session.call(CopyProtocol.RESOLVE, request, reply -> {
                permit.release(ChangeList.estimateBytes(reply.getHeaders()));
                changes.addAll(reply.getHeaders());
                onResolved.onComplete(null);
            }));
        }
    }

    /** Both other replicas report a missed write. If a pull from one has requested it, this one looks again later. */
    void mergeChanges(List<RecordHeader> changes, Runnable onDurable) {
        Map<Key, RecordHeader> latestChanges = new LinkedHashMap<>();
        selectUnknown(changes)
                .forEach(change -> latestChanges.merge(
                        change.key(), change, (first, second) -> second.changes(first) ? second : first));
        List<RecordHeader> repetitions = new ArrayList<>();
        BiConsumer<List<RecordHeader>, Runnable> mergeGroup = (group, onFetched) -> findMissing(group, missing -> {
            List<RecordHeader> firstRequests = new ArrayList<>();
            missing.forEach(change -> (context.copy().markRequested(change) ? firstRequests : repetitions).add(change));
            fetchChanges(firstRequests, onFetched);
        });
        runInGroups(List.copyOf(latestChanges.values()), mergeGroup, () -> awaitOtherPull(repetitions, onDurable));
    }

    /** Waits for as long as some of {@code changes} arrive, and then fetches the rest. */
    private void awaitOtherPull(List<RecordHeader> changes, Runnable onDurable) {
        if (changes.isEmpty()) {
            onDurable.run();
            return;
        }
        List<RecordHeader> remaining = new ArrayList<>();
        BiConsumer<List<RecordHeader>, Runnable> checkGroup = (group, onChecked) -> findMissing(group, missing -> {
            remaining.addAll(missing);
            onChecked.run();
        });
        session.schedule(
                ARRIVAL_DELAY,
                () -> runInGroups(changes, checkGroup, () -> {
                    if (remaining.size() < changes.size()) {
                        awaitOtherPull(remaining, onDurable);
                    } else {
                        runInGroups(remaining, this::fetchChanges, onDurable);
                    }
                }));
    }

    /** Runs {@code step} concurrently for groups whose records fill about one chunk. */
    private void runInGroups(
            List<RecordHeader> changes, BiConsumer<List<RecordHeader>, Runnable> step, Runnable onFinished) {
        if (changes.isEmpty()) {
            onFinished.run();
            return;
        }
        int groupSize =
                Math.clamp(context.getChunkBytes() / TYPICAL_RECORD_BYTES, MIN_GROUP_SIZE, KeyLookup.MAX_KEY_COUNT);
        Completion onGroupFinished =
                Completions.joinAll(Math.ceilDiv(changes.size(), groupSize), _ -> onFinished.run());
        changes.stream()
                .gather(Gatherers.windowFixed(groupSize))
                .forEach(group -> step.accept(group, () -> onGroupFinished.onComplete(null)));
    }

    private List<RecordHeader> selectUnknown(List<RecordHeader> changes) {
        FingerprintCache localWrites = context.copy().getFeed().getLocalWrites(session.getRanges());
        return changes.stream()
                .filter(change -> !localWrites.contains(change.computeFingerprint()))
                .toList();
    }

    private void fetchChanges(List<RecordHeader> changes, Runnable onDurable) {
        session.fetchRecords(changes.stream().map(RecordHeader::key).toList(), onDurable);
    }

    private void findMissing(List<RecordHeader> changes, Consumer<List<RecordHeader>> onMissing) {
        session.runThrottled(permit -> {
            List<RecordHeader> unknown = selectUnknown(changes);
            List<RecordHeader> missing = new ArrayList<>();
            Completion onLookup = Completions.joinAll(unknown.size() + 1, _ -> {
                permit.release(ChangeList.estimateBytes(unknown));
                onMissing.accept(missing);
            });
            for (RecordHeader change : unknown) {
                context.copy()
                        .getStore()
                        .readHeader(change.key(), session.<@Nullable RecordHeader>createCallback(local -> {
                            if (change.mayChange(local)) {
                                missing.add(change);
                            }
                            onLookup.onComplete(null);
                        }));
            }
            onLookup.onComplete(null);
        });
    }
}
