package dev.tessaline.core.replication.context;

/**
 * Keeps a delayed store from reviving a key whose tombstone was purged. Thread-safe; both bounds are timestamps in
 * microseconds that start at 0.
 *
 * <p>A replica erases tombstones only up to its purged round, and every voting owner's replicated round is at least every purged round. The
 * request path keeps three rules:
 *
 * <ul>
 *   <li>A query reply whose replicated round is below the purged round of another reply is outdated.
 *   <li>A write chooses a version above the replicated rounds of its query.
 *   <li>A replica refuses a store at or below its purged round, unless the value was read under a replicated round that reaches the purged round.
 * </ul>
 */
public interface PurgeFence {

    long getReplicatedRound(long token);

    long getPurgedRound(long token);

    /**
     * Returns a bound on every purged round for as long as this owner does not vote, or {@link Long#MAX_VALUE} if none is known. Its
     * own rounds may be those of an old disk.
     */
    long getCatchUpRound(long token);
}
