package dev.tessaline.core.node.identity;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** The name by which an operator states which cluster a node is meant for. {@code text} is empty if there is none. */
public record ClusterName(String text) implements Encodable {
    public static final ClusterName NONE = new ClusterName("");

    public ClusterName {
        if (!text.isEmpty()) {
            Member.checkName("cluster name", text);
        }
    }

    public static ClusterName decode(WireReader reader) {
        return new ClusterName(reader.readString());
    }

    public boolean isSet() {
        return !text.isEmpty();
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeString(text);
    }

    @Override
    public String toString() {
        return isSet() ? "'" + text + "'" : "not set";
    }
}
