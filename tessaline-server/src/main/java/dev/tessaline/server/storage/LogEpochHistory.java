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
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The present epoch of the change log, and where the recent ones ended. See {@link ChangeCursor}.
 *
 * @param ends the last cursor of each earlier epoch, oldest first
 * @param hasEpochFile whether the epoch is in the {@link EpochFile}. Releases before 0.6.0 ignore this field, and drop it when they start an epoch.
 */
record LogEpochHistory(long epochId, List<ChangeCursor> ends, boolean hasEpochFile) implements Encodable {
    private static final String METADATA_KEY = "storage/epochs";
    private static final int MAX_EPOCH_COUNT = 64;
    private static final long NO_EPOCH_ID = 0;

    /**
     * Durably starts an epoch at the position of {@code records}, and makes {@code proof} follow it.
     *
     * @param historyLost whether the records were discarded, which invalidates every earlier cursor
     */
    static LogEpochHistory startEpoch(
            DataDirectory directory,
            MetadataDatabase metadata,
            RecordDatabase records,
            DiskProof proof,
            boolean historyLost)
            throws IOException {
        List<ChangeCursor> ends = new ArrayList<>();
        var lastEnd = new ChangeCursor(NO_EPOCH_ID, records.getPosition());
        LogEpochHistory stored = load(metadata);
        if (stored != null && !historyLost) {
            ends.addAll(stored.ends);
            lastEnd = new ChangeCursor(stored.epochId, records.getPosition());
            ends.add(lastEnd);
        }
        var history = new LogEpochHistory(
                new SecureRandom().nextLong(),
                List.copyOf(ends.subList(Math.max(0, ends.size() - MAX_EPOCH_COUNT), ends.size())),
                true);
        // Invariant: at a crash, the file names the metadata's epoch, whichever that is.
        List<Long> epochIds = new ArrayList<>(stored == null ? List.of() : stored.getEpochIds());
        epochIds.add(history.epochId);
        new EpochFile(records.getPosition(), epochIds).write(directory);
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
     * Throws if the records share no epoch with {@code metadata}. They may be another node's only copy, and this node's own may
     * be intact elsewhere, so that is no corruption. It must precede the opening of the records.
     */
    static void checkRecordsNotForeign(DataDirectory directory, MetadataDatabase metadata) throws IOException {
        LogEpochHistory stored = load(metadata);
        List<Long> epochIds = EpochFile.read(directory).epochIds();
        if (stored != null
                && stored.hasEpochFile
                && !epochIds.isEmpty()
                && Collections.disjoint(epochIds, stored.getEpochIds())) {
            throw new IOException(
                    "%s does not belong to %s: it is of another node, or from before a rebuild. Attach the volume that this node used last, or empty that directory to rebuild it from the other racks"
                            .formatted(directory.getRecordsDirectory(), directory.getMetadataDirectory()));
        }
    }

    /** Throws {@link CorruptionException} for the one of {@code records} and {@code metadata} that missed an epoch of the other. */
    static void checkSameEpoch(DataDirectory directory, MetadataDatabase metadata, RecordDatabase records)
            throws IOException {
        LogEpochHistory stored = load(metadata);
        if (stored == null || !stored.hasEpochFile) {
            return;
        }
        EpochFile file = EpochFile.read(directory);
        if (!file.epochIds().contains(stored.epochId)) {
            throw new CorruptionException(
                    EpochFile.getPath(directory), "the records were not part of the last opening of the metadata");
        }
        if (file.epochIds().getLast() != stored.epochId && records.getPosition() > file.startPosition()) {
            throw new CorruptionException(
                    directory.getMetadataDirectory(), "the metadata was not part of the last opening of the records");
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
        writer.writeBoolean(hasEpochFile);
    }

    private static @Nullable LogEpochHistory load(MetadataDatabase metadata) throws IOException {
        byte[] stored = metadata.load(METADATA_KEY).get(METADATA_KEY);
        if (stored == null) {
            return null;
        }
        var reader = new WireReader(stored);
        List<ChangeCursor> ends = reader.readList(ChangeCursor::decode);
        return new LogEpochHistory(reader.readLong(), ends, reader.getRemainingBytes() > 0 && reader.readBoolean());
    }

    private List<Long> getEpochIds() {
        return Stream.concat(ends.stream().map(ChangeCursor::epochId), Stream.of(epochId))
                .toList();
    }
}
