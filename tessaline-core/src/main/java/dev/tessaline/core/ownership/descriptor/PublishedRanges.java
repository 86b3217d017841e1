package dev.tessaline.core.ownership.descriptor;

import dev.tessaline.core.ring.IntervalMap;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.ring.RangeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The range states that data loops serve under. The control loop publishes a state only once it is durable. A state
 * instance is replaced only when its range is committed or coalesced, so readers may cache by identity.
 */
public final class PublishedRanges {
    private final List<Runnable> listeners = new ArrayList<>();
    private volatile IntervalSnapshot<ReplicaState> snapshot =
            new IntervalMap<>(ReplicaState.NONE).createSnapshot(Function.identity());

    private @Nullable RangeSet votingRanges;

    /** Returns the state of {@code token}. Any thread may call this method. */
    public ReplicaState getState(long token) {
        return snapshot.get(token);
    }

    /** Returns the states of all tokens. Any thread may call this method. */
    public IntervalSnapshot<ReplicaState> getSnapshot() {
        return snapshot;
    }

    /** Returns the tokens on which this node votes. Confined to the control loop. */
    public RangeSet getVotingRanges() {
        if (votingRanges == null) {
            votingRanges = snapshot.findRanges(ReplicaState::voting);
        }
        return votingRanges;
    }

    /** Runs {@code listener} on the control loop after each publication. Confined to the control loop. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Replaces all states. Confined to the control loop. */
    public void publish(IntervalSnapshot<ReplicaState> newSnapshot) {
        snapshot = newSnapshot;
        votingRanges = null;
        listeners.forEach(Runnable::run);
    }
}
