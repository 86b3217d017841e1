package dev.tessaline.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the start after repeated exits for a failed disk. A disk that lets a node start, but not write, would otherwise keep it UP under
 * a supervisor, and so from being healed. The first exit delays nothing, because no start succeeds during an outage of the whole disk.
 *
 * @param file on a memory file system; it has one line with the time of each consecutive exit
 * @param failureTimeout how long a disk fails before the node exits, which is at least the healing delay
 */
record DiskFailureBackoff(Path file, Duration failureTimeout) {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskFailureBackoff.class);

    /** The longest delay exceeds the twelve healing delays after which a rack without a spare absorbs a node. */
    private static final int MAX_DOUBLING_COUNT = 4;

    /** An exit is consecutive if the process has run for less than this many failure timeouts. */
    private static final int MAX_CONSECUTIVE_TIMEOUT_COUNT = 3;

    Duration computeRemainingDelay(Instant now) {
        List<Instant> exitTimes = readExitTimes();
        if (exitTimes.isEmpty() || now.isBefore(exitTimes.getLast())) {
            return Duration.ZERO;
        }
        Duration remaining = Duration.between(now, exitTimes.getLast().plus(computeDelay(exitTimes.size())));
        return remaining.isPositive() ? remaining : Duration.ZERO;
    }

    void recordExit(Instant now) {
        List<Instant> exitTimes = readExitTimes();
        boolean consecutive = !exitTimes.isEmpty()
                && now.isBefore(exitTimes
                        .getLast()
                        .plus(computeDelay(exitTimes.size()))
                        .plus(failureTimeout.multipliedBy(MAX_CONSECUTIVE_TIMEOUT_COUNT)));
        try {
            Files.write(
                    file,
                    Stream.concat(exitTimes.stream().limit(consecutive ? MAX_DOUBLING_COUNT : 0), Stream.of(now))
                            .map(Instant::toString)
                            .toList());
        } catch (IOException e) {
            LOGGER.warn("Cannot write {}, so the next start will not wait: {}", file, e.toString());
        }
    }

    private Duration computeDelay(int exitCount) {
        return exitCount < 2
                ? Duration.ZERO
                : failureTimeout.multipliedBy(1L << Math.min(exitCount - 1, MAX_DOUBLING_COUNT));
    }

    private List<Instant> readExitTimes() {
        try {
            return Files.readAllLines(file).stream().map(Instant::parse).toList();
        } catch (IOException | DateTimeParseException e) {
            return List.of();
        }
    }
}
