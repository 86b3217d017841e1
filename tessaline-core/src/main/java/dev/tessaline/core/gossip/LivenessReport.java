package dev.tessaline.core.gossip;

import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one process says about liveness. It changes only with a verdict or a slot report, and is never persisted.
 *
 * @param incarnation raised by the process to refute all accusations against it
 * @param stopped whether the process has announced its own stop
 * @param accusations the nodes that the process finds silent
 * @param slotReport null until the process has published one; its presence is encoded as a flag beside {@code stopped}
 */
public record LivenessReport(
        int incarnation,
        boolean stopped,
        List<Accusation> accusations,
        @Nullable SlotReport slotReport) implements Encodable {
    /** The most that earlier releases publish, for members without a healing record. */
    public static final int MAX_ACCUSATION_COUNT = 32;

    /** With this many accusations, the largest member and its report still fit one datagram. */
    public static final int MAX_PUBLISHED_ACCUSATION_COUNT = 28;

    public static final LivenessReport EMPTY = new LivenessReport(0, false, List.of());

    private static final int STOPPED_FLAG = 1;
    private static final int SLOT_REPORT_FLAG = 2;

    public LivenessReport {
        if (accusations.size() > MAX_ACCUSATION_COUNT) {
            throw new IllegalArgumentException("a report holds at most %d accusations, got %d"
                    .formatted(MAX_ACCUSATION_COUNT, accusations.size()));
        }
        accusations = List.copyOf(new LinkedHashSet<>(accusations));
    }

    public LivenessReport(int incarnation, boolean stopped, List<Accusation> accusations) {
        this(incarnation, stopped, accusations, null);
    }

    LivenessReport withSlotReport(@Nullable SlotReport newReport) {
        return new LivenessReport(incarnation, stopped, accusations, newReport);
    }

    static LivenessReport decode(WireReader reader) {
        int incarnation = reader.readVarInt();
        int flags = reader.readVarInt(STOPPED_FLAG | SLOT_REPORT_FLAG);
        return new LivenessReport(
                incarnation,
                (flags & STOPPED_FLAG) != 0,
                reader.readList(Accusation::decode),
                (flags & SLOT_REPORT_FLAG) != 0 ? SlotReport.decode(reader) : null);
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarInt(incarnation);
        writer.writeVarInt((stopped ? STOPPED_FLAG : 0) | (slotReport != null ? SLOT_REPORT_FLAG : 0));
        writer.writeList(accusations);
        if (slotReport != null) {
            slotReport.encode(writer);
        }
    }
}
