package dev.tessaline.core.backup;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.repair.copy.KeyLookup;
import dev.tessaline.core.repair.copy.LocalCopy;
import dev.tessaline.core.repair.copy.SharedRanges;
import dev.tessaline.core.repair.protocol.FingerprintProtocol;
import dev.tessaline.core.repair.protocol.RepairException;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.RecordStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of the local copy for a backup. Confined to the control loop.
 *
 * <p>Invariant: after {@link #catchUp} has succeeded, the copy holds every write that was acknowledged before that call,
 * or a later one. A copy loses records only by a purge, which follows a later deletion, or by an erasure, which fails every
 * read that completes after it began.
 *
 * <p>The copy may also hold a store that has missed its votes. So each record is compared with another voter after its
 * read, and replaced by the result of a quorum read unless it is settled. A key that this finds absent gets a placeholder.
 */
public final class RangeReader implements LocalCopy.Writer {
    private static final double PAGE_SECONDS = 0.03;

    private static final int MAX_FAILED_READ_COUNT = 10;
    private static final Duration READ_RETRY_DELAY = Duration.ofMillis(100);

    private final PullContext context;
    private final NodeId localId;
    private final SharedRanges sharedRanges;
    private final TokenRange range;
    private final RecordStore store;
    private final QuorumRecordReader quorumReader;
    private final UnsettledKeySearch.Context searchContext;
    private @Nullable QuorumCatchUp catchUp;
    private Runnable onProgress = () -> {};
    private boolean open = true;
    private boolean caughtUp;

    RangeReader(
            PullContext context,
            NodeId localId,
            SharedRanges sharedRanges,
            QuorumRecordReader quorumReader,
            TokenRange range) {
        this.context = context;
        this.localId = localId;
        this.sharedRanges = sharedRanges;
        this.range = range;
        this.store = context.copy().getStore().openBackgroundSession();
        this.quorumReader = quorumReader;
        this.searchContext =
                new UnsettledKeySearch.Context(context, localId, sharedRanges, new HashSet<>(), () -> open);
    }

    /** Merges each part of the range from one other voting owner. The first operation, which is long if it has to compare. */
    public void catchUp(Runnable progressListener, Completion outcome) {
        onProgress = progressListener;
        open = open && context.copy().addWriter(this);
        List<NodeId> peers = new ArrayList<>(sharedRanges.getRangesByPeer().keySet());
        Collections.shuffle(peers, context.environment().random());
        catchUpWithNextPeer(peers.iterator(), getRanges(), "this node and another replica must both vote", outcome);
    }

    /** Reads the next chunk of records. */
    public void scanRecords(@Nullable Key afterKey, Callback<Page<KeyedValue>> callback) {
        store.scan(
                range,
                afterKey,
                getChunkBytes(),
                settlePage(afterKey, KeyedValue::getHeader, record -> record, callback));
    }

    public void scanHeaders(@Nullable Key afterKey, Callback<Page<RecordHeader>> callback) {
        store.scanHeaders(
                range,
                afterKey,
                context.settings().pageHeaderCount(),
                settlePage(afterKey, header -> header, KeyedValue::getHeader, callback));
    }

    /** Reads the records of as many of {@code headers} as fill a chunk, or later ones. They come from {@link #scanHeaders}. */
    public void readRecords(List<RecordHeader> headers, Callback<KeyLookup.Result> callback) {
        List<Key> keys = headers.stream()
                .limit(KeyLookup.MAX_KEY_COUNT)
                .map(RecordHeader::key)
                .toList();
        Consumer<KeyLookup.Result> onRead = result -> {
            Set<Long> settledFingerprints = headers.stream()
                    .limit(result.keyCount())
                    .map(FingerprintProtocol::computeFingerprint)
                    .collect(Collectors.toSet());
            List<Key> changedKeys = result.records().stream()
                    .filter(record ->
                            !settledFingerprints.contains(FingerprintProtocol.computeFingerprint(record.getHeader())))
                    .map(KeyedValue::key)
                    .toList();
            Consumer<Page<KeyedValue>> onReplaced = page -> callback.onSuccess(new KeyLookup.Result(
                    page.complete()
                            ? result.keyCount()
                            : keys.indexOf(page.items().getLast().key()) + 1,
                    page.items()));
            // Below feature level 5 there are no proposals, and no quorum reads of records.
            replaceRecords(
                    new Page<>(result.records(), true),
                    context.localProcess().isActive(FeatureLevel.LEVEL_5) ? changedKeys : List.of(),
                    KeyedValue::getHeader,
                    record -> record,
                    Callback.of(onReplaced, callback::onFailure));
        };
        KeyLookup.readRecords(store, keys, getChunkBytes(), checkAfterRead(Callback.of(onRead, callback::onFailure)));
    }

    public void close() {
        open = false;
        context.copy().removeWriter(this);
        if (catchUp != null) {
            catchUp.cancel();
        }
    }

    @Override
    public RangeSet getRanges() {
        return RangeSet.of(range);
    }

    @Override
    public void abort(Exception cause) {
        open = false;
    }

    /** Each page costs several wake-ups, and a seek in every level, so pages are larger than the chunks of a transfer. */
    private int getChunkBytes() {
        int chunkBytes = context.settings().chunkBytes();
        return Math.clamp(
                (long) (context.rate().getBytesPerSecond() * PAGE_SECONDS),
                Math.ceilDiv(chunkBytes, 4),
                chunkBytes * 4);
    }

    private void catchUpWithNextPeer(Iterator<NodeId> peers, RangeSet remaining, String problem, Completion outcome) {
        while (open && !remaining.isEmpty() && peers.hasNext()) {
            NodeId peer = peers.next();
            RangeSet shared = remaining.intersect(sharedRanges.getRanges(peer));
            if (!shared.isEmpty() && context.peers().cluster().isUp(peer)) {
                catchUp = new QuorumCatchUp(
                        context,
                        localId,
                        peer,
                        shared,
                        onProgress,
                        failure -> catchUpWithNextPeer(
                                peers,
                                failure == null ? remaining.subtract(shared) : remaining,
                                failure == null ? problem : String.valueOf(failure.getMessage()),
                                outcome));
                catchUp.start();
                return;
            }
        }
        caughtUp = remaining.isEmpty();
        outcome.onComplete(
                caughtUp ? null : new RepairException("no quorum for range %s: %s".formatted(range, problem)));
    }

    /** Returns the receiver of a page of the local copy, which passes its settled form to {@code callback}. */
    private <T> Callback<Page<T>> settlePage(
            @Nullable Key afterKey,
            Function<T, RecordHeader> headerGetter,
            Function<KeyedValue, T> itemFactory,
            Callback<Page<T>> callback) {
        Consumer<Page<T>> onPage = page -> new UnsettledKeySearch(
                        searchContext,
                        page.items().stream().map(headerGetter).toList(),
                        afterKey,
                        Callback.of(
                                keys -> replaceRecords(page, keys, headerGetter, itemFactory, callback),
                                callback::onFailure))
                .start();
        return checkAfterRead(Callback.of(onPage, callback::onFailure));
    }

    /** Replaces the items of {@code keys} by the results of quorum reads. The page ends early once those fill a chunk. */
    private <T> void replaceRecords(
            Page<T> page,
            List<Key> keys,
            Function<T, RecordHeader> headerGetter,
            Function<KeyedValue, T> itemFactory,
            Callback<Page<T>> callback) {
        if (keys.isEmpty()) {
            callback.onSuccess(page);
            return;
        }
        Consumer<Map<Key, KeyedValue>> onRead = recordsByKey -> {
            Key firstUnreadKey = recordsByKey.size() < keys.size() ? keys.get(recordsByKey.size()) : null;
            List<T> items = new ArrayList<>();
            for (T item : page.items()) {
                Key key = headerGetter.apply(item).key();
                if (key.equals(firstUnreadKey)) {
                    break;
                }
                KeyedValue record = recordsByKey.get(key);
                items.add(record == null ? item : itemFactory.apply(record));
            }
            callback.onSuccess(new Page<>(items, page.complete() && firstUnreadKey == null));
        };
        new QuorumReads(keys, Callback.of(onRead, callback::onFailure)).readNextKeys(QuorumRecordReader.MAX_KEY_COUNT);
    }

    /** Reads a prefix of some keys, which has at least one, until their records fill a chunk. */
    private final class QuorumReads {
        private final List<Key> keys;
        private final Callback<Map<Key, KeyedValue>> callback;
        private final Map<Key, KeyedValue> recordsByKey = new HashMap<>();
        private long remainingBytes = getChunkBytes();
        private int failedReadCount;

        QuorumReads(List<Key> keys, Callback<Map<Key, KeyedValue>> callback) {
            this.keys = keys;
            this.callback = callback;
        }

        void readNextKeys(int maxKeyCount) {
            int startIndex = recordsByKey.size();
            if (startIndex == keys.size() || remainingBytes <= 0) {
                callback.onSuccess(recordsByKey);
            } else {
                quorumReader.readRecords(
                        keys.subList(startIndex, Math.min(keys.size(), startIndex + maxKeyCount)),
                        Callback.of(this::addRecords, this::retryRead));
            }
        }

        private void addRecords(KeyLookup.Result result) {
            onProgress.run();
            failedReadCount = 0;
            for (KeyedValue record : result.records()) {
                recordsByKey.put(record.key(), record);
                remainingBytes -= record.getSizeBytes();
            }
            // Large values are read one at a time, and would waste the reads that follow them.
            readNextKeys(Math.min(2 * result.keyCount(), QuorumRecordReader.MAX_KEY_COUNT));
        }

        private void retryRead(Exception failure) {
            if (open && ++failedReadCount < MAX_FAILED_READ_COUNT) {
                context.environment().loop().schedule(READ_RETRY_DELAY, () -> readNextKeys(1));
            } else {
                callback.onFailure(new RepairException(
                        "cannot read key %s: %s".formatted(keys.get(recordsByKey.size()), failure.getMessage())));
            }
        }
    }

    private <T> Callback<T> checkAfterRead(Callback<T> callback) {
        Consumer<T> onRead = result -> {
            if (context.copy().getLoadFence().refusesReads(getRanges())) {
                callback.onFailure(new RepairException("range %s has an unfinished restore".formatted(range)));
            } else if (open && caughtUp) {
                callback.onSuccess(result);
            } else {
                callback.onFailure(new RepairException("this node no longer holds range %s".formatted(range)));
            }
        };
        return Callback.of(onRead, callback::onFailure);
    }
}
