package dev.tessaline.server.admin;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import java.util.Base64;
import java.util.function.Function;

/** An argument or a result of an {@link AdminOperation}. {@code base64} is its wire encoding. */
public record EncodedDocument(String base64) {
    public static EncodedDocument of(Encodable value) {
        return new EncodedDocument(Base64.getEncoder().encodeToString(value.toBytes()));
    }

    /** Throws {@link IllegalArgumentException} if {@code base64} is malformed. */
    public <T> T decodeValue(Function<WireReader, T> decoder) {
        try {
            return new WireReader(Base64.getDecoder().decode(base64)).read(decoder);
        } catch (WireFormatException | IllegalArgumentException failure) {
            throw new IllegalArgumentException(
                    "the argument must be encoded by the tessaline command of this release, got '%.64s'"
                            .formatted(base64),
                    failure);
        }
    }
}
