package dev.tessaline.core.gossip;

import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.wire.WireWriter;

/** Adds the encoded size of {@code message} to {@code sentBytes} when the transport encodes it. */
public record CountedMessage(Message message, Metrics.Counter sentBytes) implements Message {
    @Override
    public int getType() {
        return message.getType();
    }

    @Override
    public void encode(WireWriter writer) {
        int startSize = writer.size();
        message.encode(writer);
        sentBytes.add(writer.size() - startSize);
    }
}
