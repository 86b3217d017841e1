package dev.tessaline.core.time;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.wire.Empty;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;
import java.util.OptionalLong;

/**
 * A node's clocks at one instant. Layout: {@code wallTimeMicros:8 hasClusterTime:1 clusterTimeMicros:8?
 * rememberedTimesMicros:list bootTimeMicros:8}.
 *
 * @param clusterTimeMicros empty if the process has never had an exact cluster time
 * @param rememberedTimesMicros the {@link RememberedTime}
 */
record ClockReading(
        long wallTimeMicros, OptionalLong clusterTimeMicros, List<Long> rememberedTimesMicros, long bootTimeMicros)
        implements Encodable {
    static final RpcMethod<Empty, ClockReading> READ_CLOCKS =
            new RpcMethod<>(33, Lane.DATAGRAM, Empty::decode, ClockReading::decode);

    static ClockReading decode(WireReader reader) {
        long wallTimeMicros = readTime(reader);
        OptionalLong clusterTimeMicros =
                reader.readBoolean() ? OptionalLong.of(readTime(reader)) : OptionalLong.empty();
        return new ClockReading(
                wallTimeMicros, clusterTimeMicros, reader.readList(ClockReading::readTime), readTime(reader));
    }

    private static long readTime(WireReader reader) {
        return Math.clamp(reader.readLong(), -TimeBounds.MAX_MICROS, TimeBounds.MAX_MICROS);
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeLong(wallTimeMicros);
        writer.writeBoolean(clusterTimeMicros.isPresent());
        clusterTimeMicros.ifPresent(writer::writeLong);
        writer.writeVarInt(rememberedTimesMicros.size());
        rememberedTimesMicros.forEach(writer::writeLong);
        writer.writeLong(bootTimeMicros);
    }
}
