package dev.tessaline.core.ownership.transfer;

import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Completion;

/** Moves and deletes records for the ownership protocol. Confined to the control loop. */
public interface RangeTransfer {
    /**
     * Merges a snapshot of {@code ranges} from {@code source} into the local store. The transfer retries and resumes
     * until the listener has heard the outcome for every token, or until it is cancelled. It submits no write after that.
     */
    Transfer mergeSnapshot(NodeId source, RangeSet ranges, Listener listener);

    /** Erases the local copy of {@code ranges}. No transfer or repair that began earlier writes to them afterwards. */
    void discardCopy(RangeSet ranges, Completion onDurable);

    /**
     * Erases the local copy as {@link #discardCopy} does, and adopts the purge fence of {@code source}, so that this node
     * refuses the same late stores once it is PENDING. Fails if {@code source} does not answer in time.
     */
    void prepareCopy(NodeId source, RangeSet ranges, Completion onDurable);

    /** Returns whether this node has recently served clients, which a move must not delay. */
    boolean isServingClients();

    /** A transfer in progress. */
    interface Transfer extends Cancellable {
        long getTransferredBytes();

        /** Returns the monotonic time of the start or of the latest chunk. */
        long getLastProgressNanos();
    }

    /** Validates the source and receives the outcome, a part of the ranges at a time. */
    interface Listener {
        /** Returns why the ranges are merged. A store clone of either witness may precede a takeover or a restart. */
        MoveKind getPurpose();

        /** Returns whether a chunk counts that the source read while its state for {@code range} was {@code state}. */
        boolean isValidSource(TokenRange range, ReplicaState state);

        /** Every record that the source held in {@code ranges} when the transfer began, or a later one, is durable here. */
        void onMerged(RangeSet ranges);

        /** The source failed validation for {@code ranges}. */
        void onRejected(RangeSet ranges);
    }
}
