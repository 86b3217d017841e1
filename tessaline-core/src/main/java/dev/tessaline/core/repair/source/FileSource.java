package dev.tessaline.core.repair.source;

import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.repair.pacing.Throttle;
import dev.tessaline.core.repair.protocol.FileProtocol;
import dev.tessaline.core.repair.protocol.FileProtocol.FileChunk;
import dev.tessaline.core.repair.protocol.FileProtocol.FileChunkRequest;
import dev.tessaline.core.repair.protocol.FileProtocol.FileList;
import dev.tessaline.core.repair.protocol.FileProtocol.SnapshotId;
import dev.tessaline.core.repair.protocol.FileProtocol.Status;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.StoreFile;
import dev.tessaline.core.store.StoreFiles;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves {@link FileProtocol}. Its only state is one snapshot, which keeps files from being deleted and so expires. */
public final class FileSource {
    private static final Duration SNAPSHOT_IDLE_TIMEOUT = Duration.ofSeconds(60);

    /** The receiver then needs at most 1.2 times the space of the ranges that it has requested. */
    private static final double MIN_REQUESTED_FRACTION = 0.9;

    private final PullContext context;
    private final StoreFiles files;
    private final ThrottledServer throttledServer;
    private final BooleanSupplier mayHoldObsoleteRecords;
    private final Metrics.Counter sentBytes;
    private @Nullable SnapshotId snapshotId;
    private FileList snapshot = new FileList(Status.MISSING);
    private long lastRequestNanos;

    public FileSource(PullContext context, Throttle sendThrottle, BooleanSupplier mayHoldObsoleteRecords) {
        this.context = context;
        this.files = context.copy().getStore().getFiles();
        this.throttledServer = new ThrottledServer(context, sendThrottle);
        this.mayHoldObsoleteRecords = mayHoldObsoleteRecords;
        this.sentBytes = context.environment()
                .metrics()
                .registerCounter("streaming_sent_file_bytes", "Bytes of files sent for clones");
    }

    public void registerHandlers() {
        Rpc rpc = context.peers().rpc();
        rpc.register(FileProtocol.LIST_FILES, (_, ranges, reply) -> listFiles(ranges, reply));
        rpc.register(FileProtocol.CREATE_SNAPSHOT, (_, id, reply) -> reply.accept(findOrCreateSnapshot(id)));
        rpc.register(FileProtocol.DELETE_SNAPSHOT, (_, id, reply) -> {
            deleteSnapshot(id);
            reply.accept(id);
        });
        rpc.register(
                FileProtocol.VERIFY_FILE,
                (_, file, reply) -> files.verifyTableFile(file, failure -> {
                    if (failure == null) {
                        reply.accept(Empty.INSTANCE);
                    }
                }));
        throttledServer.register(
                FileProtocol.READ_FILE, (request, _, permit, reply) -> readChunk(request, permit, reply));
    }

    private void listFiles(RangeSet ranges, Consumer<FileList> reply) {
        Consumer<List<StoreFile>> onListed = tableFiles -> {
            RangeSet stored = context.copy().findRanges(RangeSet.ALL, state -> state.role() != Role.NONE);
            if (mayHoldObsoleteRecords.getAsBoolean()
                    || StoreFile.sumSizeBytes(tableFiles) < context.settings().minCloneBytes()) {
                reply.accept(new FileList(Status.UNSUITABLE));
            } else if (stored.intersect(ranges).getRingFraction() < MIN_REQUESTED_FRACTION * stored.getRingFraction()) {
                reply.accept(new FileList(Status.TOO_FEW_RANGES));
            } else {
                reply.accept(new FileList(Status.OK, tableFiles));
            }
        };
        files.listTableFiles(Callback.of(onListed, _ -> reply.accept(new FileList(Status.FAILED))));
    }

    /**
     * One snapshot exists at a time. A request for another id waits until it is deleted, or unused for a request timeout.
     * Two receivers would otherwise each replace the other's snapshot before its first use, for ever.
     */
    private FileList findOrCreateSnapshot(SnapshotId id) {
        if (!id.equals(snapshotId) && isSnapshotInUse()) {
            return new FileList(Status.PENDING);
        }
        lastRequestNanos = context.getTimeNanos();
        if (!id.equals(snapshotId)) {
            snapshotId = id;
            snapshot = new FileList(Status.PENDING);
            files.createSnapshot(Callback.of(
                    snapshotFiles -> finishSnapshot(id, new FileList(Status.OK, snapshotFiles)),
                    _ -> finishSnapshot(id, new FileList(Status.FAILED))));
        }
        return snapshot;
    }

    private boolean isSnapshotInUse() {
        long idleNanos = context.getTimeNanos() - lastRequestNanos;
        return snapshot.status() == Status.PENDING
                || (snapshotId != null
                        && idleNanos < context.settings().requestTimeout().toNanos());
    }

    private void finishSnapshot(SnapshotId id, FileList result) {
        lastRequestNanos = context.getTimeNanos();
        snapshot = result;
        scheduleExpiry(id);
    }

    private void scheduleExpiry(SnapshotId id) {
        context.environment().loop().schedule(SNAPSHOT_IDLE_TIMEOUT, () -> {
            if (context.getTimeNanos() - lastRequestNanos >= SNAPSHOT_IDLE_TIMEOUT.toNanos()) {
                deleteSnapshot(id);
            } else if (id.equals(snapshotId)) {
                scheduleExpiry(id);
            }
        });
    }

    private void deleteSnapshot(SnapshotId id) {
        if (id.equals(snapshotId) && snapshot.status() != Status.PENDING) {
            snapshotId = null;
            snapshot = new FileList(Status.MISSING);
            files.deleteSnapshot();
        }
    }

    private void readChunk(FileChunkRequest request, Throttle.Permit permit, Consumer<FileChunk> reply) {
        lastRequestNanos = context.getTimeNanos();
        Consumer<FileChunk> onRead = chunk -> {
            sentBytes.add(chunk.bytes().length);
            permit.release(chunk.bytes().length);
            reply.accept(chunk);
        };
        files.readChunk(
                request.file(),
                request.offset(),
                Math.clamp(request.maxBytes(), 1, context.getChunkBytes()),
                Callback.<byte @Nullable []>of(
                        bytes -> onRead.accept(
                                bytes == null ? new FileChunk(Status.MISSING) : new FileChunk(Status.OK, bytes)),
                        _ -> onRead.accept(new FileChunk(Status.FAILED))));
    }
}
