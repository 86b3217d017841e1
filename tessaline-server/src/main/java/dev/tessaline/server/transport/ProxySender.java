package dev.tessaline.server.transport;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.wire.WireFormatException;
import java.util.function.Consumer;

/** The origin of a message on a connection that has proved only the proxy secret. */
record ProxySender(
        ProcessStamp stamp, FeatureLevel level, Consumer<Message> replyPath, ProxyFlowControl.Account account)
        implements Sender {
    ProxySender {
        if (!stamp.nodeId().equals(NodeId.NONE) || stamp.generation() != 0) {
            throw new WireFormatException("a proxy must have no node id and generation 0, got %s and %d"
                    .formatted(stamp.nodeId(), stamp.generation()));
        }
    }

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

    @Override
    public boolean isProxy() {
        return true;
    }

    @Override
    public Cancellable reserveBytes(int sizeBytes) {
        return account.reserveBytes(sizeBytes);
    }
}
