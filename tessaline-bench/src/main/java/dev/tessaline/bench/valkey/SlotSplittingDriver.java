package dev.tessaline.bench.valkey;

import dev.tessaline.bench.load.Driver;
import dev.tessaline.bench.load.Request;
import dev.tessaline.core.ring.KeyTokens;
import io.netty.channel.EventLoop;

/** Sends a read of several keys as one command per hash slot, as Valkey's cluster clients must. */
public record SlotSplittingDriver(Driver delegate) implements Driver {
    @Override
    public Session openSession(EventLoop loop) {
        Session session = delegate.openSession(loop);
        return new Session() {
            @Override
            public void send(Request request) {
                if (request.getKeyCount() == 1) {
                    session.send(request);
                } else {
                    request.splitByNode(KeyTokens::computeSlot).values().forEach(session::send);
                }
            }

            @Override
            public void flush() {
                session.flush();
            }
        };
    }
}
