package dev.tessaline.server.storage;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.PackedRecords;
import dev.tessaline.core.store.RecordHeader;
import java.util.List;

/** A change that a session asks the commit thread to make. */
sealed interface Mutation {
    /** A change to single records. Any number of them can share one sync. */
    sealed interface OfRecords extends Mutation {
        int getKeyCount();

        /** Returns the heap size of the keys and values. */
        long getSizeBytes();
    }

    /** Merges each record into the present one. */
    record Merge(PackedRecords records) implements OfRecords {
        Merge(List<KeyedValue> records) {
            this(PackedRecords.of(records));
        }

        @Override
        public int getKeyCount() {
            return records.getCount();
        }

        @Override
        public long getSizeBytes() {
            return records.getSizeBytes();
        }
    }

    /** Erases each record that neither supersedes its header nor has an open promise. */
    record Purge(List<RecordHeader> headers) implements OfRecords {
        @Override
        public int getKeyCount() {
            return headers.size();
        }

        @Override
        public long getSizeBytes() {
            return headers.stream()
                    .mapToLong(header -> header.key().getBytes().length)
                    .sum();
        }
    }

    /** Erases every record in the ranges. */
    record DeleteRanges(RangeSet ranges) implements Mutation {}

    /** Changes the protocol state. */
    record WriteMetadata(MetadataBatch batch) implements Mutation {}
}
