package dev.tessaline.core.store;

import dev.tessaline.core.runtime.Completion;
import java.util.NavigableMap;

/**
 * The durable protocol state of a node. Each package prefixes its keys with its name and a slash. Confined to the
 * control loop.
 */
public interface MetadataStore {
    /** Returns the durable entries whose key starts with {@code prefix}. May block, so it is for start-up. */
    NavigableMap<String, byte[]> load(String prefix);

    /**
     * Applies {@code batch} atomically. Batches take effect and complete in call order, which includes the mutations of
     * the control loop's {@link RecordStore}. A failed batch may or may not take effect.
     */
    void write(MetadataBatch batch, Completion onDurable);

    /** Returns false while the disk refuses writes, of records or of metadata. */
    boolean isDiskWritable();

    /** Returns the free space of the disk at its last measurement. It does not block. */
    long getFreeBytes();
}
