package dev.tessaline.simulator.client;

import dev.tessaline.core.store.VersionedValue;
import org.jspecify.annotations.Nullable;

/** A key whose history takes what a backup restores as a read that lasts from the start of the backup to its end. */
interface BackedUpKey {
    /** Returns null if the history has no room for another call. */
    @Nullable
    Read beginBackupRead();

    /** Exactly one of the methods ends the read. */
    interface Read {
        /** {@code record} is null if the restored key is absent. */
        void recordResult(@Nullable VersionedValue record);

        void recordNoResult();
    }
}
