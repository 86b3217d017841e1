package dev.tessaline.core.node.status;

import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.message.RecoveryRequest;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;

/**
 * The unavailable ranges, and what a recovery would find of them.
 *
 * @param members those that have answered
 */
public record RecoveryPlan(RangeSet unavailableRanges, List<MemberCopies> members) implements Encodable {
    /**
     * The answer of one member.
     *
     * @param provedPredecessor the process whose writes {@code process} is proved to have, or {@link ProcessRef#NONE}
     * @param isSource whether it holds a copy of an unavailable range
     * @param isUnidentified whether such a copy may be of another cluster
     */
    public record MemberCopies(
            String name,
            ProcessRef process,
            ProcessRef provedPredecessor,
            long durablePosition,
            boolean isSource,
            boolean isUnidentified)
            implements Encodable {
        static MemberCopies decode(WireReader reader) {
            return new MemberCopies(
                    reader.readString(),
                    ProcessRef.decode(reader),
                    ProcessRef.decode(reader),
                    reader.readVarLong(),
                    reader.readBoolean(),
                    reader.readBoolean());
        }

        /** Returns whether this answer shows that the member has lost no write since its {@code earlier} one. */
        public boolean hasWritesOf(MemberCopies earlier) {
            return (process.equals(earlier.process) || provedPredecessor.equals(earlier.process))
                    && durablePosition >= earlier.durablePosition;
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeString(name);
            process.encode(writer);
            provedPredecessor.encode(writer);
            writer.writeVarLong(durablePosition);
            writer.writeBoolean(isSource);
            writer.writeBoolean(isUnidentified);
        }
    }

    public static RecoveryPlan decode(WireReader reader) {
        return new RecoveryPlan(RangeSet.decode(reader), reader.readList(MemberCopies::decode));
    }

    /** Returns the request that accepts the losses in {@code ranges} up to the time of this plan. */
    public RecoveryRequest createRequest(RangeSet ranges) {
        return new RecoveryRequest(
                ranges, members.stream().map(MemberCopies::process).toList());
    }

    @Override
    public void encode(WireWriter writer) {
        unavailableRanges.encode(writer);
        writer.writeList(members);
    }
}
