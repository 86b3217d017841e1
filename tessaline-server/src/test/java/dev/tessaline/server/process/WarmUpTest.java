package dev.tessaline.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.runtime.EventLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The conditions under which a warm-up is skipped or fails. {@code WarmUpIT} covers a complete warm-up. */
class WarmUpTest {
    private static final long GIBIBYTE = 1L << 30;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final List<String> events = new CopyOnWriteArrayList<>();
    private final EventLog log = new EventLog() {
        @Override
        public void info(String message) {
            events.add("INFO " + message);
        }

        @Override
        public void warn(String message) {
            events.add("WARN " + message);
        }
    };

    @Test
    void completesWithWarningIfLessThanOneGibibyteIsFree(@TempDir Path dataDirectory) throws IOException {
        Path directory = dataDirectory.resolve("warm-up");
        try (WarmUp warmUp = new WarmUp(new NodeWarmUpTarget(directory, _ -> GIBIBYTE - 1), TIMEOUT, log)) {
            assertThat(warmUp.start()).succeedsWithin(TIMEOUT);

            assertThat(events.getLast())
                    .startsWith("WARN warm-up failed")
                    .endsWith("%s must have %d bytes free, got %d".formatted(directory, GIBIBYTE, GIBIBYTE - 1));
            assertThat(dataDirectory).isEmptyDirectory();
        }
    }

    /** In a node, the JVM's default handler halts the process. */
    @Test
    @Tag("slow")
    void endsAfterAnUncaughtExceptionInAnyOfItsThreads(@TempDir Path dataDirectory) throws Exception {
        Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();
        try (WarmUp warmUp =
                new WarmUp(new NodeWarmUpTarget(dataDirectory.resolve("warm-up"), _ -> GIBIBYTE), TIMEOUT, log)) {
            CompletionStage<?> completion = warmUp.start();
            List<Thread> threads = List.of();
            while (warmUp.isRunning()
                    && threads.stream().noneMatch(thread -> thread.getName().startsWith("storage-scan"))) {
                Thread.sleep(50);
                threads = Thread.getAllStackTraces().keySet().stream()
                        .filter(thread -> !earlierThreads.contains(thread)
                                && thread.getName().matches("(storage|control|data)-.*"))
                        .toList();
            }
            Thread.UncaughtExceptionHandler handler = threads.getFirst().getUncaughtExceptionHandler();
            assertThat(threads).extracting(Thread::getUncaughtExceptionHandler).containsOnly(handler);

            handler.uncaughtException(threads.getFirst(), new AssertionError("violated invariant"));

            assertThat(completion).succeedsWithin(TIMEOUT);
            assertThat(events).anyMatch(event -> event.matches("WARN warm-up failed.*violated invariant"));
            assertThat(dataDirectory).isEmptyDirectory();
        }
    }

    @Test
    @Tag("slow")
    void takesAProxyThroughItsFaultsAndEndsItsThreads() throws Exception {
        Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();
        var target = new ProxyWarmUpTarget();
        try (WarmUp warmUp = new WarmUp(target, TIMEOUT, log)) {
            assertThat(warmUp.start()).succeedsWithin(TIMEOUT);
        }

        assertThat(target.endStep()).isTrue();
        assertThat(events).hasSize(2).last().asString().startsWith("INFO warm-up ended");
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (!earlierThreads.contains(thread) && thread.getName().matches("(data|control|http|warm-up).*")) {
                assertThat(thread.join(TIMEOUT)).as(thread.getName()).isTrue();
            }
        }
    }

    @Test
    void completesImmediatelyIfDisabled(@TempDir Path dataDirectory) throws IOException {
        try (WarmUp warmUp =
                new WarmUp(new NodeWarmUpTarget(dataDirectory.resolve("warm-up"), _ -> GIBIBYTE), Duration.ZERO, log)) {
            assertThat(warmUp.start()).isCompleted();
            assertThat(events).isEmpty();
        }
    }

    @Test
    void doesNotStartAfterClose(@TempDir Path dataDirectory) throws IOException {
        WarmUp warmUp = new WarmUp(new NodeWarmUpTarget(dataDirectory.resolve("warm-up"), _ -> GIBIBYTE), TIMEOUT, log);
        warmUp.close();

        assertThat(warmUp.start()).isCompleted();
        assertThat(events).isEmpty();
    }
}
