package dev.tessaline.server.storage.cold;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Page;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Scans the tables for the builds that their {@link TokenFilter}s need. Confined to one thread. */
public final class TokenFilterBuilder {
    private static final int PAGE_KEY_COUNT = 4096;

    private final ColdStore cold;
    private TokenFilter.@Nullable Build build;
    private @Nullable Key lastKey;

    public TokenFilterBuilder(ColdStore cold) {
        this.cold = cold;
    }

    /** Works until no build is due, or for about {@code maxDuration}. The next call resumes, also after a failure. */
    public void buildFilters(Duration maxDuration) throws IOException {
        long startNanos = System.nanoTime();
        do {
            if (build == null) {
                build = cold.startFilterBuild();
                lastKey = null;
            }
            if (build == null) {
                return;
            }
            scanPage(build);
        } while (System.nanoTime() - startNanos < maxDuration.toNanos());
    }

    private void scanPage(TokenFilter.Build running) throws IOException {
        Page<Key> page = cold.scan(running.getScanKind(), RangeSet.of(running.getRange()), lastKey, PAGE_KEY_COUNT);
        for (Key key : page.items()) {
            running.addToken(key.getToken());
            lastKey = key;
        }
        if (page.complete() || running.isOverfull()) {
            running.finish();
            build = null;
        }
    }
}
