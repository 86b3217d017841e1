package dev.tessaline.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A {@code bin/tessaline} command, such as {@code leave}, that runs in the background with its output in a file. */
public record AdminCommand(List<String> arguments, Process process, Path logFile) {
    /** Waits for the command and returns its exit code; ends it and throws IllegalStateException on timeout. */
    public int awaitExit(Duration timeout) throws IOException, InterruptedException {
        if (!process.waitFor(timeout)) {
            process.destroyForcibly();
            throw new IllegalStateException(
                    "%s did not finish within %d s: %s".formatted(arguments, timeout.toSeconds(), readOutput()));
        }
        return process.exitValue();
    }

    /** Waits for the command and returns its output; throws IllegalStateException unless it succeeds in time. */
    public String awaitSuccess(Duration timeout) throws IOException, InterruptedException {
        if (awaitExit(timeout) != 0) {
            throw new IllegalStateException(
                    "%s exited with code %d: %s".formatted(arguments, process.exitValue(), readOutput()));
        }
        return readOutput();
    }

    public String readOutput() throws IOException {
        return Files.readString(logFile).strip();
    }
}
