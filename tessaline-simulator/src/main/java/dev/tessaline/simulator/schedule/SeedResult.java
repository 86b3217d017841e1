package dev.tessaline.simulator.schedule;

import dev.tessaline.simulator.check.CheckFailure;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param kind that of the last run
 * @param traceHash a hash of every message and its send time; equal seeds give equal hashes
 * @param counts what the run exercised, by name
 * @param failure null if every check passed
 */
public record SeedResult(
        long seed,
        RunKind kind,
        long traceHash,
        Map<String, Long> counts,
        @Nullable CheckFailure failure) {

    /** Returns the seed, the failure and the command that replays it. */
    public String describeFailure() {
        return "seed %d failed %s%n  replay: bin/tessaline simulate --seed %d --kind %s --trace"
                .formatted(seed, Objects.requireNonNull(failure).getMessage(), seed, kind);
    }
}
