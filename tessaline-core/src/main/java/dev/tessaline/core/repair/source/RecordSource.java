package dev.tessaline.core.repair.source;

import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.repair.copy.KeyLookup;
import dev.tessaline.core.repair.copy.LocalCopy;
import dev.tessaline.core.repair.copy.RangeScan;
import dev.tessaline.core.repair.copy.SharedRanges;
import dev.tessaline.core.repair.pacing.StreamingRate;
import dev.tessaline.core.repair.pacing.Throttle;
import dev.tessaline.core.repair.protocol.BlockHashes;
import dev.tessaline.core.repair.protocol.CopyProtocol;
import dev.tessaline.core.repair.protocol.CopyProtocol.ChangeCheck;
import dev.tessaline.core.repair.protocol.CopyProtocol.ChangeCheckReply;
import dev.tessaline.core.repair.protocol.CopyProtocol.Chunk;
import dev.tessaline.core.repair.protocol.CopyProtocol.ChunkRequest;
import dev.tessaline.core.repair.protocol.CopyProtocol.CompareReply;
import dev.tessaline.core.repair.protocol.CopyProtocol.Description;
import dev.tessaline.core.repair.protocol.CopyProtocol.FetchReply;
import dev.tessaline.core.repair.protocol.CopyProtocol.FetchRequest;
import dev.tessaline.core.repair.protocol.CopyState;
import dev.tessaline.core.repair.protocol.Fingerprints;
import dev.tessaline.core.repair.protocol.Intervals;
import dev.tessaline.core.repair.protocol.PeerCursors;
import dev.tessaline.core.repair.protocol.Priority;
import dev.tessaline.core.repair.protocol.PurgeBounds;
import dev.tessaline.core.repair.protocol.RecordBatch;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Serves {@link CopyProtocol}. It answers in any role, and reports its state for the receiver to judge. It drops a request
 * when its queue is full, storage fails, or background repair asks for a salvaged record, and the receiver retries.
 */
public final class RecordSource {
    private final Rpc rpc;

    private final LocalCopy copy;
    private final SharedRanges sharedRanges;
    private final BooleanSupplier transferring;
    private final ThrottledServer throttledServer;
    private final StreamingRate rate;
    private final RepairSettings.Streaming settings;
    private final Metrics.Counter sentBytes;

    /** @param transferring tells whether this node sends or receives a transfer */
    public RecordSource(
            PullContext context, SharedRanges sharedRanges, Throttle sendThrottle, BooleanSupplier transferring) {
        this.settings = context.settings();
        this.rpc = context.peers().rpc();

        this.copy = context.copy();
        this.rate = context.rate();
        this.sharedRanges = sharedRanges;
        this.throttledServer = new ThrottledServer(context, sendThrottle);
        this.transferring = transferring;
        this.sentBytes = context.environment()
                .metrics()
                .registerCounter("streaming_sent_bytes", "Record bytes sent for transfers and repair");
    }

    public void registerHandlers() {
        rpc.register(CopyProtocol.DESCRIBE, (_, ranges, reply) -> reply.accept(describeCopy(ranges)));
        rpc.register(
                CopyProtocol.CHECK_CHANGES,
                (sender, check, reply) -> reply.accept(answerChangeCheck(sender.getNodeId(), check)));
        rpc.register(
                CopyProtocol.READ_CHANGES,
                (_, request, reply) -> copy.getFeed()
                        .readChanges(
                                request, rate.limitChunkBytes(settings.chunkBytes() / 4), Callback.of(reply, _ -> {})));
        rpc.register(
                CopyProtocol.RESOLVE,
                (_, request, reply) -> copy.getFeed().resolveFingerprints(request, Callback.of(reply, _ -> {})));
        throttledServer.register(CopyProtocol.READ_CHUNK, this::readChunk);
        throttledServer.register(
                CopyProtocol.COMPARE, (hashes, _, permit, reply) -> compareBlocks(hashes, permit, reply));
        throttledServer.register(CopyProtocol.FETCH, this::fetchRecords);
    }

    private Description describeCopy(RangeSet ranges) {
        List<Interval<CopyState>> states = captureStates().select(ranges);
        RangeSet votingRanges =
                Intervals.findRanges(states, state -> state.value().replica().voting());
        List<PeerCursors> cursors = states.stream()
                .flatMap(state -> state.value().replica().descriptor().entries().stream())
                .map(Entry::owner)
                .distinct()
                .map(owner -> new PeerCursors(owner, copy.getCursors().getSegments(owner, votingRanges)))
                .toList();
        return new Description(
                states,
                copy.getStore().getChangeCursor(),
                cursors,
                transferring.getAsBoolean() || copy.getFeed().isBeforeLastGap(),
                copy.getRestoreMarker().findUnfinishedRestore(ranges),
                copy.getRestoreMarker().findStatus(),
                copy.getReservationFence().getMicros());
    }

