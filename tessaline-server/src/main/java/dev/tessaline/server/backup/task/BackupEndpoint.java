package dev.tessaline.server.backup.task;

import dev.tessaline.core.backup.LocalRestore;
import dev.tessaline.core.backup.RestoreAbandonment;
import dev.tessaline.core.backup.RestoreRun;
import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.node.Node;
import dev.tessaline.core.repair.protocol.RestoreStart;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.server.admin.Json;
import dev.tessaline.server.backup.format.BackupFormat;
import dev.tessaline.server.backup.format.FileNames;
import java.io.Closeable;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves {@link BackupRequest}s. Thread-safe. */
public final class BackupEndpoint implements Closeable {
    private final TaskSettings settings;
    private final Node node;
    private final LocalProcess localProcess;
    private final Executor controlLoop;
    private final LocalRestore restore;
    private final RestoreAbandonment abandonment;
    private final RestoreRun restoreRun;
    private final TaskRunner tasks;

    public BackupEndpoint(TaskSettings settings, Node node, LocalProcess localProcess, Executor controlLoop) {
        this.settings = settings;
        this.node = node;
        this.localProcess = localProcess;
        this.controlLoop = controlLoop;
        this.restore = node.getBackupService().getRestore();
        this.abandonment = node.getBackupService().getAbandonment();
        this.restoreRun = node.getBackupService().getRestoreRun();
        this.tasks = new TaskRunner(
                settings, node.getBackupService(), () -> BackupFormat.getActiveVersion(localProcess), controlLoop);
    }

    /** Starts the request in {@code json} without blocking. Throws IllegalArgumentException if the node refuses it. */
    public CompletableFuture<?> executeRequest(String json) {
        BackupRequest request = parseRequest(json);
        if (!node.isMember()) {
            throw new IllegalArgumentException(
                    "node %s is not a member of a cluster yet; run init, or wait until it has started"
                            .formatted(settings.nodeName()));
        }
        return switch (requireField(request.kind(), "kind")) {
            case LIST_MEMBERS ->
                CompletableFuture.supplyAsync(
                        () -> MemberList.of(localProcess.getClusterId(), node.getClusterView()), controlLoop);
            case INSPECT -> summarizeAfter(completion -> completion.onComplete(null));
            case BEGIN_RESTORE -> {
                String backupId = requireBackupId(request);
                yield runRestoreStep(
                        request,
                        completion -> restore.begin(
                                backupId,
                                request.initialPurgedRound(),
                                request.restoreNumber(),
                                Completions.continueWith(completion, () -> {
                                    restore.recordStart(new RestoreStart(backupId, request.restoreStartMicros()));
                                    completion.onComplete(null);
                                })));
            }
            case PREPARE_RESTORE -> {
                String backupId = requireBackupId(request);
                yield runRestoreStep(
                        request,
                        completion -> restore.prepare(
                                backupId, request.initialPurgedRound(), request.restoreNumber(), completion));
            }
            case STOP_LOADS -> runRestoreStep(request, abandonment::stopLoads);
            case MERGE_LOADS ->
                runRestoreStep(request, completion -> {
                    abandonment.startMerge();
                    completion.onComplete(null);
                });
            case FINISH_RESTORE -> {
                String backupId = requireBackupId(request);
                yield runRestoreStep(request, completion -> restore.finish(backupId, completion));
            }
            case SUSPEND_PURGES, RESUME_PURGES ->
                summarizeAfter(completion -> {
                    restore.setPurgesSuspended(request.runId(), request.kind() == BackupRequest.Kind.SUSPEND_PURGES);
                    completion.onComplete(null);
                });
            case RECORD_BACKUP ->
                summarizeAfter(completion ->
                        node.getBackupService().getLastBackupTime().recordBackup(request.startSeconds(), completion));
            case RUN_TASK -> pollTask(requireField(request.task(), "task"), request);
        };
    }

    @Override
    public void close() {
        tasks.close();
    }

