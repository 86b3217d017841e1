package dev.tessaline.core.ownership.status;

/** What unfinished work on a range waits for. */
public enum WaitCause {
    WITNESS(
            true,
            "the peer does not answer as the owner in its rack; restart it, or remove it if it is gone for good;"
                    + " if two racks lost the range, run recover --accept-data-loss"),
    BOTH_WITNESSES(
            true,
            "the peer does not answer in its role, and this node has no proof that its own disk is current; restart"
                    + " the peer, or if this node's disk was not restored or cloned, run: %s"),
    DEPARTED_WITNESS(
            true,
            "the peer has departed, no successor answers as the owner, and this node has no proof that its own disk is"
                    + " current; if that disk was not restored or cloned, run: %s"),
    UNCONFIRMED_OWNER(
            true,
            "a witness is missing, and the peer that could serve instead has no proof that its disk is current;"
                    + " restart the witness, or if the peer's disk was not restored or cloned, run confirm-disk for it"),
    ROLLED_BACK_WITNESS(
            true,
            "this node's disk is known to lack writes, and the peer does not vote either; wait for it,"
                    + " or if both disks were restored, run recover --accept-data-loss"),
    VOTING_WITNESS(true, "the peer has not caught up after its restart"),
    CLAIMANT(
            true,
            "the peer does not answer for its unfinished takeover; restart it, or remove it if it is lost;"
                    + " if the move still waits then, run recover --accept-data-loss"),
    OWNER(true, "the peer does not answer as the voting owner in this rack; restart, replace or remove it"),
    TARGET(true, "the peer should receive the range but does not accept it; restart, replace or remove it"),
    TARGET_DISK(
            true, "the peer cannot store the range; free space on its disk or replace the disk, or cancel the move"),
    REPEATED_ABORTS(true, "handoffs to the peer fail repeatedly; check its log and its disk, or cancel its join"),
    RETAINED_COPY(true, "the peer may have a copy, but does not answer; restart it, or remove it if its disk is lost"),
    METADATA_WRITE(true, "this node cannot write its ownership metadata; free disk space or replace the disk"),
    STALLED_SNAPSHOT(true, "the transfer from the peer makes no progress; check that node and both disks"),
    SNAPSHOT(false, "transferring records"),
    HANDOFF_QUEUE(false, "queued for a handoff"),
    RESTART_QUEUE(false, "queued to catch up after a restart"),
    PREDECESSOR(false, "waiting in case this node still runs at its former address"),
    PROOF_LAPSE(false, "the disk is confirmed; waiting until no other machine can trust a snapshot of it"),
    TAKEOVER(false, "waiting for a takeover by the peer to finish"),
    COPY_SEARCH(false, "looking for retained copies"),
    DISCARD(false, "deleting the old copy");

    private final boolean blocking;
    private final String description;

    WaitCause(boolean blocking, String description) {
        this.blocking = blocking;
        this.description = description;
    }

    /** Returns whether a long wait for this cause means that something has failed. */
    public boolean isBlocking() {
        return blocking;
    }

    /** Returns the cause and its remedy, which may be {@code confirmCommand}. */
    public String formatDescription(String confirmCommand) {
        return description.formatted(confirmCommand);
    }
}
