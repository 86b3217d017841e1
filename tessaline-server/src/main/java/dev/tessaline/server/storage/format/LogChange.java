package dev.tessaline.server.storage.format;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import org.jspecify.annotations.Nullable;

/** What one entry of the log does. */
public sealed interface LogChange {
    /**
     * Replaces the record of a key.
     *
     * @param value null to erase the record
     * @param replacesSideRows whether the cold store may hold side rows for an earlier record of the key
     */
    record OfKey(Key key, @Nullable VersionedValue value, boolean replacesSideRows) implements LogChange {}

    /** Erases every record in a range. */
    record OfRange(TokenRange range) implements LogChange {}
}
