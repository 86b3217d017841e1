package dev.tessaline.server.process;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How the process of a node or a proxy ends: by a signal, or at once after a fatal error. Thread-safe. */
final class ProcessLifecycle {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProcessLifecycle.class);
    private static final int FATAL_ERROR_EXIT_CODE = 70;

    private final String name;
    private final CompletableFuture<StopCause> signal = new CompletableFuture<>();
    private final CompletableFuture<Boolean> stoppedCleanly = new CompletableFuture<>();

    /** What the main thread does. It must return soon after {@code signal} completes. */
    @FunctionalInterface
    interface Body {
        void runUntil(CompletableFuture<StopCause> signal) throws IOException, InterruptedException;
    }

    ProcessLifecycle(String name) {
        this.name = name;
    }

    void runBody(Body body) throws IOException, InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler((_, error) -> haltProcess(error));
        Runtime.getRuntime().addShutdownHook(new Thread(this::handleShutdown, "shutdown"));
        try {
            body.runUntil(signal);
            LOGGER.info("{}: stopped", name);
            stoppedCleanly.complete(true);
        } finally {
            stoppedCleanly.complete(false);
        }
    }

    /** The JVM would exit with 128 plus the signal number, which supervisors treat as a failure. */
    private void handleShutdown() {
        signal.complete(new StopCause.Request("received a stop signal", false));
        if (stoppedCleanly.join()) {
            ProcessLog.flushAndHalt(0);
        }
    }

    /** After a violated invariant no state can be trusted, so the process ends as in a crash, which loses nothing. */
    void haltProcess(Throwable error) {
        try {
            LOGGER.error("{}: fatal error", name, error);
        } finally {
            ProcessLog.flushAndHalt(FATAL_ERROR_EXIT_CODE);
        }
    }
}
