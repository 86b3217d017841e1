package dev.tessaline.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds connections that should be short by closing the oldest, so that idle ones cannot lock out a new one. Confined to one
 * event loop.
 */
public final class EvictingChannelSet {
    private final SequencedSet<Channel> channels = new LinkedHashSet<>();
    private final ChannelFutureListener closeListener = closed -> channels.remove(closed.channel());
    private final int maxCount;

    public EvictingChannelSet(int maxCount) {
        this.maxCount = maxCount;
    }

    /** Counts {@code channel} until it closes or is removed. */
    public void addChannel(Channel channel) {
        if (channels.size() >= maxCount) {
            var _ = channels.removeFirst().close();
        }
        channels.add(channel);
        var _ = channel.closeFuture().addListener(closeListener);
    }

    void removeChannel(Channel channel) {
        channels.remove(channel);
        var _ = channel.closeFuture().removeListener(closeListener);
    }
}
