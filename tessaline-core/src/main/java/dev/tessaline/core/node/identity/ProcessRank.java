package dev.tessaline.core.node.identity;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.Comparator;

/**
 * Decides which of two running processes of one node stays: the one that holds the node's acknowledged writes, and among
 * equals the one that started later, whose entries supersede the other's.
 *
 * @param startGeneration the generation with which the process started, whatever it was raised to since
 */
public record ProcessRank(Authority authority, long startGeneration, long processId, NodeAddress address)
        implements Encodable {
    private static final Comparator<ProcessRank> ORDER = Comparator.comparing(ProcessRank::authority)
            .thenComparingLong(ProcessRank::startGeneration)
            .thenComparingLong(ProcessRank::processId);

    /** The most that a process has for any range, in ascending order. */
    public enum Authority {
        NONE,
        /** It has every store that the node acknowledged, and is catching up. */
        PROVED_OWNER,
        VOTING_OWNER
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
