package dev.tessaline.server.backup.job;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.backup.task.BackupRequest;
import dev.tessaline.server.backup.task.MemberList;
import dev.tessaline.server.backup.task.ReplicaSummary;
import dev.tessaline.server.backup.task.Task;
import dev.tessaline.server.backup.task.TaskStatus;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * A phase in which every node loads the ranges that it votes on. It ends with a round in which the nodes of each rack report
 * the whole ring as restored, so a node that restarts or takes ranges over meanwhile loads them too.
 */
final class LoadPhase implements Phase {
    private final RestoreControl control;
    private final TaskTemplate template;
    private final BackupRequest beginRequest;
    private final RangeSet[] restoredByRack = new RangeSet[Member.RACK_COUNT];
    private double loadedFraction;

    LoadPhase(RestoreControl control, TaskTemplate template, BackupRequest beginRequest) {
        this.control = control;
        this.template = template;
        this.beginRequest = beginRequest;
    }

    @Override
    public synchronized void startRound() {
        Arrays.fill(restoredByRack, RangeSet.EMPTY);
        loadedFraction = 0;
    }

    @Override
    public Phase.Assignment assignWork(MemberList.Row member) throws IOException {
        ReplicaSummary summary = control.resumeRestore(member, beginRequest);
        RangeSet votingRanges = RangeSet.of(summary.votingRanges());
        RangeSet missingRanges =
                control.isFinished() ? RangeSet.EMPTY : votingRanges.subtract(RangeSet.of(summary.loadedRanges()));
        synchronized (this) {
            restoredByRack[member.rack()] = restoredByRack[member.rack()].union(RangeSet.of(summary.restoredRanges()));
            loadedFraction += votingRanges.getRingFraction() - missingRanges.getRingFraction();
        }
        return new Phase.Assignment(
                new RangeQueue(missingRanges, template.manifest()::getPartEnd), missingRanges, summary.taskSlotCount());
    }

    @Override
    public Task createTask(TokenRange range) {
        return template.createTask(range);
    }

    @Override
    public synchronized TokenRange handleResult(TokenRange range, TaskStatus.Result result) {
        loadedFraction += range.getRingFraction();
        return range;
    }

    @Override
    public synchronized double getDoneFraction() {
        return loadedFraction / Member.RACK_COUNT;
    }

    @Override
    public synchronized boolean isDone() {
        return control.isFinished() || Stream.of(restoredByRack).allMatch(RangeSet.ALL::equals);
    }
}
