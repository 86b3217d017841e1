package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The reply to a request that waits for the source's throttle.
 *
 * @param result null if the request had not started when half of the request timeout had passed. The receiver then asks
 *     again, so a busy source never spends its rate on requests that have timed out.
 */
public record ThrottledReply<R extends Encodable>(@Nullable R result) implements Encodable {
    static <R extends Encodable> Function<WireReader, ThrottledReply<R>> createDecoder(
            Function<WireReader, R> resultDecoder) {
        return reader -> new ThrottledReply<>(reader.readNullable(resultDecoder));
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeNullable(result);
    }
}
