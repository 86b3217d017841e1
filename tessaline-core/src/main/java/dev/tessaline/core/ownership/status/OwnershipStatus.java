package dev.tessaline.core.ownership.status;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;

/**
 * The ownership state of one node, for operators.
 *
 * @param ready whether the node votes on every range that it owns or is the target of
 * @param votingRanges the ranges whose quorums it counts in: it votes, and it knows of no claim that fences it
 * @param intervalCount the number of intervals for which it holds a descriptor
 */
public record OwnershipStatus(boolean ready, RangeSet votingRanges, int intervalCount, List<MoveStatus> moves)
        implements Encodable {
    public static OwnershipStatus decode(WireReader reader) {
        return new OwnershipStatus(
                reader.readBoolean(),
                RangeSet.decode(reader),
                reader.readVarInt(),
                reader.readList(MoveStatus::decode));
    }

    public OwnershipStatus withVotingRanges(RangeSet ranges) {
        return new OwnershipStatus(ready, ranges, intervalCount, moves);
    }

    public OwnershipStatus withMostUrgentMoves(int maxCount) {
        return new OwnershipStatus(
                ready,
                votingRanges,
                intervalCount,
                moves.stream()
                        .sorted(MoveStatus.MOST_URGENT_FIRST)
                        .limit(maxCount)
                        .toList());
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeBoolean(ready);
        votingRanges.encode(writer);
        writer.writeVarInt(intervalCount);
        writer.writeList(moves);
    }
}
