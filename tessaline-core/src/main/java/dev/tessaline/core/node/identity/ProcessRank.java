package dev.tessaline.core.node.identity;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.Comparator;

/**
 * Decides which of two running processes of one node stays: the one that holds the node's acknowledged writes, and among
 * equals the one that started later, whose entries supersede the other's. Of two partial owners the earlier stays, since it can rebuild what the later one has rebuilt.
 *
 * @param startGeneration the generation with which the process started, whatever it was raised to since
 */
public record ProcessRank(Authority authority, long startGeneration, long processId, NodeAddress address)
        implements Encodable {
    private static final Comparator<ProcessRank> ORDER = Comparator.comparingInt(
                    (ProcessRank rank) -> rank.authority.order)
            .thenComparingLong(
                    rank -> rank.authority == Authority.PARTIAL_OWNER ? -rank.startGeneration : rank.startGeneration)
            .thenComparingLong(ProcessRank::processId);

    /** The most that a process has for any range. */
    public enum Authority {
        NONE(0),
        /** It has every store that the node acknowledged, and is catching up. */
        PROVED_OWNER(2),
        VOTING_OWNER(3),
        /** It has never had all the node's ranges, so an earlier process may be alone in having the others. */
        PARTIAL_OWNER(1);

        private final int order;

        Authority(int order) {
            this.order = order;
        }

        /** Returns whether the process has had all the node's ranges. */
        public boolean isComplete() {
            return order > PARTIAL_OWNER.order;
        }
    }

    public static ProcessRank decode(WireReader reader) {
        return new ProcessRank(
                reader.readEnum(Authority.values()),
                reader.readVarLong(),
                reader.readLong(),
                NodeAddress.decode(reader));
    }

    public boolean isAbove(ProcessRank other) {
        return ORDER.compare(this, other) > 0;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeEnum(authority);
        writer.writeVarLong(startGeneration);
        writer.writeLong(processId);
        address.encode(writer);
    }
}
