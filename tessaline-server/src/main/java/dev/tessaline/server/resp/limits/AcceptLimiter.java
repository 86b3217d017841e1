package dev.tessaline.server.resp.limits;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Stops a listener while it has too many open connections, so that further ones wait in the kernel without a descriptor. A
 * refused client holds one until it has got its error, which with TLS takes a handshake. Confined to the listener's loop.
 */
public final class AcceptLimiter extends ChannelInboundHandlerAdapter {
    private static final int MAX_CONCURRENT_REFUSALS = 32;

    private final int maxClientCount;
    private int openCount;

    public AcceptLimiter(int maxClientCount) {
        this.maxClientCount = maxClientCount;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        addOpenConnections(context, 1);
        var _ = ((Channel) message)
                .closeFuture()
                .addListener(_ -> context.executor().execute(() -> addOpenConnections(context, -1)));
        context.fireChannelRead(message);
    }

    private void addOpenConnections(ChannelHandlerContext context, int count) {
        openCount += count;
        context.channel().config().setAutoRead(openCount - MAX_CONCURRENT_REFUSALS < maxClientCount);
    }
}
