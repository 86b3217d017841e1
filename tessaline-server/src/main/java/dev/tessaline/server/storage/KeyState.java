package dev.tessaline.server.storage;

import dev.tessaline.core.store.RecordHeader;
import org.jspecify.annotations.Nullable;

/**
 * What a write needs to know about the present record of its key.
 *
 * @param header null if there is no record
 * @param sideRows whether the cold store may hold side rows for the key
 */
record KeyState(@Nullable RecordHeader header, boolean sideRows) {
    static final KeyState ABSENT = new KeyState(null, false);

    /** Stands in for a cold record, if any, that was not read because the write is known to supersede it. */
    static final KeyState SUPERSEDED = new KeyState(null, true);
}
