package dev.tessaline.core.replication;

/**
 * Keeps a delayed store from reviving a key whose tombstone was purged. Thread-safe; both bounds are timestamps in
 * microseconds that start at 0.
 *
 * <p>A replica reads the horizon before the record, and returns it in each query reply. A write chooses a version above
 * the horizons of its query. Every store carries the highest horizon of its query, and a replica refuses it if that
 * is below the floor.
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
