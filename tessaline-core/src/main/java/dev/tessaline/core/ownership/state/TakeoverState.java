package dev.tessaline.core.ownership.state;

import dev.tessaline.core.ownership.descriptor.Claim;
import java.util.List;

/** The volatile progress of this process's takeover or recovery of a range. */
public sealed interface TakeoverState {
    /** A state with an open claim. */
    sealed interface Claimed extends TakeoverState {
        Claim claim();
    }

    /** A state without one. */
    enum Unclaimed implements TakeoverState {
        IDLE,
        /** The takeover has written the present entry, so the node votes without a catch-up once that is recorded. */
        FINISHING
    }

    /**
     * Step 1.
     *
     * @param oldCopyDiscarded whether the store holds no records that are older than {@code claim} and outside a role
     */
    record Recording(Claim claim, boolean oldCopyDiscarded) implements Claimed {}

    /**
     * Step 2.
     *
     * @param sources the witnesses with which {@code claim} is fully recorded, in the order in which their snapshots are merged
     */
    record Merging(Claim claim, List<Witness> sources) implements Claimed {}

    /**
     * A {@link Recovery} runs in place of both steps.
     *
     * @param mergedOnce whether a first pass has merged every copy that it found
     */
    record Recovering(Claim claim, boolean mergedOnce) implements Claimed {}
}
