package dev.tessaline.server.backup.task;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.server.backup.format.PartWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a {@link Task} has come. It is running while it has neither a result nor a failure.
 *
 * @param processedBytes rises while the task makes progress
 * @param permitChallenge if not 0, the task waits until a poll repeats this number
 */
public record TaskStatus(
        long processedBytes,
        long permitChallenge,
        @Nullable Result result,
        @Nullable Failure failure) {
    TaskStatus(long processedBytes, @Nullable Result result, @Nullable Failure failure) {
        this(processedBytes, PermitExchange.NO_CHALLENGE, result, failure);
    }

    /**
     * The outcome of a task.
     *
     * @param part of CREATE
     * @param damage of VERIFY: a sentence for each damaged file
     * @param replacements of REPLACE
     */
    public record Result(PartWriter.@Nullable Result part, List<String> damage, KeyReplacer.Result replacements) {
        static final Result EMPTY = new Result(null, List.of(), KeyReplacer.Result.EMPTY);
    }

    /** A failure is {@code permanent} if a repetition on this node would fail too. */
    public record Failure(String message, boolean permanent) {}
}
