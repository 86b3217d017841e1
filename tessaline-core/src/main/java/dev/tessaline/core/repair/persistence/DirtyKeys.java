package dev.tessaline.core.repair.persistence;

import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** The entries of an in-memory table that differ from the disk. An entry stays dirty until its write has succeeded. */
final class DirtyKeys<K extends Comparable<K>> {
    private final Map<K, Long> revisions = new TreeMap<>();
    private long nextRevision;

    void add(K key) {
        revisions.put(key, nextRevision++);
    }

    /** Writes every dirty entry with {@code entryWriter}. Completes at once if there is none. */
    void save(MetadataStore metadata, BiConsumer<MetadataBatch, K> entryWriter, Completion onDurable) {
        if (revisions.isEmpty()) {
            onDurable.onComplete(null);
            return;
        }
        Map<K, Long> savedRevisions = new TreeMap<>(revisions);
        MetadataBatch batch = new MetadataBatch();
        savedRevisions.keySet().forEach(key -> entryWriter.accept(batch, key));
        metadata.write(batch, failure -> {
            if (failure == null) {
                savedRevisions.forEach(revisions::remove);
            }
            onDurable.onComplete(failure);
        });
    }
}
