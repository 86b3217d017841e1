package dev.tessaline.core.ownership.message;

import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of which a process may hold records, in any role.
 *
 * @param evidence null below feature level 5, and then encoded as no field
 */
public record CopyReport(RangeSet copies, @Nullable Evidence evidence) implements Encodable {
    /**
     * What a recovery needs to know about the copies.
     *
     * @param unidentifiedRanges where the records may be of another cluster
     * @param provedPredecessor the process of which a restart proof shows that this one has all its writes, or {@link ProcessRef#NONE}
     */
    public record Evidence(RangeSet unidentifiedRanges, ProcessRef provedPredecessor) {}

    static CopyReport decode(WireReader reader) {
        return new CopyReport(
                RangeSet.decode(reader),
                reader.getRemainingBytes() == 0
                        ? null
                        : new Evidence(RangeSet.decode(reader), ProcessRef.decode(reader)));
    }

    /** Returns the copies that are not known to be of this cluster. */
    public RangeSet getUnidentifiedCopies() {
        return evidence == null ? copies : copies.intersect(evidence.unidentifiedRanges);
    }

    public ProcessRef getProvedPredecessor() {
        return evidence == null ? ProcessRef.NONE : evidence.provedPredecessor;
    }

    @Override
    public void encode(WireWriter writer) {
        copies.encode(writer);
        if (evidence != null) {
            evidence.unidentifiedRanges.encode(writer);
            evidence.provedPredecessor.encode(writer);
        }
    }
}
