package dev.tessaline.server.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DirectSocketChannelTest {
    private static final byte[] ONE_BYTE = {1};

    private final EventLoopGroup loop = EventLoops.createGroup("test", 1);
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    private final Socket client = new Socket();
    private DirectSocketChannel channel;

    @BeforeEach
    void connect() throws Exception {
        var accepted = new CompletableFuture<DirectSocketChannel>();
        client.setSoTimeout(30_000);
        client.connect(new ServerBootstrap()
                .group(loop)
                .channel(EventLoops.SERVER_CHANNEL)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(Sockets.createInitializer(child -> {
                    var direct = (DirectSocketChannel) child;
                    direct.pipeline().addLast(new EventRecorder());
                    var _ = direct.tryEnableDirectIo(input -> events.add("direct " + input.toString(US_ASCII)), 4);
                    accepted.complete(direct);
                }))
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel()
                .localAddress());
        channel = accepted.get(30, TimeUnit.SECONDS);
    }

    @AfterEach
    void close() throws IOException {
        client.close();
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void inputArrivesInChunksAndItsEndThroughThePipeline() throws Exception {
        client.getOutputStream().write("abcdefghij".getBytes(US_ASCII));
        client.shutdownOutput();

        assertThat(new String[] {takeEvent(), takeEvent(), takeEvent(), takeEvent()})
                .containsExactly("direct abcd", "direct efgh", "direct ij", "end of input");
    }

    @Test
    void resetIsAnErrorAndNoEndOfInput() throws Exception {
        client.setSoLinger(true, 0);
        client.close();

        assertThat(takeEvent()).isEqualTo("error");
    }

    @Test
    void directOutputNeverOvertakesQueuedOutput() throws Exception {
        int queuedBytes = 32 << 20;
        int readBytes = 32 << 10;
        assertThat(callOnLoop(() -> channel.trySendBytes(ONE_BYTE, 1))).isEqualTo(1);
        assertThat(client.getInputStream().read()).isEqualTo(1);

        assertThat(callOnLoop(() -> {
                    var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[queuedBytes]));
                    // The loop writes nothing during this task, so these reads free space in the kernel's buffer.
                    int sentBytes = 0;
                    for (int count = 0; count < 16; count++) {
                        client.getInputStream().skipNBytes(readBytes);
                        sentBytes += channel.trySendBytes(ONE_BYTE, 1);
                    }
                    return sentBytes;
                }))
                .isZero();

        client.getInputStream().skipNBytes(queuedBytes - 16 * readBytes);
        assertThat(callOnLoop(() -> channel.trySendBytes(ONE_BYTE, 1))).isEqualTo(1);
    }

    @Test
    void closedChannelNoLongerUsesItsDescriptor() throws Exception {
        assertThat(callOnLoop(() -> channel.trySendBytes(ONE_BYTE, 1))).isEqualTo(1);

        assertThat(callOnLoop(() -> {
                    var _ = channel.close();
                    return channel.trySendBytes(ONE_BYTE, 1);
                }))
                .isZero();
        assertThat(callOnLoop(channel::isConnected)).isFalse();
    }

    private <T> T callOnLoop(Callable<T> task) throws Exception {
        return loop.submit(task).get(30, TimeUnit.SECONDS);
    }

    private String takeEvent() throws InterruptedException {
        return events.poll(30, TimeUnit.SECONDS);
    }

    private final class EventRecorder extends ChannelInboundHandlerAdapter {
        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof ChannelInputShutdownEvent) {
                events.add("end of input");
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            events.add(cause instanceof IOException ? "error" : cause.toString());
            var _ = context.close();
        }
    }
}
