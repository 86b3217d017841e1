package dev.tessaline.core.ownership.message;

import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;
import java.util.function.Function;

/** The requests to one peer, or its reports: {@code count:varint (firstToken:8 lastToken:8 value)*}. */
public record RangeBatch<V extends Encodable>(List<Interval<V>> items) implements Encodable {
    public static <V extends Encodable> RangeBatch<V> decode(WireReader reader, Function<WireReader, V> valueDecoder) {
        return new RangeBatch<>(
                reader.readList(item -> new Interval<V>(TokenRange.decode(item), valueDecoder.apply(item))));
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarInt(items.size());
        for (Interval<V> item : items) {
            item.range().encode(writer);
            item.value().encode(writer);
        }
    }
}
