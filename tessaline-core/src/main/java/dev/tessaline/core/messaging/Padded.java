package dev.tessaline.core.messaging;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.function.Function;

/**
 * A message body preceded by more zeros than fit in a jumbo frame. It crosses only a path that also carries large values, whereas a
 * short message also crosses one whose MTU is too small.
 */
public record Padded<T extends Encodable>(T body) implements Encodable {
    private static final int PADDING_BYTES = 16 << 10;

    public static <T extends Encodable> Function<WireReader, Padded<T>> createDecoder(
            Function<WireReader, T> bodyDecoder) {
        return reader -> {
            var _ = reader.skip(reader.readVarInt());
            return new Padded<>(bodyDecoder.apply(reader));
        };
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeBytes(new byte[PADDING_BYTES]);
        body.encode(writer);
    }
}
