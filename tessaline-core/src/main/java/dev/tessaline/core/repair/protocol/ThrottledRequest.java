package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.function.Function;

/** A request that waits for the source's throttle. */
public record ThrottledRequest<Q extends Encodable>(Priority priority, Q body) implements Encodable {
    static <Q extends Encodable> Function<WireReader, ThrottledRequest<Q>> createDecoder(
            Function<WireReader, Q> bodyDecoder) {
        return reader -> new ThrottledRequest<>(reader.readEnum(Priority.values()), bodyDecoder.apply(reader));
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeEnum(priority);
        body.encode(writer);
    }
}
