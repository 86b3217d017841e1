package dev.tessaline.server.resp.diagnostics;

import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Measures the key rates of one data loop on demand. Between measurements it counts nothing. Confined to that loop. */
public final class HotKeyMonitor {
    private final EventLoop loop;
    private final Clock clock;
    private final List<HotKeyCounter> counters = new ArrayList<>();

    public HotKeyMonitor(EventLoop loop, Clock clock) {
        this.loop = loop;
        this.clock = clock;
    }

    public void countOperation(RecordBuffer record, boolean isWrite) {
        if (!counters.isEmpty()) {
            Key key = record.toKey();
            counters.forEach(counter -> counter.countOperation(key, isWrite));
        }
    }

    /** Counts the operations of the next {@code duration}. Any thread may call this method. */
    public CompletableFuture<KeyRates> measureRates(Duration duration) {
        CompletableFuture<KeyRates> result = new CompletableFuture<>();
        loop.execute(() -> {
            HotKeyCounter counter = new HotKeyCounter();
            long startNanos = clock.getTimeNanos();
            counters.add(counter);
            loop.schedule(duration, () -> {
                counters.remove(counter);
                result.complete(counter.computeRates(clock.getTimeNanos() - startNanos));
            });
        });
        return result;
    }
}
