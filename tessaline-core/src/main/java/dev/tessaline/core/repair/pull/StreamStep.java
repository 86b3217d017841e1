package dev.tessaline.core.repair.pull;

import dev.tessaline.core.repair.pacing.Throttle;
import dev.tessaline.core.repair.protocol.CopyProtocol;
import dev.tessaline.core.repair.protocol.CopyProtocol.Chunk;
import dev.tessaline.core.repair.protocol.CopyProtocol.ChunkRequest;
import dev.tessaline.core.repair.protocol.Intervals;
import dev.tessaline.core.repair.protocol.ScanPosition;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.RecordLoader;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One durable step of streaming ranges from a peer: a single chunk, or a run of chunks that share a {@link RecordLoader}.
 * A run begins with a chunk that one range fills, and ends with that range at the latest.
 */
final class StreamStep {
    private final PullContext context;
    private final PeerSession session;
    private final RangePull.Listener listener;
    private final boolean loadAllowed;
    private final Consumer<ScanPosition> onDurable;
    private @Nullable RecordLoader loader;
    private long loadStartNanos;
    private long loadedBytes;

    /** @param onDurable receives the position before which every record is durable */
    StreamStep(
            PullContext context,
            PeerSession session,
            RangePull.Listener listener,
            boolean loadAllowed,
            Consumer<ScanPosition> onDurable) {
        this.context = context;
        this.session = session;
        this.listener = listener;
        this.loadAllowed = loadAllowed;
        this.onDurable = onDurable;
    }

    void requestChunk(ScanPosition position) {
        RangeSet requested =
                Intervals.getFirstRanges(position.ranges(), loader == null ? CopyProtocol.MAX_RANGES_PER_REQUEST : 1);
        ChunkRequest request =
                new ChunkRequest(new ScanPosition(requested, position.afterKey()), context.getChunkBytes());
        session.runThrottled(permit -> session.callUntilServed(CopyProtocol.READ_CHUNK, request, chunk -> {
            listener.checkSource(chunk.states());
            if (session.isOpen()) {
                openLoaderIfUseful(position.ranges().getRanges().getFirst(), chunk);
                storeChunk(chunk, permit, getNextPosition(position, requested, chunk));
            }
        }));
    }

    private void openLoaderIfUseful(TokenRange range, Chunk chunk) {
        if (loadAllowed
                && loader == null
                && !chunk.complete()
                && range.contains(chunk.batch().getRecords().getLast().key().getToken())
                && context.copy().findOwnedRanges(RangeSet.of(range)).isEmpty()) {
            loader = session.tryOpenLoader(range);
            loadStartNanos = context.getTimeNanos();
        }
    }

    private void storeChunk(Chunk chunk, Throttle.Permit permit, ScanPosition next) {
        RecordLoader openLoader = loader;
        if (openLoader == null) {
            session.mergeRecords(
                    chunk.batch(), context.copy().getStore()::writeAll, permit, () -> onDurable.accept(next));
            return;
        }
        loadedBytes += chunk.batch().getSizeBytes();
        session.mergeRecords(chunk.batch(), openLoader::append, permit, () -> {
            if (chunk.complete() || isCommitDue()) {
                session.commitLoader(openLoader, () -> onDurable.accept(next));
            } else {
                requestChunk(next);
            }
        });
    }

    private boolean isCommitDue() {
        return context.settings().isLoadComplete(loadedBytes, context.getTimeNanos() - loadStartNanos);
    }

    private static ScanPosition getNextPosition(ScanPosition position, RangeSet requested, Chunk chunk) {
        return chunk.complete()
                ? new ScanPosition(position.ranges().subtract(requested), null)
                : position.advancePast(chunk.batch().getRecords().getLast().key());
    }
}
