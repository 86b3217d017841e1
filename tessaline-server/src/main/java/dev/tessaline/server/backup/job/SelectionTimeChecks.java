package dev.tessaline.server.backup.job;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.repair.protocol.RestoreStart;
import dev.tessaline.server.backup.format.FileNames;
import dev.tessaline.server.backup.format.Manifest;
import dev.tessaline.server.backup.task.ReplicaSummary;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Refuses the times of {@code restore --match} that could miss keys which were written within them. */
record SelectionTimeChecks(KeyReplacer.Selection selection, List<ReplicaSummary> summaries) {
    private static final String REMEDY =
            "nothing was changed. Give later times or none, or add --accept-unknown-write-times and check the keys afterwards";

    /** Refuses times that are meant to undo a restore of the whole cluster, whose records have the earlier times of its backup. */
    void checkNoEnclosedRestore(Manifest backup, String clusterId) {
        RestoreStart restore = findLastRestore().orElse(null);
        if (selection.minTimestampMicros() == Long.MIN_VALUE
                || restore == null
                || !selection.isWithinBounds(restore.timeMicros())
                || restore.backupId().equals(backup.id())) {
            return;
        }
        Instant restoreTime = toInstant(restore.timeMicros());
        // A later backup of this cluster holds the restored records, so it cannot undo them.
        if (!backup.clusterId().equals(clusterId)
                || Instant.parse(backup.startTime()).isBefore(restoreTime.truncatedTo(ChronoUnit.SECONDS))) {
            throw new JobException(
                    ("the times enclose the restore of backup %s into the whole cluster at %s, whose keys keep the times of that backup and would not be selected; "
                                    + "nothing was changed. To undo that restore, omit --changed-after. To undo only later writes, give a later --changed-after")
                            .formatted(restore.backupId(), restoreTime));
        }
    }

    /** Refuses times at which a release before 0.7.0 may have written, since it kept no write time in the record. */
    void checkWriteTimesKnown() {
        boolean hasMinTime = selection.minTimestampMicros() != Long.MIN_VALUE;
        long firstMicros = hasMinTime ? selection.minTimestampMicros() : selection.maxTimestampMicros();
        if (firstMicros == Long.MAX_VALUE) {
            return;
        }
        String option = "%s %s".formatted(hasMinTime ? "--changed-after" : "--changed-before", toInstant(firstMicros));
        // The time of each node is a valid bound.
        long startMicros = summaries.stream()
                .flatMap(summary -> Stream.ofNullable(summary.writeTimesStartMicros()))
                .min(Comparator.naturalOrder())
                .orElseThrow(() -> new JobException(
                        "the upgrade to release 0.7.0 has not ended on every node, so the write times around %s may be unknown; %s"
                                .formatted(option, REMEDY)));
        if (startMicros != 0 && firstMicros < startMicros) {
            throw new JobException(
                    "%s is before %s, up to which a key that was written before the upgrade to release 0.7.0 may have a wrong write time; %s"
                            .formatted(option, toInstant(startMicros), REMEDY));
        }
        // No node knows which releases wrote the records of the backup that it has loaded.
        Optional<String> loadedId = findLastRestore().map(RestoreStart::backupId);
        if (hasMinTime
                && loadedId.flatMap(FileNames::findStartTime)
                        .filter(toInstant(firstMicros)::isBefore)
                        .isPresent()) {
            throw new JobException(
                    "%s is before backup %s, from which this cluster was restored, and a key that a release before 0.7.0 wrote may have a wrong write time; %s"
                            .formatted(option, loadedId.orElseThrow(), REMEDY));
        }
    }

    private Optional<RestoreStart> findLastRestore() {
        return summaries.stream()
                .flatMap(summary -> Stream.ofNullable(summary.lastRestoreStart()))
                .max(Comparator.comparingLong(RestoreStart::timeMicros));
    }

    private static Instant toInstant(long timeMicros) {
        return Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS);
    }
}
