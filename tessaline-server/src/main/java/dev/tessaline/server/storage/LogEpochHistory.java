package dev.tessaline.server.storage;

import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import dev.tessaline.server.storage.directory.DiskProof;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;

/**
 * The present epoch of the change log, and where the recent ones ended. See {@link ChangeCursor}.
 *
 * @param ends the last cursor of each earlier epoch, oldest first
 */
record LogEpochHistory(long epochId, List<ChangeCursor> ends) implements Encodable {
    private static final String METADATA_KEY = "storage/epochs";
    private static final int MAX_EPOCH_COUNT = 64;
    private static final long NO_EPOCH_ID = 0;

    /**
     * Durably starts an epoch at the position of {@code records}, and makes {@code proof} follow it.
     *
     * @param historyLost whether the records were discarded, which invalidates every earlier cursor
     */
    static LogEpochHistory startEpoch(
            MetadataDatabase metadata, RecordDatabase records, DiskProof proof, boolean historyLost)
            throws IOException {
        List<ChangeCursor> ends = new ArrayList<>();
        var lastEnd = new ChangeCursor(NO_EPOCH_ID, records.getPosition());
        byte[] stored = metadata.load(METADATA_KEY).get(METADATA_KEY);
        if (stored != null && !historyLost) {
            var reader = new WireReader(stored);
            ends.addAll(reader.readList(ChangeCursor::decode));
            lastEnd = new ChangeCursor(reader.readLong(), records.getPosition());
            ends.add(lastEnd);
        }
        var history = new LogEpochHistory(
                new SecureRandom().nextLong(),
                List.copyOf(ends.subList(Math.max(0, ends.size() - MAX_EPOCH_COUNT), ends.size())));
        var batch = new MetadataBatch();
        batch.put(METADATA_KEY, history);
        proof.beginEpoch(lastEnd, metadata.getPosition(), history.epochId);
        metadata.writeAtOpening(batch, records);
        proof.endPreviousEpoch();
        metadata.setSyncListener(proof::setMetadataPosition);
        records.hot().getLog().setSyncListener(proof::setRecordPosition);
        return history;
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
    }
}
