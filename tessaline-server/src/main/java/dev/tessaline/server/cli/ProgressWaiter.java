package dev.tessaline.server.cli;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** Waits for a cluster operation and prints its progress. It is a mixin for the {@code --timeout} flag. */
final class ProgressWaiter {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration MIN_REPORT_INTERVAL = Duration.ofSeconds(1);

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description =
                    "Stop waiting and fail after this time; a move continues, and a backup or restore stops. Default: no limit.")
    private long timeoutSeconds = Long.MAX_VALUE;

    private final long startTimeNanos = System.nanoTime();

    Duration getElapsedTime() {
        return Duration.ofNanos(System.nanoTime() - startTimeNanos);
    }

    /** Polls {@code remainingWork}, which describes what is still to be done, until it is empty. */
    void waitUntilDone(Supplier<Optional<String>> remainingWork) throws InterruptedException {
        waitUntilDone(remainingWork, () -> POLL_INTERVAL);
    }

    /** As above, but pauses for {@code pollInterval} if that is longer than the default. */
    void waitUntilDone(Supplier<Optional<String>> remainingWork, Supplier<Duration> pollInterval)
            throws InterruptedException {
        String lastReport = "";
        Duration nextReportTime = Duration.ZERO;
        for (Optional<String> work = remainingWork.get(); work.isPresent(); work = remainingWork.get()) {
            Duration elapsedTime = getElapsedTime();
            if (elapsedTime.toSeconds() >= timeoutSeconds) {
                throw new CliException("not finished within --timeout %d s: %s".formatted(timeoutSeconds, work.get()));
            }
            if (!work.get().equals(lastReport) && elapsedTime.compareTo(nextReportTime) >= 0) {
                lastReport = work.get();
                nextReportTime = elapsedTime.plus(MIN_REPORT_INTERVAL);
                System.err.printf("[%3d s] %s%n", elapsedTime.toSeconds(), lastReport);
            }
            Thread.sleep(Math.max(POLL_INTERVAL.toMillis(), pollInterval.get().toMillis()));
        }
    }
}
