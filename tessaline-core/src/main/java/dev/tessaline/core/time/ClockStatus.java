package dev.tessaline.core.time;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * How a node's wall clock relates to cluster time. Layout: {@code established:1 offsetMillis:8}.
 *
 * @param established whether the node has an exact cluster time
 * @param offsetMillis the wall clock minus cluster time; if two racks disagree, minus the more distant of their times
 */
public record ClockStatus(boolean established, long offsetMillis) implements Encodable {
    public static ClockStatus decode(WireReader reader) {
        return new ClockStatus(reader.readBoolean(), reader.readLong());
    }

    /** Returns whether the offset exceeds one second, so that an operator should check the node's wall clock. */
    public boolean isSkewed() {
        return Math.abs(offsetMillis) > TimeEstimate.TOLERANCE_MICROS / 1000;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeBoolean(established);
        writer.writeLong(offsetMillis);
    }
}
