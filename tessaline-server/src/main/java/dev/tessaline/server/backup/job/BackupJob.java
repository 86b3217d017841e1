package dev.tessaline.server.backup.job;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.server.backup.format.BackupFormat;
import dev.tessaline.server.backup.format.Manifest;
import dev.tessaline.server.backup.format.PartVerifier;
import dev.tessaline.server.backup.repository.MissingFilesException;
import dev.tessaline.server.backup.repository.Repository;
import dev.tessaline.server.backup.store.ConcurrentIo;
import dev.tessaline.server.backup.store.ObjectStore;
import dev.tessaline.server.backup.store.StoreLocation;
import dev.tessaline.server.backup.task.BackupRequest;
import dev.tessaline.server.backup.task.MemberList;
import dev.tessaline.server.backup.task.ReplicaSummary;
import dev.tessaline.server.backup.task.Task;
import dev.tessaline.server.backup.task.TaskStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The steps of each backup command. Every method blocks until its work is done. */
public record BackupJob(Supplier<StoreLocation> location, ObjectStore store, JobProgress progress) {
    /** Enough for the faster nodes to take over work from the slower ones. */
    private static final int MIN_TASKS_PER_NODE = 16;

    private static final int MAX_COMMIT_ATTEMPT_COUNT = 3;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** Creates a backup, which reuses the files of the latest one unless {@code full}. */
    public Manifest createBackup(BackupCluster cluster, Instant clusterTime, boolean full)
            throws IOException, InterruptedException {
        // A restore takes a value that expired within the second of the id for one that had expired before the backup.
        Instant startTime = clusterTime.truncatedTo(ChronoUnit.SECONDS);
        Thread.sleep(Duration.between(clusterTime, startTime.plusSeconds(1)));
        var repository = new Repository(store);
        var unfinishedBackups = new UnfinishedBackups(store, cluster, progress);
        List<String> interruptedIds = unfinishedBackups.discardInterruptedBackups();
        Optional<String> ageLimit = full ? Optional.empty() : store.findAgeLimit();
        ageLimit.ifPresent(rule -> progress.reportWarning(rule
                + " in this location, so this backup is a full one; replace the rule by `tessaline backup prune`"));
        Manifest started = repository.startBackup(cluster.getClusterId(), startTime, full || ageLimit.isPresent());
        // Tasks end at multiples of a power of two, so successive backups mostly have the same parts.
        int taskCount = MIN_TASKS_PER_NODE * cluster.refreshMembers().size();
        long tokenMask = -1L >>> (Integer.SIZE - Integer.numberOfLeadingZeros(taskCount));
        var phase = new SingleCopyPhase(
                cluster, new TaskTemplate(Task.Kind.CREATE, location, started), token -> token | tokenMask);
        try {
            Manifest backup = writeAndCommit(cluster, phase, started);
            interruptedIds.forEach(unfinishedBackups::discardOvertakenBackup);
            var _ = cluster.fetchAvailableSummaries(new BackupRequest(Instant.parse(backup.startTime())));
            return backup;
        } catch (JobException | IOException failure) {
            unfinishedBackups.discardBackup(started.id());
            throw failure;
        }
    }

    private Manifest writeAndCommit(BackupCluster cluster, SingleCopyPhase phase, Manifest started)
            throws IOException, InterruptedException {
        long endedRestoreNumber = getEndedRestoreNumber(awaitAnySummary(cluster));
        for (int attemptNumber = 1; ; attemptNumber++) {
            new PhaseRunner(cluster, phase, progress).runUntilDone("backing up");
            // Nodes refuse to read a range only while a restore has yet to load it. Every member begins a restore
            // before any loads.
            List<ReplicaSummary> summaries = awaitAnySummary(cluster);
            if (getEndedRestoreNumber(summaries) > endedRestoreNumber
                    || summaries.stream().anyMatch(ReplicaSummary::hasUnrestoredRanges)) {
                throw new JobException(
                        "a restore has run during this backup, which may lack the restored keys; repeat the command once that restore has ended");
            }
            try {
                return new Repository(store)
                        .commitBackup(
                                started,
                                phase.getResults().stream()
                                        .map(result -> Objects.requireNonNull(result.part()))
                                        .toList());
            } catch (MissingFilesException failure) {
                if (attemptNumber == MAX_COMMIT_ATTEMPT_COUNT) {
                    throw new JobException(String.valueOf(failure.getMessage()));
                }
                progress.reportWarning(failure.getMessage() + "; writing those ranges again");
                phase.repeatParts(failure.getParts());
            }
        }
    }

