package dev.tessaline.core.store;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * Identifies a write across its attempts, so that it takes effect at most once.
 *
 * @param timeMicros no attempt takes a ballot below it, so only the key's history from this time on can hold the write
 */
public record RequestId(long timeMicros, long nonce) implements Encodable {
    public static RequestId decode(WireReader reader) {
        return new RequestId(reader.readLong(), reader.readLong());
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeLong(timeMicros);
        writer.writeLong(nonce);
    }
}
