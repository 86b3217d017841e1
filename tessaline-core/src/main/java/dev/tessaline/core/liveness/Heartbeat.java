package dev.tessaline.core.liveness;

import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * Shows that the sending process was running.
 *
 * @param uptimeMillis the sender's monotonic time when it sent the heartbeat
 * @param replyRequested whether this is a probe, which the receiver answers with a heartbeat
 */
record Heartbeat(long uptimeMillis, boolean replyRequested) implements Message {
    static final int TYPE = 32;

    static Heartbeat decode(WireReader reader) {
        return new Heartbeat(reader.readVarLong(), reader.readBoolean());
    }

    @Override
    public int getType() {
        return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarLong(uptimeMillis);
        writer.writeBoolean(replyRequested);
    }
}
