package dev.tessaline.core.wire;

/** A request or reply without fields. */
public enum Empty implements Encodable {
    INSTANCE;

    public static Empty decode(WireReader reader) {
        return INSTANCE;
    }

    @Override
    public void encode(WireWriter writer) {}
}
