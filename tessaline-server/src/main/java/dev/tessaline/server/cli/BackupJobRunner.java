package dev.tessaline.server.cli;

import dev.tessaline.core.health.OperatorText;
import dev.tessaline.server.backup.format.Manifest;
import dev.tessaline.server.backup.job.BackupJob;
import dev.tessaline.server.backup.job.JobException;
import dev.tessaline.server.backup.job.JobProgress;
import dev.tessaline.server.backup.store.ObjectStore;
import dev.tessaline.server.backup.store.StoreLocation;
import java.io.IOException;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;

/** Runs a backup job on another thread while it prints the progress. */
final class BackupJobRunner {
    /** The steps of one command. They return its last line of output. */
    @FunctionalInterface
    interface Steps {
        String run(BackupJob job) throws IOException, InterruptedException;
    }

    private BackupJobRunner() {}

    static void runJob(Supplier<StoreLocation> location, ProgressWaiter waiter, Steps steps)
            throws IOException, InterruptedException {
        var progress = new JobProgress(problem -> System.err.println("warning: " + problem));
        try (ObjectStore store = StoreLocation.openStore(location)) {
            var outcome = new FutureTask<>(() -> steps.run(new BackupJob(location, store, progress)));
            Thread.ofPlatform().daemon().start(outcome);
            waiter.waitUntilDone(() -> outcome.isDone() ? Optional.empty() : Optional.of(progress.describeProgress()));
            System.out.println(outcome.get());
        } catch (ExecutionException failure) {
            switch (failure.getCause()) {
                case JobException cause -> throw new CliException(String.valueOf(cause.getMessage()));
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case null, default -> throw new IllegalStateException(failure);
            }
        }
    }

    static String describeContents(Manifest backup) {
        return String.format(
                Locale.ROOT, "%,d keys, %s", backup.getKeyCount(), OperatorText.formatBytes(backup.getRecordBytes()));
    }
}
