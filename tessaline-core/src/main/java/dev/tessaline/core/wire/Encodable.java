package dev.tessaline.core.wire;

/** A value with a binary encoding. By convention its class has a static {@code decode(WireReader)} method. */
@FunctionalInterface
public interface Encodable {
    void encode(WireWriter writer);

    default byte[] toBytes() {
        WireWriter writer = new WireWriter();
        encode(writer);
        return writer.toByteArray();
    }
}
