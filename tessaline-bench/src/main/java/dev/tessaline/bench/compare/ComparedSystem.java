package dev.tessaline.bench.compare;

import dev.tessaline.bench.cassandra.CommitLogSync;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A system and configuration that the comparison can measure. */
enum ComparedSystem {
    TESSALINE(null),
    VALKEY(null),
    CASSANDRA_GROUP(CommitLogSync.GROUP),
    CASSANDRA_BATCH(CommitLogSync.BATCH),
    CASSANDRA_PERIODIC(CommitLogSync.PERIODIC);

    private final @Nullable CommitLogSync commitLogSync;

    ComparedSystem(@Nullable CommitLogSync commitLogSync) {
        this.commitLogSync = commitLogSync;
    }

    /** Returns Cassandra's commit log mode, or null for another system. */
    @Nullable
    CommitLogSync getCommitLogSync() {
        return commitLogSync;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
