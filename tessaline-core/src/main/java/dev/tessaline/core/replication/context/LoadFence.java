package dev.tessaline.core.replication.context;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps out the writes that could hide a record while a {@link RecordLoader} commits it. Such a write is refused, and its
 * sender repeats it. Also refuses reads of the ranges that a restore has yet to load.
 * The control loop changes the fence; any thread reads it.
 */
public final class LoadFence {
    private volatile List<Commit> commits = List.of();
    private volatile RangeSet unloadedRanges = RangeSet.EMPTY;

    private record Commit(TokenRange range, long maxTimestampMicros) {}

    /** Refuses the writes to {@code range} up to {@code maxTimestampMicros}, until the result is cancelled. */
    public Cancellable refuseOlderWrites(TokenRange range, long maxTimestampMicros) {
        var commit = new Commit(range, maxTimestampMicros);
        updateCommits(list -> list.add(commit));
        return () -> updateCommits(list -> list.remove(commit));
    }

    public boolean refusesWrite(long token, long timestampMicros) {
        List<Commit> running = commits;
        return !running.isEmpty()
                && running.stream()
                        .anyMatch(
                                commit -> commit.range.contains(token) && timestampMicros <= commit.maxTimestampMicros);
    }

    public void refuseReads(RangeSet ranges) {
        RangeSet previous = unloadedRanges;
        unloadedRanges = previous.union(ranges);
    }

    public void allowReads(RangeSet ranges) {
        RangeSet previous = unloadedRanges;
        unloadedRanges = previous.subtract(ranges);
    }

    public RangeSet getUnloadedRanges() {
        return unloadedRanges;
    }

    /** Returns whether reads of any token of {@code ranges} are refused. */
    public boolean refusesReads(RangeSet ranges) {
        return !unloadedRanges.intersect(ranges).isEmpty();
    }

    public boolean refusesRead(long token) {
        RangeSet unloaded = unloadedRanges;
        return !unloaded.isEmpty() && unloaded.contains(token);
    }

    private void updateCommits(Consumer<List<Commit>> update) {
        List<Commit> updated = new ArrayList<>(commits);
        update.accept(updated);
        commits = List.copyOf(updated);
    }
}