    private CompletableFuture<ReplicaSummary> runRestoreStep(BackupRequest request, Consumer<Completion> step) {
        if (request.runId() == RestoreRun.NONE) {
            throw new IllegalArgumentException("the request has no valid field 'run_id'");
        }
        return summarizeAfter(completion -> {
            Runnable action = () -> step.accept(completion);
            if (request.kind() == BackupRequest.Kind.FINISH_RESTORE) {
                restoreRun.runLastStep(request.previousRunId(), request.runId(), completion, action);
            } else {
                restoreRun.runStep(request.previousRunId(), request.runId(), completion, action);
            }
        });
    }

    private CompletableFuture<TaskStatus> pollTask(Task task, BackupRequest request) {
        return findRefusal(task, request.maxFormatVersion(), BackupFormat.getActiveVersion(localProcess))
                .map(message -> CompletableFuture.completedFuture(TaskRunner.createFailure(message, true)))
                .orElseGet(() -> tasks.pollTask(task, request.answeredChallenge()));
    }

    /** The command of release 0.6.0 would list parts of format 2 in a manifest of format 1, and accepts any times for --match. */
    static Optional<String> findRefusal(Task task, int commandFormatVersion, int activeFormatVersion) {
        if (task.parts().stream().anyMatch(part -> part.formatVersion() > activeFormatVersion)
                && task.kind() == Task.Kind.LOAD) {
            return Optional.of("this backup needs release 0.7.0 or later on every node; finish the upgrade first");
        }
        boolean needsExtensions = task.kind() == Task.Kind.REPLACE
                || (task.kind() == Task.Kind.CREATE && activeFormatVersion >= BackupFormat.WITH_EXTENSIONS);
        return needsExtensions && commandFormatVersion < BackupFormat.WITH_EXTENSIONS
                ? Optional.of(
                        "this node needs the command of release 0.7.0 or later for backup create and restore --match")
                : Optional.empty();
    }

    /** The parser's message could quote a credential, so it is dropped. */
    private static BackupRequest parseRequest(String json) {
        try {
            return Objects.requireNonNull(Json.decodeDocument(json, BackupRequest.class));
        } catch (RuntimeException _) {
            throw new IllegalArgumentException("the argument of BACKUP is not a valid request; use `tessaline backup`");
        }
    }

    private static String requireBackupId(BackupRequest request) {
        String backupId = request.backupId();
        return requireField(backupId != null && FileNames.isBackupId(backupId) ? backupId : null, "backup_id");
    }

    private static <T> T requireField(@Nullable T value, String name) {
        if (value == null) {
            throw new IllegalArgumentException("the request has no valid field '%s'".formatted(name));
        }
        return value;
    }

    private CompletableFuture<ReplicaSummary> summarizeAfter(Consumer<Completion> step) {
        var summary = new CompletableFuture<ReplicaSummary>();
        Callback<Boolean> onChecked =
                Callback.of(empty -> summary.complete(createSummary(empty)), summary::completeExceptionally);
        controlLoop.execute(() -> step.accept(TaskControl.toCompletion(
                Callback.of(_ -> restore.checkEmpty(onChecked), summary::completeExceptionally))));
        return summary;
    }

    private ReplicaSummary createSummary(boolean empty) {
        OptionalLong writeTimesStartMicros = node.getBackupService().getWriteTimesStartMicros();
        return new ReplicaSummary(
                "%016x".formatted(localProcess.getClusterId()),
                true,
                localProcess.isActive(FeatureLevel.LEVEL_5),
                settings.slotCount(),
                Runtime.getRuntime().availableProcessors(),
                empty,
                node.getBackupService().getVotingRanges().getRanges(),
                tasks.findRunningBackupIds(),
                restore.getBackupId(),
                restore.getInitialPurgedRound(),
                restore.getPurgedRound(),
                restore.getLoadedRanges().getRanges(),
                restore.getRestoredRanges().getRanges(),
                abandonment.getMergedRanges().getRanges(),
                restoreRun.getId(),
                restore.getEndedNumber(),
                restore.isOnlyPrepared(),
                restore.getLastStart(),
                writeTimesStartMicros.isPresent() ? writeTimesStartMicros.getAsLong() : null);
    }
}
