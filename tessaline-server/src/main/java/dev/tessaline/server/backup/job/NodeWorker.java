package dev.tessaline.server.backup.job;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.backup.task.BackupRequest;
import dev.tessaline.server.backup.task.MemberList;
import dev.tessaline.server.backup.task.Task;
import dev.tessaline.server.backup.task.TaskStatus;
import dev.tessaline.server.client.ClientException;
import dev.tessaline.server.client.NodeClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Keeps the task slots of one node busy for one round, with a thread and a connection for each. */
final class NodeWorker {
    private static final int MAX_CONSECUTIVE_FAILURE_COUNT = 3;
    private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(100);

    /** A failure after this time ends the slot's round if no task has finished in it either, as with a frozen store. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(20);

    private final BackupCluster cluster;
    private final MemberList.Row member;
    private final Phase phase;
    private final JobProgress progress;
    private volatile TaskStatus.@Nullable Failure lastFailure;

    /** Left to the other replicas, or to the next round. */
    private RangeSet failedRanges = RangeSet.EMPTY;

    NodeWorker(BackupCluster cluster, MemberList.Row member, Phase phase, JobProgress progress) {
        this.cluster = cluster;
        this.member = member;
        this.phase = phase;
        this.progress = progress;
    }

    Optional<TaskStatus.Failure> getLastFailure() {
        return Optional.ofNullable(lastFailure);
    }

    void runAssignment() throws InterruptedException {
        if (!member.up()) {
            recordFailure(member.name() + " is DOWN", false);
            return;
        }
        try {
            Phase.Assignment assignment = phase.assignWork(member);
            WorkerThreads.runAll(
                    Collections.nCopies(assignment.taskSlotCount(), () -> runTasks(assignment)), () -> false);
        } catch (IOException failure) {
            recordFailure(String.valueOf(failure.getMessage()), false);
        }
    }

    private void runTasks(Phase.Assignment assignment) throws InterruptedException {
        try (NodeClient client = cluster.connect(member)) {
            for (int failureCount = 0; failureCount < MAX_CONSECUTIVE_FAILURE_COUNT; ) {
                TokenRange range = takeRange(assignment);
                if (range == null) {
                    if (!hasUnfinishedRange(assignment)) {
                        return;
                    }
                    // The node that has taken the range may fail, and could take it first in every later round too.
                    Thread.sleep(IDLE_POLL_INTERVAL);
                    continue;
                }
                TokenRange doneRange = null;
                long startNanos = System.nanoTime();
                try {
                    doneRange = runTask(client, range);
                } finally {
                    finishRange(assignment, range, doneRange);
                }
                if (doneRange == null
                        && System.nanoTime() - startNanos > STALL_TIMEOUT.toNanos()
                        && progress.getIdleDuration().compareTo(STALL_TIMEOUT) > 0) {
                    return;
                }
                failureCount = doneRange == null ? failureCount + 1 : 0;
            }
        } catch (ClientException | IOException failure) {
            recordFailure("%s: %s".formatted(member.name(), failure.getMessage()), false);
        }
    }

    /** Returns the prefix of {@code range} that is done, or null if the task failed. It throws if the node is unresponsive. */
    private @Nullable TokenRange runTask(NodeClient client, TokenRange range) throws IOException {
        Task task = phase.createTask(range);
        long permitChallenge = 0;
        long processedBytes = 0;
        long lastProgressNanos = System.nanoTime();
        while (System.nanoTime() - lastProgressNanos < PhaseRunner.PROGRESS_TIMEOUT.toNanos()) {
            TaskStatus status =
                    BackupCluster.sendRequest(client, new BackupRequest(task, permitChallenge), TaskStatus.class);
            // After a pause the node has forgotten the task, and the next poll starts it again.
            task = task.asRepeated();
            permitChallenge = status.permitChallenge();
            if (status.processedBytes() > processedBytes) {
                progress.addBytes(status.processedBytes() - processedBytes);
                processedBytes = status.processedBytes();
                lastProgressNanos = System.nanoTime();
            }
            if (status.failure() != null) {
                recordFailure(
                        "%s: %s".formatted(member.name(), status.failure().message()),
                        status.failure().permanent());
                return null;
            }
            if (status.result() != null) {
                progress.recordFinishedTask();
                return phase.handleResult(range, status.result());
            }
        }
        throw new IOException(
                "no progress in range %s for %d s".formatted(range, PhaseRunner.PROGRESS_TIMEOUT.toSeconds()));
    }

    private synchronized @Nullable TokenRange takeRange(Phase.Assignment assignment) {
        return assignment.queue().takeRange(assignment.ranges().subtract(failedRanges));
    }

    private synchronized boolean hasUnfinishedRange(Phase.Assignment assignment) {
        return assignment.queue().hasUnfinishedRange(assignment.ranges().subtract(failedRanges));
    }

    private synchronized void finishRange(
            Phase.Assignment assignment, TokenRange range, @Nullable TokenRange doneRange) {
        if (doneRange == null) {
            failedRanges = failedRanges.union(RangeSet.of(range));
        }
        assignment.queue().finishRange(range, doneRange);
    }

    private void recordFailure(String message, boolean permanent) {
        if (!Thread.currentThread().isInterrupted()) {
            lastFailure = new TaskStatus.Failure(message, permanent);
            progress.warnAboutNode(member.name(), message);
        }
    }
}
