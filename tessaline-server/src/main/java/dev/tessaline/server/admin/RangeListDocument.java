package dev.tessaline.server.admin;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import java.util.Base64;

/** A set of token ranges in an {@link AdminOperation}. {@code ranges} is the wire encoding in Base64. */
public record RangeListDocument(String ranges) {
    public static RangeListDocument of(RangeSet rangeSet) {
        return new RangeListDocument(Base64.getEncoder().encodeToString(rangeSet.toBytes()));
    }

    /** Throws {@link IllegalArgumentException} if {@code ranges} is malformed. */
    public RangeSet decodeRanges() {
        try {
            return new WireReader(Base64.getDecoder().decode(ranges)).read(RangeSet::decode);
        } catch (WireFormatException | IllegalArgumentException failure) {
            throw new IllegalArgumentException(
                    "ranges must be encoded as in the reply of PLAN_RECOVER, got '%.64s'".formatted(ranges), failure);
        }
    }
}
