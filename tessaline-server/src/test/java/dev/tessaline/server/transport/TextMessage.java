package dev.tessaline.server.transport;

import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.wire.WireWriter;

record TextMessage(String text) implements Message {
    static final int TYPE = 200;

    @Override
    public int getType() {
        return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeString(text);
    }
}
