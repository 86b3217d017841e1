package dev.tessaline.bench.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** Waits for conditions that can only be observed by asking repeatedly. */
public final class Polling {
    private static final Duration INTERVAL = Duration.ofMillis(200);

    /** A condition that may block while it is evaluated. */
    public interface Condition {
        boolean isMet() throws IOException, InterruptedException;
    }

    /** A condition that explains why it is not met. */
    public interface Check {
        Optional<String> findProblem() throws IOException, InterruptedException;
    }

    private Polling() {}

    /** Throws IllegalStateException, with {@code description} in its message, if the timeout passes first. */
    public static void waitUntil(String description, Duration timeout, Condition condition)
            throws IOException, InterruptedException {
        waitUntilPasses(
                timeout, () -> condition.isMet() ? Optional.empty() : Optional.of("expected that " + description));
    }

    /** Throws IllegalStateException, with the last problem in its message, if the timeout passes first. */
    public static void waitUntilPasses(Duration timeout, Check check) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (Optional<String> problem = check.findProblem(); problem.isPresent(); problem = check.findProblem()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("timeout after %d s: %s".formatted(timeout.toSeconds(), problem.get()));
            }
            Thread.sleep(INTERVAL);
        }
    }
}
