package dev.tessaline.core.ownership.status;

import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.Comparator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Unfinished ownership work on one range.
 *
 * @param peer the node that the work waits for, or {@link NodeId#NONE}
 * @param ageMillis the time since work of this kind began
 * @param blocked whether it has waited for seconds on something other than a queue or a progressing transfer
 * @param cause what it waits for, and after a semicolon the operator's remedy, which is dropped unless it is blocked
 */
public record MoveStatus(MoveKind kind, TokenRange range, NodeId peer, long ageMillis, boolean blocked, String cause)
        implements Encodable {
    public static final Comparator<MoveStatus> MOST_URGENT_FIRST = Comparator.comparing(MoveStatus::blocked)
            .thenComparingLong(MoveStatus::ageMillis)
            .reversed();
    private static final Pattern ADVICE_SEPARATOR = Pattern.compile("; ");

    public MoveStatus {
        cause = blocked ? cause : splitCause(cause)[0];
    }

    private static String[] splitCause(String cause) {
        return ADVICE_SEPARATOR.split(cause, 2);
    }

    public String getCauseWithoutAdvice() {
        return splitCause(cause)[0];
    }

    public @Nullable String getAdvice() {
        String[] parts = splitCause(cause);
        return parts.length > 1 ? parts[1] : null;
    }

    public static MoveStatus decode(WireReader reader) {
        return new MoveStatus(
                reader.readEnum(MoveKind.values()),
                TokenRange.decode(reader),
                NodeId.decode(reader),
                reader.readVarLong(),
                reader.readBoolean(),
                reader.readString());
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeEnum(kind);
        range.encode(writer);
        peer.encode(writer);
        writer.writeVarLong(ageMillis);
        writer.writeBoolean(blocked);
        writer.writeString(cause);
    }
}
