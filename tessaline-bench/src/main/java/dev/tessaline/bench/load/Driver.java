package dev.tessaline.bench.load;

import io.netty.channel.EventLoop;

/** Connects the load generator to one kind of store. Its creator closes it, after the generator. */
public interface Driver {
    /** Opens the session of one generator thread. Called on {@code loop}. */
    Session openSession(EventLoop loop);

    /** Sends requests without blocking. Confined to its event loop. */
    interface Session {
        /** Sends or buffers a request, and later completes or fails it exactly once. */
        void send(Request request);

        /** Transmits the buffered requests. Called after each batch of {@link #send} calls. */
        void flush();
    }
}
