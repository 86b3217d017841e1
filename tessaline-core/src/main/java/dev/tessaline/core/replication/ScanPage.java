package dev.tessaline.core.replication;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import java.util.List;

/** The keys that have a value, from the requested token to {@code lastToken}, both included. */
public record ScanPage(List<Key> keys, long lastToken) {
    /** Returns whether this page reaches the end of {@code range}. Otherwise the next one starts at {@code lastToken + 1}. */
    public boolean isLast(TokenRange range) {
        return lastToken == range.last();
    }
}
