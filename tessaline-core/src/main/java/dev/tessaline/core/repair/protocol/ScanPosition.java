package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** What a scan has yet to read: the keys in {@code ranges} that follow {@code afterKey}. */
public record ScanPosition(RangeSet ranges, @Nullable Key afterKey) implements Encodable {
    static ScanPosition decode(WireReader reader) {
        return new ScanPosition(RangeSet.decode(reader), reader.readNullable(Key::decode));
    }

    /** Returns the position after {@code key}. Its token remains, since more keys may have that token. */
    public ScanPosition advancePast(Key key) {
        return new ScanPosition(ranges.intersect(RangeSet.of(new TokenRange(key.getToken(), Long.MAX_VALUE))), key);
    }

    @Override
    public void encode(WireWriter writer) {
        ranges.encode(writer);
        writer.writeNullable(afterKey);
    }
}