    private ChangeCheckReply answerChangeCheck(NodeId peer, ChangeCheck check) {
        RangeSet ranges = sharedRanges.getRanges(peer);
        return Fingerprints.hashEncoding(ranges) == check.rangesHash()
                ? copy.getFeed().answerChangeCheck(check.cursor(), ranges)
                : ChangeCheckReply.UNKNOWN;
    }

    private void readChunk(ChunkRequest request, Priority priority, Throttle.Permit permit, Consumer<Chunk> reply) {
        States before = captureStates();
        Consumer<Page<KeyedValue>> onPage = page -> {
            long lastToken = page.complete()
                    ? Long.MAX_VALUE
                    : page.items().getLast().key().getToken();
            RangeSet scanned = Intervals.getPrefix(request.position().ranges(), lastToken);
            List<Interval<CopyState>> states = before.select(scanned);
            if (!states.equals(captureStates().select(scanned))) {
                readChunk(request, priority, permit, reply);
                return;
            }
            sendBatch(
                    page.items(),
                    before,
                    priority,
                    permit,
                    batch -> reply.accept(new Chunk(states, page.complete(), batch)));
        };
        RangeScan.scanRecords(
                copy.getStore(),
                request.position(),
                Math.clamp(request.maxBytes(), 1, rate.limitChunkBytes(settings.chunkBytes())),
                Callback.of(onPage, _ -> permit.release(0)));
    }

    private void compareBlocks(BlockHashes hashes, Throttle.Permit permit, Consumer<CompareReply> reply) {
        States before = captureStates();
        Consumer<Page<RecordHeader>> onPage = page -> {
            List<Interval<CopyState>> states = before.select(hashes.ranges());
            if (!states.equals(captureStates().select(hashes.ranges()))) {
                compareBlocks(hashes, permit, reply);
                return;
            }
            permit.release(BlockHashes.estimateScanBytes(page));
            reply.accept(new CompareReply(states, hashes.compareWith(page)));
        };
        // Twice the receiver's page, so that a copy with a few more keys still compares every block.
        RangeScan.scanHeaders(
                copy.getStore(),
                hashes.ranges(),
                2 * settings.pageHeaderCount(),
                Callback.of(onPage, _ -> permit.release(0)));
    }

    private void fetchRecords(
            FetchRequest request, Priority priority, Throttle.Permit permit, Consumer<FetchReply> reply) {
        States before = captureStates();
        Consumer<KeyLookup.Result> onResult = result -> sendBatch(
                result.records(),
                before,
                priority,
                permit,
                batch -> reply.accept(new FetchReply(result.keyCount(), batch)));
        KeyLookup.readRecords(
                copy.getStore(),
                request.keys(),
                Math.clamp(request.maxBytes(), 1, rate.limitChunkBytes(settings.chunkBytes())),
                Callback.of(onResult, _ -> permit.release(0)));
    }

    /**
     * A salvaged record passes every purge fence, so only a transfer, which validates the role of its source, may receive it.
     * Omitting it from the batch would move the receiver's cursor past a record that a later recovery keeps.
     */
    private void sendBatch(
            List<KeyedValue> records,
            States beforeRead,
            Priority priority,
            Throttle.Permit permit,
            Consumer<RecordBatch> reply) {
        if (priority == Priority.BACKGROUND && records.stream().anyMatch(beforeRead::isSalvaged)) {
            permit.release(0);
            return;
        }
        RecordBatch batch = RecordBatch.of(records, beforeRead.bounds);
        long sizeBytes = batch.getSizeBytes();
        sentBytes.add(sizeBytes);
        permit.release(sizeBytes);
        reply.accept(batch);
    }

    private States captureStates() {
        return new States(
                copy.getPublishedRanges().getSnapshot(), copy.getBounds().getSnapshot());
    }

    private record States(IntervalSnapshot<ReplicaState> replicas, IntervalSnapshot<PurgeBounds> bounds) {
        /** Returns whether {@code record} belongs to a copy that lost its purge bounds and has not been recovered. */
        boolean isSalvaged(KeyedValue record) {
            long token = record.key().getToken();
            return bounds.get(token).isUnknown() && !replicas.get(token).voting();
        }

        List<Interval<CopyState>> select(RangeSet ranges) {
            List<Interval<CopyState>> states = new ArrayList<>();
            for (Interval<ReplicaState> replica : Intervals.select(replicas, ranges)) {
                for (Interval<PurgeBounds> part : bounds.getIntervals(replica.range())) {
                    states.add(new Interval<>(part.range(), new CopyState(replica.value(), part.value())));
                }
            }
            return states;
        }
    }
}
