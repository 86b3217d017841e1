package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;

/** The messages of a purge round. Fields are encoded in declaration order. */
public final class PurgeProtocol {
    public static final RpcMethod<Request, Reply> RUN_STEP =
            new RpcMethod<>(118, Lane.BULK, Request::decode, Reply::decode);

    private PurgeProtocol() {}

    public enum Step {
        /** Changes nothing. */
        INSPECT,
        /** Stores the tombstones, then raises the promise. Refused if the key of one pending erasure has a report history. */
        PREPARE,
        RAISE_REPLICATED_ROUND,
        /** Raises the purged round, then erases the tombstones. */
        PURGE
    }

    /**
     * One step for one replica.
     *
     * @param descriptorsHash identifies the descriptors of {@code ranges}, and through their authors the three copies
     */
    public record Request(Step step, long round, RangeSet ranges, long descriptorsHash, RecordBatch tombstones)
            implements Encodable {
        public Request {
            for (KeyedValue record : tombstones.getRecords()) {
                if (!record.value().isTombstone()
                        || record.value().hasOpenPromise()
                        || record.value().version().timestampMicros() > round
                        || !ranges.contains(record.key().getToken())) {
                    throw new IllegalArgumentException(
                            "expected a tombstone without an open promise within the ranges of round %d, got %s"
                                    .formatted(round, record.value()));
                }
            }
        }

        static Request decode(WireReader reader) {
            return new Request(
                    reader.readEnum(Step.values()),
                    reader.readVarLong(),
                    RangeSet.decode(reader),
                    reader.readLong(),
                    RecordBatch.decode(reader));
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeEnum(step);
            writer.writeVarLong(round);
            ranges.encode(writer);
            writer.writeLong(descriptorsHash);
            tombstones.encode(writer);
        }
    }

    /** Whether the step is durable, with the replica's highest promise in the ranges and its clock. */
    public record Reply(boolean accepted, long promise, long clusterTimeMicros) implements Encodable {
        static Reply decode(WireReader reader) {
            return new Reply(reader.readBoolean(), reader.readVarLong(), reader.readLong());
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeBoolean(accepted);
            writer.writeVarLong(promise);
            writer.writeLong(clusterTimeMicros);
        }
    }

    /** Returns whether the node votes, and knows of no copy in the making besides those of the three owners. */
    public static boolean isStable(ReplicaState state) {
        return state.voting()
                && state.descriptor().claims().isEmpty()
                && state.descriptor().entries().stream().allMatch(entry -> !entry.isVoid() && entry.pending() == null);
    }

    public static long hashDescriptors(List<Interval<ReplicaState>> states) {
        return Fingerprints.hashEncoding(writer -> Intervals.encode(writer, states));
    }
}
