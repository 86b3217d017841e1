package dev.tessaline.server.storage;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.RecordHeader;
import java.util.List;

/** A change that a session asks the commit thread to make. */
sealed interface Mutation {
    /** A change to single records. Any number of them can share one sync. */
    sealed interface OfRecords extends Mutation {}

    /** Stores each record that supersedes the present one. */
    record Merge(List<KeyedValue> records) implements OfRecords {}

    /** Erases each record that does not supersede its header. */
    record Purge(List<RecordHeader> headers) implements OfRecords {}

    /** Erases every record in the ranges. */
    record DeleteRanges(RangeSet ranges) implements Mutation {}

    /** Changes the protocol state. */
    record WriteMetadata(MetadataBatch batch) implements Mutation {}
}
