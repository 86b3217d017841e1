package dev.tessaline.server.backup.job;

import dev.tessaline.server.backup.task.TaskStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Runs a {@link Phase} in rounds. A round learns the members, and keeps each one busy until it has no more work or keeps
 * failing. What remains, because nodes died or ranges moved, goes to the next round.
 */
final class PhaseRunner {
    static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration ROUND_DELAY = Duration.ofMillis(200);
    private static final int MAX_LISTED_PROBLEM_COUNT = 10;

    private final BackupCluster cluster;
    private final Phase phase;
    private final JobProgress progress;

    PhaseRunner(BackupCluster cluster, Phase phase, JobProgress progress) {
        this.cluster = cluster;
        this.phase = phase;
        this.progress = progress;
    }

    void runUntilDone(String activityName) throws InterruptedException {
        progress.startActivity(activityName, phase::getDoneFraction);
        while (true) {
            long startNanos = System.nanoTime();
            List<NodeWorker> workers = runRound();
            if (phase.isDone()) {
                return;
            }
            Duration roundDuration = Duration.ofNanos(System.nanoTime() - startNanos);
            List<TaskStatus.Failure> failures = workers.stream()
                    .flatMap(worker -> worker.getLastFailure().stream())
                    .toList();
            boolean permanent = !failures.isEmpty() && failures.stream().allMatch(TaskStatus.Failure::permanent);
            Duration idleDuration = progress.getIdleDuration();
            if (idleDuration.compareTo(roundDuration) >= 0
                    && (permanent || idleDuration.compareTo(PROGRESS_TIMEOUT) > 0)) {
                throw new JobException("%s stopped at %.0f%%:%n  %s"
                        .formatted(
                                activityName, Math.floor(100 * phase.getDoneFraction()), describeFailures(failures)));
            }
            Thread.sleep(ROUND_DELAY);
        }
    }

    private List<NodeWorker> runRound() throws InterruptedException {
        phase.startRound();
        List<NodeWorker> workers = cluster.refreshMembers().stream()
                .map(member -> new NodeWorker(cluster, member, phase, progress))
                .toList();
        // A node that does not answer must not delay a phase that the others have finished.
        WorkerThreads.runAll(
                workers.stream()
                        .<WorkerThreads.Step>map(worker -> worker::runAssignment)
                        .toList(),
                phase::isDone);
        return workers;
    }

    private static String describeFailures(List<TaskStatus.Failure> failures) {
        return failures.isEmpty()
                ? "some ranges are moving or lack a replica; see `tessaline status`"
                : failures.stream()
                        .limit(MAX_LISTED_PROBLEM_COUNT)
                        .map(TaskStatus.Failure::message)
                        .collect(Collectors.joining("\n  "));
    }
}
