package dev.tessaline.server.backup.job;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.backup.task.MemberList;
import dev.tessaline.server.backup.task.Task;
import dev.tessaline.server.backup.task.TaskStatus;
import java.io.IOException;

/** One step of a job that many nodes work on. {@link PhaseRunner} calls it from several threads. */
interface Phase {
    /** A node's work in one round: the waiting tokens of {@code queue} within {@code ranges}. */
    record Assignment(RangeQueue queue, RangeSet ranges, int taskSlotCount) {}

    /** Begins a round, in which every node that is UP gets an assignment. No task is running. */
    default void startRound() {}

    Assignment assignWork(MemberList.Row member) throws IOException;

    Task createTask(TokenRange range);

    /** Returns the prefix of {@code range} that is done. */
    TokenRange handleResult(TokenRange range, TaskStatus.Result result);

    double getDoneFraction();

    boolean isDone();
}
