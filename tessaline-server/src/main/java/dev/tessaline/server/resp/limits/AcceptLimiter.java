package dev.tessaline.server.resp.limits;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Stops a listener while it has too many open connections, so that further ones wait in the kernel without a descriptor. A
 * refused client holds one until it has got its error, which with TLS takes a handshake. Confined to the listener's loop.
 */
@ChannelHandler.Sharable
public final class AcceptLimiter extends ChannelInboundHandlerAdapter {
    private static final int MAX_CONCURRENT_REFUSALS = 32;

    private final int maxClientCount;
    private final List<Channel> listeners = new ArrayList<>();
    private int openCount;

    public AcceptLimiter(int maxClientCount) {
        this.maxClientCount = maxClientCount;
    }

    /** The listeners that share a limit must have the same event loop. */
    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        listeners.add(context.channel());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        addOpenConnections(1);
        Channel channel = (Channel) message;
        var _ = channel.closeFuture().addListener(_ -> releaseAfterSelect(context, channel));
        context.fireChannelRead(message);
    }

    /** A closed socket keeps its descriptor until its loop selects again. A scheduled task runs after that; a queued one may not. */
    private void releaseAfterSelect(ChannelHandlerContext context, Channel channel) {
        Runnable release = () -> context.executor().execute(() -> addOpenConnections(-1));
        var _ = channel.eventLoop().schedule(release, 0, TimeUnit.NANOSECONDS);
    }

    private void addOpenConnections(int count) {
        openCount += count;
        listeners.forEach(
                listener -> listener.config().setAutoRead(openCount - MAX_CONCURRENT_REFUSALS < maxClientCount));
    }
}
