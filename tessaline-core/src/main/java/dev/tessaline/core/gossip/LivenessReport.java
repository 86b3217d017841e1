package dev.tessaline.core.gossip;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * What one process says about liveness. It changes only with a verdict, and is never persisted.
 *
 * @param incarnation raised by the process to refute all accusations against it
 * @param stopped whether the process has announced its own stop
 * @param accusations the nodes that the process finds silent
 */
public record LivenessReport(int incarnation, boolean stopped, List<Accusation> accusations) implements Encodable {
    /** With this many accusations, the largest member and its report still fit one datagram. */
    public static final int MAX_ACCUSATION_COUNT = 32;

    public static final LivenessReport EMPTY = new LivenessReport(0, false, List.of());

    public LivenessReport {
        if (accusations.size() > MAX_ACCUSATION_COUNT) {
            throw new IllegalArgumentException("a report holds at most %d accusations, got %d"
                    .formatted(MAX_ACCUSATION_COUNT, accusations.size()));
        }
        accusations = List.copyOf(new LinkedHashSet<>(accusations));
    }

    static LivenessReport decode(WireReader reader) {
        return new LivenessReport(reader.readVarInt(), reader.readBoolean(), reader.readList(Accusation::decode));
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarInt(incarnation);
        writer.writeBoolean(stopped);
        writer.writeList(accusations);
    }
}
