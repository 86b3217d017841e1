package dev.tessaline.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.server.backup.format.Manifest;
import dev.tessaline.server.backup.job.BackupCluster;
import dev.tessaline.server.backup.repository.Repository;
import dev.tessaline.server.client.ClientException;
import dev.tessaline.server.client.NodeClient;
import dev.tessaline.server.config.ConfigurationException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        description = "Load a backup into an empty cluster, or with --match replace keys of a live one.")
final class BackupRestoreCommand extends ClientCommand {
    @Mixin
    private final BackupSourceOptions source = new BackupSourceOptions();

    @Option(
            names = "--id",
            paramLabel = "ID",
            description = "The backup. Default: the latest one, if all are of one cluster.")
    private @Nullable String id;

    @Option(
            names = "--match",
            paramLabel = "PATTERN",
            description = "Replace the current values of the backup's keys that match this pattern of SCAN MATCH.")
    private @Nullable String pattern;

    @Option(
            names = "--changed-after",
            paramLabel = "TIME",
            description =
                    "With --match: leave keys whose event time, or else last write, is before this time, such as 2027-01-07T09:00:00Z.")
    private @Nullable Instant changedAfter;

    @Option(
            names = "--changed-before",
            paramLabel = "TIME",
            description = "With --match: leave keys whose event time, or else last write, is after this time.")
    private @Nullable Instant changedBefore;

    @Option(
            names = "--dry-run",
            description = "With --match: count the keys that would be replaced, and change nothing.")
    private boolean dryRun;

    @Option(
            names = "--accept-unknown-write-times",
            description =
                    "With --match: accept times at which a release before 0.7.0 may have written. They can miss or misplace the keys of its imports and restores, and those with a timestamp in the future.")
    private boolean acceptsUnknownWriteTimes;

    @Mixin
    private final ProgressWaiter waiter = new ProgressWaiter();

    @Override
    void runCommand(NodeClient client) throws IOException, InterruptedException {
        KeyReplacer.Selection selection = parseSelection();
        BackupJobRunner.runJob(source.parseLocation(), waiter, job -> {
            Manifest backup = new Repository(job.store()).findManifest(id);
            var cluster = new BackupCluster(client, this::createClient);
            if (pattern == null) {
                job.restoreCluster(cluster, backup, fetchTimeMicros(client));
                return "Restored backup %s: %s.".formatted(backup.id(), BackupJobRunner.describeContents(backup));
            }
            KeyReplacer.Result result = job.restoreKeys(
                    cluster,
                    backup,
                    pattern,
                    selection.withStartTime(fetchTimeMicros(client)),
                    acceptsUnknownWriteTimes);
            if ((changedAfter != null || changedBefore != null) && result.undatedCount() > 0) {
                System.err.printf(
                        Locale.ROOT,
                        "warning: %,d of the keys are deleted or expired and have held no report; such keys are restored whatever the times%n",
                        result.undatedCount());
            }
            return summarizeReplacements(backup, result);
        });
    }

    private String summarizeReplacements(Manifest backup, KeyReplacer.Result result) {
        if (dryRun) {
            return String.format(
                    Locale.ROOT,
                    "Dry run with backup %s: %,d keys match, and %,d of them would be replaced. Nothing was changed.",
                    backup.id(),
                    result.matchedCount(),
                    result.replacedCount());
        }
        Instant latestTime = Instant.ofEpochMilli(result.latestReplacedMicros() / 1000);
        if (latestTime.isAfter(Instant.now())) {
            System.err.printf(
                    "warning: some replaced values had event times in the future, up to %s; each of those keys ignores reports up to its time%n",
                    latestTime);
        }
        return String.format(
                Locale.ROOT,
                "Restored from backup %s: %,d keys match, and %,d of them had changed.%s",
                backup.id(),
                result.matchedCount(),
                result.replacedCount(),
                result.replacedCount() == 0
                        ? ""
                        : "\nThose keys ignore a SETNEWER up to the time of the replaced value, or until --changed-before or now if the backup has no event time for them; replay earlier reports with RESTOREREPORT, or those of a hash with `tessaline import`.");
    }

    private KeyReplacer.Selection parseSelection() {
        var selection = new KeyReplacer.Selection(
                convertToMicros(changedAfter, Long.MIN_VALUE),
                convertToMicros(changedBefore, Long.MAX_VALUE),
                dryRun,
                0);
        if (pattern == null && (acceptsUnknownWriteTimes || !selection.equals(KeyReplacer.Selection.ALL))) {
            throw new ConfigurationException(
                    "--dry-run, --changed-after, --changed-before and --accept-unknown-write-times need --match");
        }
        if (selection.minTimestampMicros() > selection.maxTimestampMicros()) {
            throw new ConfigurationException("--changed-after must not be later than --changed-before, got %s and %s"
                    .formatted(changedAfter, changedBefore));
        }
        return selection;
    }

    /** Returns the cluster time, or this machine's while that is only bounded. */
    static long fetchTimeMicros(NodeClient client) {
        try {
            List<?> time = (List<?>) Objects.requireNonNull(client.executeCommand("TIME"));
            return Long.parseLong(new String((byte[]) time.get(0), UTF_8)) * 1_000_000
                    + Long.parseLong(new String((byte[]) time.get(1), UTF_8));
        } catch (ClientException _) {
            return convertToMicros(Instant.now(), 0);
        }
    }

    private static long convertToMicros(@Nullable Instant time, long defaultMicros) {
        return time == null ? defaultMicros : TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, time));
    }
}
