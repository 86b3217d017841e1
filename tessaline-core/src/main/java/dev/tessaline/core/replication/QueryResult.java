package dev.tessaline.core.replication;

import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.replication.protocol.ReplyBody;
import dev.tessaline.core.store.VersionedValue;
import org.jspecify.annotations.Nullable;

/**
 * What a query quorum holds for one key.
 *
 * @param latest the highest record, or null if no replica of the quorum has one
 * @param sourceReplicatedRound the replicated round of a reply that held {@code latest}; without a record, the lowest replicated round
 * @param purgedRound the highest purged round in the quorum
 * @param highestTimestampMicros the highest version timestamp or replicated round in the quorum
 * @param storedByQuorum whether the replies prove that every later query returns {@code latest} or a later record
 * @param descriptor the merged descriptor of the quorum, which routes the store phase
 */
record QueryResult(
        @Nullable VersionedValue latest,
        long sourceReplicatedRound,
        long purgedRound,
        long highestTimestampMicros,
        boolean storedByQuorum,
        RangeDescriptor descriptor) {

    static QueryResult of(QuorumRule.OwnerPair pair) {
        ReplyBody.Found first = (ReplyBody.Found) pair.first().body();
        ReplyBody.Found second = (ReplyBody.Found) pair.second().body();
        RangeDescriptor descriptor =
                pair.first().getDescriptor().merge(pair.second().getDescriptor());
        long highestReplicatedRound = Math.max(first.replicatedRound(), second.replicatedRound());
        long purgedRound = Math.max(first.purgedRound(), second.purgedRound());
        ReplyBody.Found source = isLater(second, first) ? second : first;
        VersionedValue latest = source.value();
        if (latest == null) {
            return new QueryResult(
                    null,
                    Math.min(first.replicatedRound(), second.replicatedRound()),
                    purgedRound,
                    highestReplicatedRound,
                    true,
                    descriptor);
        }
        boolean equal = !isLater(first, second) && !isLater(second, first);
        return new QueryResult(
                latest,
                equal ? highestReplicatedRound : source.replicatedRound(),
                purgedRound,
                Math.max(highestReplicatedRound, latest.version().timestampMicros()),
                equal && !pair.hasPendingNode(),
                descriptor);
    }

    private static boolean isLater(ReplyBody.Found candidate, ReplyBody.Found other) {
        return candidate.value() != null && candidate.value().supersedes(other.value());
    }
}
