package dev.tessaline.core.replication;

/**
 * Keeps a delayed store from reviving a key whose tombstone was purged. Thread-safe; both bounds are timestamps in
 * microseconds that start at 0.
 *
 * <p>A replica erases tombstones only up to its floor, and every voting owner's horizon is at least every floor. The
 * request path keeps three rules:
 *
 * <ul>
 *   <li>A query reply whose horizon is below the floor of another reply is outdated.
 *   <li>A write chooses a version above the horizons of its query.
 *   <li>A replica refuses a store at or below its floor, unless the value was read under a horizon that reaches the floor.
 * </ul>
 */
public interface PurgeFence {
    /** The fence of a node that never purges. */
    PurgeFence NONE = new PurgeFence() {
        @Override
        public long getHorizon(long token) {
            return 0;
        }

        @Override
        public long getFloor(long token) {
            return 0;
        }
    };

    long getHorizon(long token);

    long getFloor(long token);
}
