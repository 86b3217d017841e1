package dev.tessaline.core.ownership.descriptor;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Arguments;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.Comparator;

/** An unfinished takeover of {@code rack} by {@code node}. It fences every entry of that rack with a lower term. */
public record Claim(Term term, int rack, NodeId node) implements Encodable {
    static final Comparator<Claim> ORDER =
            Comparator.comparing(Claim::term).thenComparingInt(Claim::rack).thenComparing(Claim::node);

    public Claim {
        Arguments.checkRange("rack", rack, 0, Member.RACK_COUNT - 1);
    }

    public static Claim decode(WireReader reader) {
        return new Claim(Term.decode(reader), reader.readByte(), NodeId.decode(reader));
    }

    @Override
    public void encode(WireWriter writer) {
        term.encode(writer);
        writer.writeByte(rack);
        node.encode(writer);
    }
}
