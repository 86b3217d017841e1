package dev.tessaline.simulator.check;

/** The properties that a simulation checks. */
public enum Check {
    /** An acknowledged write is on disk on a majority of its replicas, pending ones included, and is never lost. */
    P1_DURABLE_WRITE,
    /** A read returns the newest acknowledged value or a later one. */
    P2_FRESH_READ,
    /** A request is answered by its deadline, succeeds only with a quorum, and is not applied if it is refused. */
    P3_REPLY_OUTCOME,
    /** Each start has a new generation, and peers come to know the present process. */
    P4_PROCESS_IDENTITY,
    /** Within 30 s of the end of faults, all live nodes have one token map. */
    P5_TOKEN_MAP_AGREEMENT,
    /** The history of each key is linearizable. */
    P6_LINEARIZABILITY,
    /** A deleted or expired value does not return. */
    REVIVED_KEY,
    /** No read that starts now could return less than a completed operation. */
    STALE_QUORUM,
    /** No timing of a store satisfies the store rule and is absent from a present query quorum. */
    LOST_STORE,
    /** Once a replica has stored a proposal, every quorum holds its ballot as a promise, or a later one. */
    LOST_PROMISE,
    /** A write under a revision condition fails if the key has changed since that revision was read. */
    REVISION_CONDITION,
    /** No proposal stores a revision from before an acknowledged write. */
    RESTORED_REVISION,
    /** Every attempt of a write with a request id that succeeds gets the same reply. */
    REPEATED_REQUEST,
    /** A scan lists every key that has a value throughout it, and no key that has none. */
    SCAN_COMPLETENESS,
    /** A backup of a range holds every write that completed before it began, or a later one. */
    BACKUP_COMPLETENESS,
    /** No write of a restore replaces one that began after the restore had ended. */
    ENDED_RESTORE,
    /** While the clocks of at most one rack are wrong, a key expires neither early nor late by true time. */
    EXPIRY_TIME,
    /** Under the same condition, a report takes effect exactly if its event time is after the true time of a DEL. */
    REPORT_ORDER,
    /** Under the same condition, a report is refused exactly if its event time leads true time by more than the limit. */
    EVENT_TIME_LEAD,
    /** Once faults stop, every join, leave and removal completes and every member is UP. */
    MEMBERSHIP_SETTLED,
    /** Once faults stop, exactly the targets of each range vote on it. */
    MOVES_FINISHED,
    /** No request fails in a settled cluster, during joins and leaves, or at a healthy node while one rack has faults. */
    AVAILABILITY,
    /** Once faults stop, the three replicas of each key become equal without a read. */
    REPLICA_CONVERGENCE,
    /** Once moves finish, no node keeps records of a range that it does not own. */
    CLEANUP,
    /** Once replicas converge, expired values and the tombstones of keys without reports leave every disk. */
    TOMBSTONES_PURGED,
    /** Once replicas converge, no disk keeps an open promise or a placeholder. */
    PROMISES_CLOSED,
    /** The feature level rises once every member has been upgraded, and not before. */
    FEATURE_LEVEL,
    /** Concurrent and repeated runs of {@code init} create exactly one cluster. */
    SINGLE_CLUSTER,
    /** Once faults stop, no two members have one name. */
    UNIQUE_NAMES,
    /** A pause, flapping, an announced stop, a rack outage or a partition changes no token map. */
    NEEDLESS_HEALING,
    /** After a death without other faults, a spare soon has the node's ranges, and no other node has moved any. */
    TIMELY_HEALING,
    /** No node throws an exception. */
    NO_EXCEPTION
}
