package dev.tessaline.core.store;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.wire.Encodable;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Metadata changes that become durable together. The last change of a key wins. */
public final class MetadataBatch {
    private final Map<String, byte[]> puts = new LinkedHashMap<>();
    private final Set<String> deletes = new LinkedHashSet<>();
    private FeatureLevel featureLevel = FeatureLevel.LEVEL_1;

    public void put(String key, Encodable value) {
        deletes.remove(key);
        puts.put(key, value.toBytes());
    }

    public void delete(String key) {
        puts.remove(key);
        deletes.add(key);
    }

    /** Makes releases that do not support {@code level} refuse the data directory, before this batch takes effect. */
    public void setFeatureLevel(FeatureLevel level) {
        featureLevel = level;
    }

    public FeatureLevel getFeatureLevel() {
        return featureLevel;
    }

    public Map<String, byte[]> getPuts() {
        return Collections.unmodifiableMap(puts);
    }

    public Set<String> getDeletes() {
        return Collections.unmodifiableSet(deletes);
    }

    public boolean isEmpty() {
        return puts.isEmpty() && deletes.isEmpty();
    }
}
