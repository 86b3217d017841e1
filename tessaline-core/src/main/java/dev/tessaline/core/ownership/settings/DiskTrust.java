package dev.tessaline.core.ownership.settings;

import dev.tessaline.core.ownership.persistence.RangeRecord;
import dev.tessaline.core.ownership.persistence.StartMode;

/** When a starting node takes its data directory to be current, so that it may vote after hearing from one witness. */
public enum DiskTrust {
    /**
     * Only after an operator's confirmation. This also protects against restoring a machine's memory with its disk, which
     * restores the proof. It is off because a range then refuses requests whenever a process restarts while another replica
     * is down. Turn it on where machines are restored from memory snapshots. See journal/restart-proof.md.
     */
    NEVER,
    /** With proof from outside the directory, or after an operator's confirmation. */
    WITH_PROOF,
    /**
     * As if a confirmation followed every start. A machine that reboots while another replica is down then serves without
     * an operator. It is off because a restored or cloned disk can then lose acknowledged writes. Turn it on for machines
     * whose disks are never restored or cloned. See journal/restart-proof.md.
     */
    ALWAYS;

    /** Returns the part of {@code record} that a process with this setting trusts if it starts in {@code mode}. */
    public RangeRecord adjustRecord(RangeRecord record, StartMode mode) {
        return record.adjustForStart(this == NEVER && hasProof(mode) ? StartMode.UNPROVED : mode);
    }

    /** Returns whether a process with this setting that starts in {@code mode} rules out that it is a clone. */
    public boolean hasPredecessorEnded(StartMode mode) {
        return this == ALWAYS || (this == WITH_PROOF && hasProof(mode));
    }

    private static boolean hasProof(StartMode mode) {
        return mode == StartMode.INTACT || mode == StartMode.DISPUTED;
    }
}
