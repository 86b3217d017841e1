package dev.tessaline.server.backup.task;

import dev.tessaline.core.backup.BackupService;
import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.repair.pacing.Direction;
import dev.tessaline.server.backup.format.DamagedFileException;
import dev.tessaline.server.backup.format.FileNames.Stage;
import dev.tessaline.server.backup.format.PartSummary;
import dev.tessaline.server.backup.format.PartVerifier;
import dev.tessaline.server.backup.store.ObjectStore;
import dev.tessaline.server.backup.store.StoreLocation;
import dev.tessaline.server.system.DaemonPools;
import dev.tessaline.server.system.SpareCpuExecutor;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node's tasks, and answers the polls for them. It has no thread until the first task. Thread-safe. */
final class TaskRunner implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(TaskRunner.class);
    private static final int MAX_TASK_COUNT = 64;
    private static final Duration POLL_DURATION = Duration.ofSeconds(1);

    private final TaskSettings settings;
    private final BackupService service;
    private final IntSupplier formatVersion;
    private final Executor controlLoop;
    private final ThreadPoolExecutor threads;
    private final SpareCpuExecutor spareCpuThreads;
    private final Map<Long, Run> runs = new HashMap<>();

    private record Run(String backupId, TaskControl control, CompletableFuture<TaskStatus> outcome) {
        TaskStatus getStatus() {
            return outcome.getNow(new TaskStatus(
                    control.getProcessedBytes(), control.getPermits().getChallenge(), null, null));
        }
    }

    TaskRunner(TaskSettings settings, BackupService service, IntSupplier formatVersion, Executor controlLoop) {
        this.formatVersion = formatVersion;
        this.settings = settings;
        this.service = service;
        this.controlLoop = controlLoop;
        threads = DaemonPools.createPool("backup", settings.slotCount());
        spareCpuThreads = new SpareCpuExecutor("backup-spare", settings.slotCount());
    }

    /** See {@link BackupRequest.Kind#RUN_TASK}. */
    synchronized CompletableFuture<TaskStatus> pollTask(Task task, long answeredChallenge) {
        runs.values().removeIf(run -> run.outcome.isDone() && run.control.isAbandoned());
        if (!runs.containsKey(task.id()) && threads.getQueue().size() >= MAX_TASK_COUNT) {
            return CompletableFuture.completedFuture(
                    createFailure("%d tasks are waiting already".formatted(MAX_TASK_COUNT), false));
        }
        Run run = runs.computeIfAbsent(task.id(), _ -> {
            var control = new TaskControl(
                    service,
                    controlLoop,
                    spareCpuThreads,
                    task.kind() == Task.Kind.LOAD ? Direction.RECEIVE : Direction.SEND);

            return new Run(
                    task.backupId(), control, CompletableFuture.supplyAsync(() -> runTask(task, control), threads));
        });
        run.control.recordPoll();
        return CompletableFuture.anyOf(run.outcome, run.control.getPermits().grantPermit(answeredChallenge))
                .completeOnTimeout(run.getStatus(), POLL_DURATION.toMillis(), TimeUnit.MILLISECONDS)
                .thenApply(_ -> run.getStatus());
    }

    synchronized Set<String> findRunningBackupIds() {
        return runs.values().stream()
                .filter(run -> !run.control.isAbandoned())
                .map(Run::backupId)
                .collect(Collectors.toSet());
    }

    @Override
    public void close() {
        threads.shutdownNow();
        spareCpuThreads.shutdownNow();
    }

    private TaskStatus runTask(Task task, TaskControl control) {
        try (ObjectStore store = StoreLocation.openStore(task::location)) {
            String stageFile =
                    (task.kind() == Task.Kind.CREATE ? Stage.STARTED : Stage.MANIFEST).getFileName(task.backupId());
            if (!store.hasFile(stageFile)) {
                return createFailure(
                        "%s/%s does not exist on this node: the location is not shared with it, or the backup was pruned"
                                .formatted(task.location().url(), stageFile),
                        true);
            }
            TaskStatus.Result result = computeResult(task, control, store);
            return new TaskStatus(control.getProcessedBytes(), result, null);
        } catch (IOException failure) {
            return createFailure(
                    String.valueOf(failure.getMessage()),
                    failure instanceof DamagedFileException
                            || failure.getCause() instanceof FileSystemException
                            || (failure.getCause() instanceof ExecutionException cause
                                    && KeyReplacer.isPermanent(cause.getCause())));
        } catch (RejectedExecutionException _) {
            return createFailure("the node is stopping", false);
        } catch (RuntimeException failure) {
            LOGGER.warn("A task of backup {} failed", task.backupId(), failure);
            return createFailure(failure.toString(), true);
        }
    }

    private TaskStatus.Result computeResult(Task task, TaskControl control, ObjectStore store) throws IOException {
        return switch (task.kind()) {
            case CREATE ->
                new TaskStatus.Result(
                        CreateTask.writePart(task, control, store, settings, formatVersion),
                        List.of(),
                        KeyReplacer.Result.EMPTY);
            case VERIFY -> {
                List<String> damage = new ArrayList<>();
                for (PartSummary part : task.parts()) {
                    damage.addAll(PartVerifier.findDamage(store, part, file -> {
                        control.runOnControlLoop(() -> service.getRestore().recordVerification(task.backupId()));
                        control.pace(file.sizeBytes());
                        control.runInBackground(() -> file.readContents(store));
                    }));
                }
                yield new TaskStatus.Result(null, damage, KeyReplacer.Result.EMPTY);
            }
            case LOAD -> {
                new RestoreTask(task, control, store).loadRecords();
                yield TaskStatus.Result.EMPTY;
            }
            case REPLACE -> new TaskStatus.Result(null, List.of(), new RestoreTask(task, control, store).replaceKeys());
        };
    }

    static TaskStatus createFailure(String message, boolean permanent) {
        return new TaskStatus(0, null, new TaskStatus.Failure(message, permanent));
    }
}
