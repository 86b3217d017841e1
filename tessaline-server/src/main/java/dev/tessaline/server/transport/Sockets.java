package dev.tessaline.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** What the client, peer and HTTP ports share. */
public final class Sockets {
    private Sockets() {}

    /** Returns a child handler that passes each accepted channel to {@code acceptor}, on that channel's loop. */
    public static ChannelInitializer<Channel> createInitializer(Consumer<Channel> acceptor) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                acceptor.accept(channel);
            }
        };
    }

    /** Blocks until {@code binding} completes, and returns its channel. A failure names {@code purpose} and {@code address}. */
    public static Channel awaitBind(ChannelFuture binding, String purpose, InetSocketAddress address)
            throws BindException {
        Throwable cause = binding.awaitUninterruptibly().cause();
        if (cause != null) {
            throw new BindException("cannot listen for %s on %s:%d: %s; choose another --port or --listen"
                    .formatted(purpose, address.getHostString(), address.getPort(), cause.getMessage()));
        }
        return binding.channel();
    }
}
