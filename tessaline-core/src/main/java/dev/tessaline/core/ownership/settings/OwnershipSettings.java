package dev.tessaline.core.ownership.settings;

import java.time.Duration;

/**
 * The timing and limits of the ownership protocol. No duration affects safety.
 *
 * @param minRetryInterval the first delay before an unsatisfied request is repeated; it doubles with each attempt
 * @param maxRetryInterval the limit of that delay
 * @param requestTimeout how long a reply to a request is accepted
 * @param witnessTimeout how long a restarted node with a proved directory waits for the second witness
 * @param handoffDelay how long a target must be unchanged before a handoff, so that concurrent joins move data once
 * @param pendingTimeout how long a pending node may be silent or refuse before its handoff is aborted
 * @param maxConcurrentHandoffs the number of intervals that an owner hands off at a time
 * @param exchangeInterval the period at which an owner compares descriptors with one peer
 * @param compactionInterval how long a node is idle before it aligns epochs and forgets the ranges that moved away
 */
public record OwnershipSettings(
        Duration minRetryInterval,
        Duration maxRetryInterval,
        Duration requestTimeout,
        Duration witnessTimeout,
        Duration handoffDelay,
        Duration pendingTimeout,
        int maxConcurrentHandoffs,
        Duration exchangeInterval,
        Duration compactionInterval,
        DiskTrust diskTrust) {
    public static final OwnershipSettings DEFAULT = new OwnershipSettings(
            Duration.ofMillis(50),
            Duration.ofSeconds(1),
            Duration.ofSeconds(10),
            Duration.ofSeconds(2),
            Duration.ofSeconds(2),
            Duration.ofSeconds(5),
            16,
            Duration.ofSeconds(2),
            Duration.ofMinutes(1),
            DiskTrust.WITH_PROOF);

    public OwnershipSettings {
        if (maxConcurrentHandoffs < 1) {
            throw new IllegalArgumentException(
                    "maxConcurrentHandoffs must be at least 1, got %d".formatted(maxConcurrentHandoffs));
        }
    }

    public OwnershipSettings withCompactionInterval(Duration interval) {
        return new OwnershipSettings(
                minRetryInterval,
                maxRetryInterval,
                requestTimeout,
                witnessTimeout,
                handoffDelay,
                pendingTimeout,
                maxConcurrentHandoffs,
                exchangeInterval,
                interval,
                diskTrust);
    }

    public OwnershipSettings withDiskTrust(DiskTrust trust) {
        return new OwnershipSettings(
                minRetryInterval,
                maxRetryInterval,
                requestTimeout,
                witnessTimeout,
                handoffDelay,
                pendingTimeout,
                maxConcurrentHandoffs,
                exchangeInterval,
                compactionInterval,
                trust);
    }
}
