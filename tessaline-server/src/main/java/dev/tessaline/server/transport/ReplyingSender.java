package dev.tessaline.server.transport;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.messaging.Sender;
import java.util.function.Consumer;

/** The origin of a received message, with the path that replies take. */
record ReplyingSender(ProcessStamp stamp, FeatureLevel level, Consumer<Message> replyPath) implements Sender {
    @Override
    public ProcessStamp getStamp() {
        return stamp;
    }

    @Override
    public FeatureLevel getFeatureLevel() {
        return level;
    }

    @Override
    public void reply(Message message) {
        replyPath.accept(message);
    }
}
