package dev.tessaline.server.storage;

import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.DiskProof;
import dev.tessaline.server.storage.directory.EpochFile;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The present epoch of the change log, and where the recent ones ended. See {@link ChangeCursor}.
 *
 * @param ends the last cursor of each earlier epoch, oldest first
 * @param directoryId see {@link EpochFile}; null if the epoch is not in that file. Releases before 0.6.0 ignore this field, and drop it when they start an epoch.
 */
record LogEpochHistory(
        long epochId, List<ChangeCursor> ends, @Nullable Long directoryId) implements Encodable {
    private static final String METADATA_KEY = "storage/epochs";
    private static final int MAX_EPOCH_COUNT = 64;
    private static final long NO_EPOCH_ID = 0;

    /**
     * Durably starts an epoch at the position of {@code records}, and makes {@code proof} follow it.
     *
     * @param historyLost whether the records were discarded, which invalidates every earlier cursor
     * @param keepsLabel false if the records are an empty volume, which any cluster may reuse
     */
    static LogEpochHistory startEpoch(
            DataDirectory directory,
            MetadataDatabase metadata,
            RecordDatabase records,
            DiskProof proof,
            boolean historyLost,
            boolean keepsLabel)
            throws IOException {
        List<ChangeCursor> ends = new ArrayList<>();
        var lastEnd = new ChangeCursor(NO_EPOCH_ID, records.getPosition());
        LogEpochHistory stored = load(metadata);
        if (stored != null && !historyLost) {
            ends.addAll(stored.ends);
            lastEnd = new ChangeCursor(stored.epochId, records.getPosition());
            ends.add(lastEnd);
        }
        long directoryId =
                stored != null && stored.directoryId != null ? stored.directoryId : readOrCreateDirectoryId(directory);
        var history = new LogEpochHistory(
                new SecureRandom().nextLong(),
                List.copyOf(ends.subList(Math.max(0, ends.size() - MAX_EPOCH_COUNT), ends.size())),
                directoryId);
        // Invariant: at a crash, the file names the metadata's epoch, whichever that is.
        List<Long> epochIds = new ArrayList<>(stored == null ? List.of() : stored.getEpochIds());
        epochIds.add(history.epochId);
        OptionalLong clusterId = keepsLabel ? EpochFile.read(directory).clusterId() : OptionalLong.empty();
        new EpochFile(directoryId, records.getPosition(), epochIds, clusterId, records.assignIds(directory))
                .write(directory);
        var batch = new MetadataBatch();
        batch.put(METADATA_KEY, history);
        proof.beginEpoch(lastEnd, metadata.getPosition(), history.epochId);
        metadata.writeAtOpening(batch, records);
        proof.endPreviousEpoch();
        metadata.setSyncListener(proof::setMetadataPosition);
        records.hot().getLog().setSyncListener(proof::setRecordPosition);
        return history;
    }

    /**
     * Throws if the records share no epoch with {@code metadata}. It must precede the opening of the records.
     *
     * @throws CorruptionException for the metadata, if they are this node's from before a rebuild, or name no owner. They are then kept for a recovery.
     * @throws IOException if they are of another node, whose only copy they may be
     */
    static void checkRecordsNotForeign(DataDirectory directory, MetadataDatabase metadata) throws IOException {
        LogEpochHistory stored = load(metadata);
        EpochFile file = EpochFile.read(directory);
        if (stored == null
                || stored.directoryId == null
                || (file.epochIds().isEmpty() && Files.notExists(directory.getLogFile()))
                || !Collections.disjoint(file.epochIds(), stored.getEpochIds())) {
            return;
        }
        if (file.epochIds().isEmpty() || file.directoryId() == stored.directoryId) {
            throw createMismatchError(directory);
        }
        throw new IOException(
                ("%s does not belong to %s, but to another node or to lost metadata; attach this node's own volume. If it is attached,"
                                + " move the metadata aside and start again, which keeps the records for `recover`."
                                + " An empty volume is rebuilt only if the other racks serve")
                        .formatted(directory.getRecordsDirectory(), directory.getMetadataDirectory()));
    }

    /** Throws {@link CorruptionException} for the metadata, unless it and {@code records} were last written in one epoch. */
    static void checkSameEpoch(DataDirectory directory, MetadataDatabase metadata, RecordDatabase records)
            throws IOException {
        LogEpochHistory stored = load(metadata);
        if (stored == null || stored.directoryId == null) {
            return;
        }
        EpochFile file = EpochFile.read(directory);
        if (!file.epochIds().contains(stored.epochId)
                || (file.epochIds().getLast() != stored.epochId && records.getPosition() > file.startPosition())) {
            throw createMismatchError(directory);
        }
    }

    /** Returns whether this store holds every write up to {@code cursor}. */
    boolean contains(ChangeCursor cursor) {
        return cursor.epochId() == epochId
                || ends.stream()
                        .anyMatch(end -> end.epochId() == cursor.epochId() && cursor.position() <= end.position());
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeList(ends);
        writer.writeLong(epochId);
        if (directoryId != null) {
            writer.writeLong(directoryId);
        }
    }

    private static @Nullable LogEpochHistory load(MetadataDatabase metadata) throws IOException {
        byte[] stored = metadata.load(METADATA_KEY).get(METADATA_KEY);
        if (stored == null) {
            return null;
        }
        var reader = new WireReader(stored);
        List<ChangeCursor> ends = reader.readList(ChangeCursor::decode);
        return new LogEpochHistory(
                reader.readLong(), ends, reader.getRemainingBytes() >= Long.BYTES ? reader.readLong() : null);
    }

    /** Prefers the id of the records, so that metadata that was only unmounted still recognizes them when it returns. */
    private static long readOrCreateDirectoryId(DataDirectory directory) throws IOException {
        EpochFile file = EpochFile.read(directory);
        return file.epochIds().isEmpty() ? new SecureRandom().nextLong() : file.directoryId();
    }

    private static CorruptionException createMismatchError(DataDirectory directory) {
        return new CorruptionException(
                directory.getMetadataDirectory(),
                "it does not describe %s, which was last written in another opening"
                        .formatted(directory.getRecordsDirectory()));
    }

    private List<Long> getEpochIds() {
        return Stream.concat(ends.stream().map(ChangeCursor::epochId), Stream.of(epochId))
                .toList();
    }
}
