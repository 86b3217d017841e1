package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** A cursor, and the ranges that it is valid for. */
public record RangeCursor(RangeSet ranges, ChangeCursor cursor) implements Encodable {
    public static RangeCursor decode(WireReader reader) {
        return new RangeCursor(RangeSet.decode(reader), ChangeCursor.decode(reader));
    }

    @Override
    public void encode(WireWriter writer) {
        ranges.encode(writer);
        cursor.encode(writer);
    }
}
