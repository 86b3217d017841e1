package dev.tessaline.core.readiness;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * How the requests of a node fared in one second.
 *
 * @param share the share of its usual load that it accepted
 * @param eventCount the number of its rounds or queries, and of its stores
 * @param delayMicros the sum of the mean wait for a data loop, the mean request and the mean local store. On a node
 *     that coordinates nothing, the mean local query stands for the request.
 */
record LoadSample(int share, long eventCount, long delayMicros, boolean hasFinishedRounds, boolean hasFailedRounds)
        implements Encodable {
    static final LoadSample NONE = new LoadSample(0, 0, 0, false, false);

    static LoadSample decode(WireReader reader) {
        return new LoadSample(
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readBoolean(),
                reader.readBoolean());
    }

    LoadSample withShare(int newShare) {
        return new LoadSample(newShare, eventCount, delayMicros, hasFinishedRounds, hasFailedRounds);
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarInt(share);
        writer.writeVarLong(eventCount);
        writer.writeVarLong(delayMicros);
        writer.writeBoolean(hasFinishedRounds);
        writer.writeBoolean(hasFailedRounds);
    }
}
