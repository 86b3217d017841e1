package dev.tessaline.server.storage.format;

import dev.tessaline.core.store.RecordHeader;
import org.jspecify.annotations.Nullable;

/**
 * What a write needs to know about the present record of its key.
 *
 * @param header null if there is no record
 * @param sideRows whether the cold store may hold side rows for the key
 */
public record KeyState(@Nullable RecordHeader header, boolean sideRows) {
    /** A {@code TableLoad} may yet add side rows for the key. */
    public static final KeyState ABSENT = new KeyState(null, true);

    public boolean hasPromise() {
        return header != null && !header.extension().promise().isNone();
    }
}
