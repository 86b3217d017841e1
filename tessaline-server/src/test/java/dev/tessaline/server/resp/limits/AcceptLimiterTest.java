package dev.tessaline.server.resp.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.server.transport.EventLoops;
import dev.tessaline.server.transport.Sockets;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class AcceptLimiterTest {
    private static final int CONNECTION_COUNT = 120;
    private static final int MAX_CLIENT_COUNT = 1;
    private static final int MAX_REFUSAL_COUNT = 32;
    /** Netty accepts this many connections before it passes any to the limiter. */
    private static final int ACCEPT_BATCH_SIZE = 16;

    /** Counts the accepted sockets that hold a descriptor. A closed one does until its selector has deregistered it. */
    private static final class CountingListener extends NioServerSocketChannel {
        private final List<SocketChannel> sockets = new ArrayList<>();
        private volatile int peakDescriptorCount;

        @Override
        protected int doReadMessages(List<Object> channels) throws IOException {
            SocketChannel socket = javaChannel().accept();
            if (socket == null) {
                return 0;
            }
            sockets.removeIf(accepted -> !accepted.isOpen() && !accepted.isRegistered());
            sockets.add(socket);
            peakDescriptorCount = Math.max(peakDescriptorCount, sockets.size());
            channels.add(new NioSocketChannel(this, socket));
            return 1;
        }
    }

    @Test
    void countsARefusedConnectionUntilItsDescriptorIsReleased() throws Exception {
        EventLoopGroup listenerLoop = EventLoops.createGroup("listener", 1);
        EventLoopGroup connectionLoop = EventLoops.createGroup("connection", 1);
        CountingListener listener = new CountingListener();
        CountDownLatch refusals = new CountDownLatch(CONNECTION_COUNT);
        try {
            new ServerBootstrap()
                    .group(listenerLoop, connectionLoop)
                    .channelFactory((ChannelFactory<CountingListener>) () -> listener)
                    .option(ChannelOption.AUTO_READ, false)
                    .handler(new AcceptLimiter(MAX_CLIENT_COUNT))
                    .childHandler(Sockets.createInitializer(channel -> refuseSlowly(channel, refusals)))
                    .bind(InetAddress.getLoopbackAddress(), 0)
                    .sync();
            InetSocketAddress address = listener.localAddress();
            for (int index = 0; index < CONNECTION_COUNT; index++) {
                new Socket(address.getAddress(), address.getPort()).close();
            }
            listener.config().setAutoRead(true);

            assertThat(refusals.await(60, TimeUnit.SECONDS)).isTrue();
            assertThat(listener.peakDescriptorCount)
                    .isLessThanOrEqualTo(MAX_CLIENT_COUNT + MAX_REFUSAL_COUNT + ACCEPT_BATCH_SIZE);
        } finally {
            listenerLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
            connectionLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }

    /** The delay keeps the task queue of the channel's loop filled, so that the loop does not select. */
    private static void refuseSlowly(Channel channel, CountDownLatch refusals) {
        LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
        var _ = channel.close();
        refusals.countDown();
    }
}
