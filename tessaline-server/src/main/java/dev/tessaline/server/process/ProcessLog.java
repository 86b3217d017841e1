package dev.tessaline.server.process;

import dev.tessaline.core.runtime.EventLog;
import dev.tessaline.server.system.StandardDescriptors;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/** Keeps a standard error or output that nobody reads from blocking any thread of a node. Thread-safe. */
final class ProcessLog {
    private static final int QUEUE_CAPACITY_BYTES = 1 << 20;
    private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(1);

    private final LogQueue queue;

    private ProcessLog(LogQueue queue) {
        this.queue = queue;
    }

    /** Replaces {@link System#err}, to which the logger and all libraries write, for the rest of this process. */
    static ProcessLog install(EventLog log) {
        StandardDescriptors.disableBlocking();
        LogQueue queue = LogQueue.start(
                new FileOutputStream(FileDescriptor.err).getChannel(),
                QUEUE_CAPACITY_BYTES,
                lineCount -> log.warn(
                        "dropped %d lines of this log, because standard error did not accept them; check the log collector"
                                .formatted(lineCount)));
        System.setErr(new PrintStream(queue, true, StandardCharsets.UTF_8));
        ProcessLog processLog = new ProcessLog(queue);
        Runtime.getRuntime().addShutdownHook(new Thread(processLog::flushLines, "log-flush"));
        return processLog;
    }

    /** Waits up to {@link #FLUSH_TIMEOUT} for the queued lines to be written. Call it only when the process is ending. */
    void flushLines() {
        try {
            queue.awaitEmpty(FLUSH_TIMEOUT);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
