package dev.tessaline.bench.load;

import dev.tessaline.checker.HistoryEvent;
import dev.tessaline.core.runtime.Arguments;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link LoadGenerator} runs.
 *
 * @param seed determines the sequence of keys and request types
 * @param historyListener receives every call and reply, if not null
 * @param phaseListener receives each phase when it ends
 * @param flushInterval if not zero, each thread sends only this often, and so in fewer packets
 */
public record LoadSettings(
        int threadCount,
        long seed,
        Duration timelineInterval,
        @Nullable Consumer<HistoryEvent> historyListener,
        Consumer<PhaseResult> phaseListener,
        Duration flushInterval) {
    public LoadSettings {
        Arguments.checkRange("threadCount", threadCount, 1, 1024);
        Arguments.checkRange("timelineInterval in milliseconds", timelineInterval.toMillis(), 10L, 3_600_000L);
        Arguments.checkRange("flushInterval in microseconds", flushInterval.toNanos() / 1000, 0L, 1_000_000L);
    }

    public LoadSettings(
            int threadCount,
            long seed,
            Duration timelineInterval,
            @Nullable Consumer<HistoryEvent> historyListener,
            Consumer<PhaseResult> phaseListener) {
        this(threadCount, seed, timelineInterval, historyListener, phaseListener, Duration.ZERO);
    }

    /** Returns settings with a random seed that print each phase and record no history. */
    public static LoadSettings createDefault(int threadCount) {
        return new LoadSettings(
                threadCount, new SplittableRandom().nextLong(), Duration.ofSeconds(1), null, LoadSettings::printPhase);
    }

    public LoadSettings withFlushInterval(Duration newFlushInterval) {
        return new LoadSettings(threadCount, seed, timelineInterval, historyListener, phaseListener, newFlushInterval);
    }

    public static void printPhase(PhaseResult phase) {
        System.out.println(phase.formatLine());
    }
}