    /** Returns the summaries of the members that answer, once at least one does. */
    private static List<ReplicaSummary> awaitAnySummary(BackupCluster cluster) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            List<ReplicaSummary> summaries =
                    cluster.fetchAvailableSummaries(new BackupRequest(BackupRequest.Kind.INSPECT));
            if (!summaries.isEmpty()) {
                return summaries;
            }
            if (System.nanoTime() - startNanos > PhaseRunner.PROGRESS_TIMEOUT.toNanos()) {
                throw new JobException(
                        "no member has answered for %d s, so it is unknown whether a restore has run; repeat the command"
                                .formatted(PhaseRunner.PROGRESS_TIMEOUT.toSeconds()));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private static long getEndedRestoreNumber(Collection<ReplicaSummary> summaries) {
        return summaries.stream()
                .mapToLong(ReplicaSummary::endedRestoreNumber)
                .max()
                .orElse(0);
    }

    /** Reads every file of {@code backup} in this process, and throws if any is damaged. */
    public void verifyLocally(Manifest backup) throws IOException {
        var doneFraction = new DoubleAdder();
        Queue<String> damage = new ConcurrentLinkedQueue<>();
        progress.startActivity("verifying", doneFraction::sum);
        ConcurrentIo.forEach(backup.parts(), part -> {
            damage.addAll(
                    PartVerifier.findDamage(store, part, file -> progress.addBytes(file.readContents(store).length)));
            doneFraction.add(part.tokens().getRingFraction());
        });
        checkNoDamage(backup, damage.stream());
    }

    /** Like {@link #verifyLocally}, but the nodes share the reading. */
    public void verifyOnNodes(BackupCluster cluster, Manifest backup) throws InterruptedException {
        var phase =
                new SingleCopyPhase(cluster, new TaskTemplate(Task.Kind.VERIFY, location, backup), backup::getPartEnd);
        new PhaseRunner(cluster, phase, progress).runUntilDone("verifying");
        checkNoDamage(backup, phase.getResults().stream().flatMap(result -> result.damage().stream()));
    }

    /** Loads {@code backup} into a cluster that is empty, or whose unfinished restore is of it or has loaded nothing. {@code startMicros} is the cluster time. */
    public void restoreCluster(BackupCluster cluster, Manifest backup, long startMicros)
            throws IOException, InterruptedException {
        var control = new RestoreControl(cluster);
        Collection<ReplicaSummary> summaries = fetchAllSummaries(cluster, control::inspectMember);
        if (backup.getFormatVersion() >= BackupFormat.WITH_EXTENSIONS) {
            checkLevel5(summaries, "backup " + backup.id());
        }
        long initialPurgedRound = checkRestorable(summaries, backup);
        control.selectRestoreRun(findRestoringIds(summaries).stream().allMatch(backup.id()::equals));
        long endedNumber = getEndedRestoreNumber(summaries);
        var beginRequest = new BackupRequest(
                BackupRequest.Kind.BEGIN_RESTORE, backup.id(), initialPurgedRound, endedNumber + 1, startMicros);
        // Reports may arrive from here on. Until the backup is verified, the members allow no load, so another can
        // replace it.
        var prepareRequest = new BackupRequest(
                BackupRequest.Kind.PREPARE_RESTORE, backup.id(), initialPurgedRound, endedNumber + 1, startMicros);
        sendToAllMembers(cluster, control, prepareRequest);
        try {
            verifyOnNodes(cluster, backup);
        } catch (JobException failure) {
            // Without the marker, a report would make the cluster refuse another backup as not empty.
            throw new JobException(
                    "%s%nA cluster with an unfinished restore refuses reads, SET and DEL until a restore completes, or until `tessaline backup abandon-restore`."
                            .formatted(failure.getMessage()));
        }
        beginOnAllMembers(cluster, control, beginRequest);
        var phase = new LoadPhase(control, new TaskTemplate(Task.Kind.LOAD, location, backup), beginRequest);
        new PhaseRunner(cluster, phase, progress).runUntilDone("restoring");
        finishRestore(cluster, control, backup.id());
    }

    /** Repair spreads the records that one member loads, so every member must refuse other backups first. A member may be restarting. */
    private void beginOnAllMembers(BackupCluster cluster, RestoreControl control, BackupRequest beginRequest)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        for (boolean firstAttempt = true; !control.isFinished(); firstAttempt = false) {
            try {
                fetchAllSummaries(cluster, member -> control.resumeRestore(member, beginRequest));
                return;
            } catch (IOException failure) {
                if (System.nanoTime() - startNanos > PhaseRunner.PROGRESS_TIMEOUT.toNanos()) {
                    throw failure;
                }
                if (firstAttempt) {
                    progress.reportWarning("%s; waiting up to %d s for every node"
                            .formatted(
                                    Objects.requireNonNullElse(failure.getCause(), failure)
                                            .getMessage(),
                                    PhaseRunner.PROGRESS_TIMEOUT.toSeconds()));
                }
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Ends every unfinished restore, so that the keys that it has not loaded read as absent. Returns the backup ids. {@code waitListener} gets a description of each new reason for waiting. */
    public static List<String> abandonRestores(BackupCluster cluster, Consumer<String> waitListener)
            throws IOException, InterruptedException {
        var control = new RestoreControl(cluster);
        fetchAllSummaries(cluster, control::inspectMember);
        // This also ends a restore that has inspected the members, and has yet to begin.
        List<String> backupIds =
                findRestoringIds(sendToAllMembers(cluster, control, new BackupRequest(BackupRequest.Kind.STOP_LOADS)));
        if (!backupIds.isEmpty()) {
            awaitMerges(cluster, control, waitListener);
            // A member finishes once per run, and two restores that began together may have left different backups.
            fetchAllSummaries(cluster, member -> {
                String backupId = cluster.fetchSummary(member, new BackupRequest(BackupRequest.Kind.INSPECT))
                        .restoringId();
                return control.sendRequest(
                        member, createFinishRequest(Objects.requireNonNullElse(backupId, backupIds.getFirst())));
            });
        }
        return backupIds;
    }

    /**
     * Gives the keys of {@code backup} that match {@code pattern} the state that they have there.
     *
     * @param acceptsUnknownWriteTimes whether the times of {@code selection} may precede those that the records are sure to hold
     */
    public KeyReplacer.Result restoreKeys(
            BackupCluster cluster,
            Manifest backup,
            String pattern,
            KeyReplacer.Selection selection,
            boolean acceptsUnknownWriteTimes)
            throws InterruptedException {
        List<ReplicaSummary> summaries = awaitAnySummary(cluster);
        checkLevel5(summaries, "--match");
        var timeChecks = new SelectionTimeChecks(selection, summaries);
        timeChecks.checkNoEnclosedRestore(backup, cluster.getClusterId());
        if (!acceptsUnknownWriteTimes) {
            timeChecks.checkWriteTimesKnown();
        }
        if (selection.dryRun()) {
            return replaceKeys(cluster, backup, pattern, selection);
        }
        // A purge would erase the time of a DEL, and the write that a repeated task looks for.
        try (var _ = new PurgeSuspension(cluster)) {
            return replaceKeys(cluster, backup, pattern, selection);
        }
    }

    private static void checkLevel5(Collection<ReplicaSummary> summaries, String subject) {
        if (summaries.stream().noneMatch(ReplicaSummary::level5Active)) {
            throw new JobException(subject + " needs release 0.7.0 or later on every node; finish the upgrade first");
        }
    }

    private KeyReplacer.Result replaceKeys(
            BackupCluster cluster, Manifest backup, String pattern, KeyReplacer.Selection selection)
            throws InterruptedException {
        verifyOnNodes(cluster, backup);
        var phase = new SingleCopyPhase(
                cluster, new TaskTemplate(Task.Kind.REPLACE, location, backup, pattern, selection), backup::getPartEnd);
        new PhaseRunner(cluster, phase, progress).runUntilDone(selection.dryRun() ? "comparing" : "restoring");
        KeyReplacer.Result result = phase.getResults().stream()
                .map(TaskStatus.Result::replacements)
                .reduce(KeyReplacer.Result.EMPTY, KeyReplacer.Result::add);
        if (result.undecidedCount() > 0) {
            throw new JobException(
                    ("a task was repeated, and %d keys may or may not have been restored before clients changed them, so they were left; all others are restored. "
                                    + "Check them, since a repeated command replaces those changes. The first %d:%n  %s")
                            .formatted(
                                    result.undecidedCount(),
                                    result.undecidedKeys().size(),
                                    String.join("\n  ", result.undecidedKeys())));
        }
        return result;
    }

    private static void awaitMerges(BackupCluster cluster, RestoreControl control, Consumer<String> waitListener)
            throws IOException, InterruptedException {
        String lastDescription = "";
        // The first round only starts the merges.
        for (boolean firstRound = true; ; firstRound = false) {
            Set<String> mergingNames = new ConcurrentSkipListSet<>();
            if (mergeLoads(cluster, control, mergingNames)) {
                return;
            }
            String description =
                    "waiting until %s equal to the other replicas; that needs free disk space and the end of moves, see `tessaline status`"
                            .formatted(
                                    mergingNames.isEmpty()
                                            ? "every range is"
                                            : "the ranges of %s are".formatted(String.join(", ", mergingNames)));
            if (!firstRound && !description.equals(lastDescription)) {
                waitListener.accept(description);
                lastDescription = description;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Continues the merges of an abandonment, and returns whether they cover the ring in each rack. Adds the unfinished members to {@code mergingNames}. */
    private static boolean mergeLoads(BackupCluster cluster, RestoreControl control, Set<String> mergingNames)
            throws IOException {
        Map<Integer, RangeSet> mergedByRack = new ConcurrentHashMap<>();
        fetchAllSummaries(cluster, member -> {
            ReplicaSummary summary = control.sendRequest(member, new BackupRequest(BackupRequest.Kind.MERGE_LOADS));
            RangeSet mergedRanges = RangeSet.of(summary.mergedRanges());
            mergedByRack.merge(member.rack(), mergedRanges, RangeSet::union);
            if (!mergedRanges.containsAll(RangeSet.of(summary.votingRanges()))) {
                mergingNames.add(member.name());
            }
            return summary;
        });
        return Collections.frequency(mergedByRack.values(), RangeSet.ALL) == Member.RACK_COUNT;
    }

    private static void checkNoDamage(Manifest backup, Stream<String> damage) {
        List<String> problems = damage.distinct().sorted().toList();
        if (!problems.isEmpty()) {
            throw new JobException(
                    "backup %s is damaged:%n  %s%nSelect another backup with --id. It may share these files; one from `tessaline backup create --full` shares none."
                            .formatted(backup.id(), String.join("\n  ", problems)));
        }
    }

    private static void finishRestore(BackupCluster cluster, RestoreControl control, String backupId)
            throws IOException {
        sendToAllMembers(cluster, control, createFinishRequest(backupId));
    }

    private static BackupRequest createFinishRequest(String backupId) {
        return new BackupRequest(BackupRequest.Kind.FINISH_RESTORE, backupId, 0, 0, 0);
    }

    private static List<String> findRestoringIds(Collection<ReplicaSummary> summaries) {
        return summaries.stream()
                .flatMap(summary -> Stream.ofNullable(summary.restoringId()))
                .distinct()
                .toList();
    }

    /** Returns the highest purged round of the cluster while it was empty. */
    private static long checkRestorable(Collection<ReplicaSummary> summaries, Manifest backup) {
        List<String> restoringIds = findRestoringIds(summaries);
        for (String id : findRestoringIds(summaries.stream()
                .filter(summary -> !summary.restoreOnlyPrepared())
                .toList())) {
            if (!id.equals(backup.id())) {
                throw new JobException(
                        ("the cluster may have loaded a part of another backup; finish that restore with --id %s, or start from empty data directories. "
                                        + "Or run `tessaline backup abandon-restore`, and then restore with --match '*' and the start time of the backup as "
                                        + "--changed-before; that replaces the reports with an earlier event time, so replay those with RESTOREREPORT")
                                .formatted(id));
            }
        }
        long purgedRound =
                summaries.stream().mapToLong(ReplicaSummary::purgedRound).max().orElse(0);
        if (summaries.stream().allMatch(ReplicaSummary::empty)) {
            return purgedRound;
        }
        if (restoringIds.isEmpty()) {
            throw new JobException(
                    "the cluster is not empty, so nothing was restored (deleted keys count until they are purged); "
                            + "restore into a new cluster, or replace current values with --match PATTERN");
        }
        long initialPurgedRound = summaries.stream()
                .mapToLong(ReplicaSummary::initialPurgedRound)
                .max()
                .orElse(0);
        if (purgedRound > initialPurgedRound) {
            throw new JobException(
                    "nodes that joined since this restore began, or that have finished or abandoned it, have purged tombstones, "
                            + "so repeating it could restore keys that clients have deleted; nothing was loaded. If keys are missing, "
                            + "restore into a new cluster, or run `tessaline backup abandon-restore` and replace current values with --match PATTERN");
        }
        return initialPurgedRound;
    }

    private static Collection<ReplicaSummary> sendToAllMembers(
            BackupCluster cluster, RestoreControl control, BackupRequest request) throws IOException {
        return fetchAllSummaries(cluster, member -> control.sendRequest(member, request));
    }

    /** A request to one member. */
    @FunctionalInterface
    private interface SummaryFetcher {
        ReplicaSummary fetchSummary(MemberList.Row member) throws IOException;
    }

    private static Collection<ReplicaSummary> fetchAllSummaries(BackupCluster cluster, SummaryFetcher fetcher)
            throws IOException {
        Queue<ReplicaSummary> summaries = new ConcurrentLinkedQueue<>();
        try {
            ConcurrentIo.forEach(cluster.refreshMembers(), member -> summaries.add(fetcher.fetchSummary(member)));
            return summaries;
        } catch (IOException failure) {
            throw new IOException(
                    "%s%nRunning or abandoning a restore without --match needs every node; repeat the command when all are up."
                            .formatted(failure.getMessage()),
                    failure);
        }
    }
}
