package dev.tessaline.server.process;

import dev.tessaline.server.system.StandardDescriptors;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Keeps a standard error or output that nobody reads from blocking any thread of a node. Thread-safe. */
public final class ProcessLog {
    private static final int QUEUE_CAPACITY_BYTES = 1 << 20;
    private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(1);

    private static volatile @Nullable LogQueue queue;

    private ProcessLog() {}

    /** Replaces {@link System#err}, to which the logger and all libraries write. Call it once, before anything logs. */
    public static void install() {
        StandardDescriptors.disableBlocking();
        LogQueue started = LogQueue.start(
                new FileOutputStream(FileDescriptor.err).getChannel(), QUEUE_CAPACITY_BYTES, ProcessLog::reportDrops);
        queue = started;
        System.setErr(new PrintStream(started, true, StandardCharsets.UTF_8));
        Runtime.getRuntime().addShutdownHook(new Thread(ProcessLog::flushLines, "log-flush"));
    }

    /** Ends the process without its shutdown hooks, once the log is written or {@link #FLUSH_TIMEOUT} has passed. */
    static void flushAndHalt(int exitCode) {
        try {
            flushLines();
        } finally {
            Runtime.getRuntime().halt(exitCode);
        }
    }

    private static void flushLines() {
        LogQueue installed = queue;
        try {
            if (installed != null) {
                installed.awaitEmpty(FLUSH_TIMEOUT);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private static void reportDrops(long lineCount) {
        LoggerFactory.getLogger(ProcessLog.class)
                .warn("dropped {} log lines, because standard error was full; check the log collector", lineCount);
    }
}
