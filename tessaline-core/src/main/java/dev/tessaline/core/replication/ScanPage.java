package dev.tessaline.core.replication;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import java.util.List;
import java.util.Set;

/**
 * The keys that have a value, from the requested token to {@code lastToken}, both included.
 *
 * @param hashKeys contains a key of the page if that holds a hash
 */
public record ScanPage(List<Key> keys, Set<Key> hashKeys, long lastToken) {
    /** Creates a page of strings. */
    public ScanPage(List<Key> keys, long lastToken) {
        this(keys, Set.of(), lastToken);
    }

    /** Returns whether this page reaches the end of {@code range}. Otherwise the next one starts at {@code lastToken + 1}. */
    public boolean isLast(TokenRange range) {
        return lastToken == range.last();
    }
}
