package dev.tessaline.server.storage;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.RecordHeader;
import java.util.List;

/** A change that a session asks the commit thread to make. */
sealed interface Mutation {
    /** A change to single records. Any number of them can share one sync. */
    sealed interface OfRecords extends Mutation {
        int getKeyCount();

        Key getKey(int index);

        /** Returns the heap size of the keys and values. */
        long getSizeBytes();

        OfRecords slice(int fromIndex, int toIndex);
    }

    /** Merges each record into the present one. */
    record Merge(List<KeyedValue> records) implements OfRecords {
        @Override
        public int getKeyCount() {
            return records.size();
        }

        @Override
        public Key getKey(int index) {
            return records.get(index).key();
        }

        @Override
        public long getSizeBytes() {
            long sizeBytes = 0;
            for (KeyedValue record : records) {
                sizeBytes += record.getSizeBytes();
            }
            return sizeBytes;
        }

        @Override
        public OfRecords slice(int fromIndex, int toIndex) {
            return new Merge(records.subList(fromIndex, toIndex));
        }
    }

    /** Erases each record that does not supersede its header. */
    record Purge(List<RecordHeader> headers) implements OfRecords {
        @Override
        public int getKeyCount() {
            return headers.size();
        }

        @Override
        public Key getKey(int index) {
            return headers.get(index).key();
        }

        @Override
        public long getSizeBytes() {
            long sizeBytes = 0;
            for (RecordHeader header : headers) {
                sizeBytes += header.key().getBytes().length;
            }
            return sizeBytes;
        }

        @Override
        public OfRecords slice(int fromIndex, int toIndex) {
            return new Purge(headers.subList(fromIndex, toIndex));
        }
    }

    /** Erases every record in the ranges. */
    record DeleteRanges(RangeSet ranges) implements Mutation {}

    /** Changes the protocol state. */
    record WriteMetadata(MetadataBatch batch) implements Mutation {}
}
