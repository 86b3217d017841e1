package dev.tessaline.core.store;

import java.time.Duration;

/**
 * What evidence from outside a data directory says about it. From the inside, a restored snapshot or a clone looks like a
 * clean restart. No later opening reports PROVED until the node has called {@link DiskInspection#acknowledge}.
 */
public enum DiskFreshness {
    /** The directory has everything that its last process acknowledged, and that process ended within {@link #PROOF_LIFETIME}. */
    PROVED,
    /** There is no evidence, as after a reboot, after a long stop or on another machine. */
    UNPROVED,
    /** The directory lacks writes that its last process made durable. */
    OUTDATED,
    /** As PROVED by the boot clock, but lapsed by the wall clock. Either the machine was paused, or its wall clock has jumped. */
    DISPUTED;

    /**
     * How long a proof outlasts its process. The directory may have moved to another machine since, and a snapshot of it
     * would still match the proof. A process that relies on an operator's confirmation therefore waits longer than this.
     */
    public static final Duration PROOF_LIFETIME = Duration.ofSeconds(30);

    /** Returns the verdict after no process has renewed the proof for the given time by each clock of the machine. */
    public DiskFreshness applyAge(Duration bootClockAge, Duration wallClockAge) {
        if (this != PROVED && this != DISPUTED) {
            return this;
        }
        // Only the boot clock of another time namespace can be earlier, and it says nothing about the age.
        if (bootClockAge.isNegative() || bootClockAge.compareTo(PROOF_LIFETIME) > 0) {
            return UNPROVED;
        }
        return wallClockAge.compareTo(PROOF_LIFETIME) > 0 ? DISPUTED : this;
    }
}
