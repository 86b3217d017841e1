package dev.tessaline.server.storage;

import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;

/**
 * The present epoch of the change log, and where the recent ones ended. See {@link ChangeCursor}.
 *
 * @param ends the last cursor of each earlier epoch, oldest first
 */
record EpochHistory(long epochId, List<ChangeCursor> ends) implements Encodable {
    private static final String METADATA_KEY = "storage/epochs";
    private static final int MAX_EPOCH_COUNT = 64;

    /**
     * Durably starts an epoch at {@code recordPosition}.
     *
     * @param historyLost whether the records were discarded, which invalidates every earlier cursor
     */
    static EpochHistory startEpoch(MetadataDatabase metadata, long recordPosition, boolean historyLost)
            throws IOException {
        List<ChangeCursor> ends = new ArrayList<>();
        byte[] stored = metadata.load(METADATA_KEY).get(METADATA_KEY);
        if (stored != null && !historyLost) {
            var reader = new WireReader(stored);
            ends.addAll(reader.readList(ChangeCursor::decode));
            ends.add(new ChangeCursor(reader.readLong(), recordPosition));
        }
        var history = new EpochHistory(
                new SecureRandom().nextLong(),
                List.copyOf(ends.subList(Math.max(0, ends.size() - MAX_EPOCH_COUNT), ends.size())));
        var batch = new MetadataBatch();
        batch.put(METADATA_KEY, history);
        metadata.writeAtOpening(batch, recordPosition);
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
