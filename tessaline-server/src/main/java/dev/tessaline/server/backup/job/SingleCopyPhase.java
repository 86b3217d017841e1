package dev.tessaline.server.backup.job;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.backup.format.PartSummary;
import dev.tessaline.server.backup.task.BackupRequest;
import dev.tessaline.server.backup.task.MemberList;
import dev.tessaline.server.backup.task.ReplicaSummary;
import dev.tessaline.server.backup.task.Task;
import dev.tessaline.server.backup.task.TaskStatus;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.function.LongUnaryOperator;

/** A phase in which one node handles each token: whichever of its replicas is free first. */
final class SingleCopyPhase implements Phase {
    private final BackupCluster cluster;
    private final TaskTemplate template;
    private final RangeQueue queue;
    private final Queue<TaskStatus.Result> results = new ConcurrentLinkedQueue<>();
    private final DoubleAdder doneFraction = new DoubleAdder();

    /** The ranges of all tasks so far. Guarded by this phase. */
    private RangeSet startedRanges = RangeSet.EMPTY;

    SingleCopyPhase(BackupCluster cluster, TaskTemplate template, LongUnaryOperator taskEnd) {
        this.cluster = cluster;
        this.template = template;
        this.queue = new RangeQueue(RangeSet.ALL, taskEnd);
    }

    List<TaskStatus.Result> getResults() {
        return List.copyOf(results);
    }

    /** Drops the results that wrote {@code parts}, so that their ranges are handed out again. No task may be running. */
    void repeatParts(Set<PartSummary> parts) {
        results.removeIf(
                result -> parts.contains(Objects.requireNonNull(result.part()).summary()));
        for (PartSummary part : parts) {
            doneFraction.add(-part.tokens().getRingFraction());
            queue.finishRange(part.tokens(), null);
        }
    }

    @Override
    public Phase.Assignment assignWork(MemberList.Row member) throws IOException {
        ReplicaSummary summary = cluster.fetchSummary(member, new BackupRequest(BackupRequest.Kind.INSPECT));
        if (template.kind() == Task.Kind.CREATE && summary.hasUnrestoredRanges()) {
            throw new JobException(
                    "%s has an unfinished restore of backup %s, so a new backup would lack keys; repeat or abandon that restore first"
                            .formatted(member.name(), summary.restoringId()));
        }
        RangeSet ranges = template.kind() == Task.Kind.VERIFY ? RangeSet.ALL : RangeSet.of(summary.votingRanges());
        // More scans than cores only raise the latency of clients; see "Profile" in journal/backup.md.
        int slotCount = template.kind() == Task.Kind.CREATE
                ? Math.min(summary.taskSlotCount(), summary.coreCount())
                : summary.taskSlotCount();
        return new Phase.Assignment(queue, ranges, slotCount);
    }

    @Override
    public synchronized Task createTask(TokenRange range) {
        boolean repeated = startedRanges.intersects(RangeSet.of(range));
        startedRanges = startedRanges.union(RangeSet.of(range));
        Task task = template.createTask(range);
        return repeated ? task.asRepeated() : task;
    }

    @Override
    public TokenRange handleResult(TokenRange range, TaskStatus.Result result) {
        TokenRange doneRange =
                result.part() == null ? range : result.part().summary().tokens();
        results.add(result);
        doneFraction.add(doneRange.getRingFraction());
        return doneRange;
    }

    @Override
    public double getDoneFraction() {
        return doneFraction.sum();
    }

    @Override
    public boolean isDone() {
        return queue.isDone();
    }
}
