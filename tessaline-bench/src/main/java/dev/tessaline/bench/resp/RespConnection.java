package dev.tessaline.bench.resp;

import dev.tessaline.core.ring.NodeAddress;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One pipelined connection. Every command gets exactly one reply: when the connection fails or its oldest command times
 * out, the outstanding commands get a synthetic {@code DISCONNECTED} or {@code TIMEOUT} error. Confined to its event
 * loop.
 */
final class RespConnection extends SimpleChannelInboundHandler<ByteBuf> {
    private static final long TIMEOUT_CHECK_MILLIS = 250;

    private enum State {
        CONNECTING,
        READY,
        CLOSED
    }

    /** {@code commandCount} includes the commands of all earlier flushes. */
    private record Flush(long sendNanos, long commandCount) {}

    private final RespSettings settings;
    private final Runnable capacityListener;
    private final Queue<ReplyHandler> pendingHandlers = new ArrayDeque<>();
    private final Queue<Flush> flushes = new ArrayDeque<>();
    private final CommandBuffer output = new CommandBuffer();
    private final ByteBuf input = Unpooled.buffer();
    private State state = State.CONNECTING;
    private String closeReason = "DISCONNECTED the server closed the connection";
    private @Nullable Channel channel;
    private long replyCount;

    private RespConnection(RespSettings settings, Runnable capacityListener) {
        this.settings = settings;
        this.capacityListener = capacityListener;
    }

    /** Starts to connect. {@code capacityListener} runs when the connection is ready, has read replies, or closes. */
    static RespConnection open(EventLoop loop, NodeAddress address, RespSettings settings, Runnable capacityListener) {
        RespConnection connection = new RespConnection(settings, capacityListener);
        loop.execute(() -> connection.connect(loop, address));
        return connection;
    }

    boolean isReady() {
        return state == State.READY;
    }

    boolean isClosed() {
        return state == State.CLOSED;
    }

    String getCloseReason() {
        return closeReason;
    }

    int getPendingCount() {
        return pendingHandlers.size();
    }

    /** Buffers a command until {@link #flush}. */
    void sendText(ReplyHandler handler, String... arguments) {
        output.beginCommand(arguments.length);
        for (String argument : arguments) {
            output.writeArgument(argument.getBytes(StandardCharsets.UTF_8));
        }
        pendingHandlers.add(handler);
    }

    void send(RequestCommand command) {
        command.writeTo(output);
        pendingHandlers.add(command);
    }

    void flush() {
        if (!output.isEmpty() && channel != null && state != State.CLOSED) {
            flushes.add(new Flush(System.nanoTime(), replyCount + pendingHandlers.size()));
            var _ = channel.writeAndFlush(output.drain(channel.alloc()), channel.voidPromise());
        }
    }

    void close(String reason) {
        if (state == State.CLOSED) {
            return;
        }
        state = State.CLOSED;
        closeReason = reason;
        if (channel != null) {
            var _ = channel.close();
        }
        RespReply failure = new RespReply.Failure(reason);
        while (!pendingHandlers.isEmpty()) {
            pendingHandlers.remove().handleReply(failure);
        }
        capacityListener.run();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf received) {
        if (state == State.CLOSED) {
            return;
        }
        input.discardReadBytes().writeBytes(received);
        while (state != State.CLOSED && input.isReadable() && consumeReply()) {
            replyCount++;
        }
        capacityListener.run();
    }

    /** Returns false if the next reply is incomplete. */
    private boolean consumeReply() {
        int offset = input.readerIndex();
        int length = pendingHandlers.element().measureExpectedReply(input);
        if (length > 0) {
            input.skipBytes(length);
            pendingHandlers.remove().handleExpectedReply(input.array(), offset);
            return true;
        }
        RespReply reply = length < 0 ? null : RespReply.decode(input, 0);
        if (reply == null) {
            input.readerIndex(offset);
            return false;
        }
        pendingHandlers.remove().handleReply(reply);
        return true;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        close("DISCONNECTED " + cause);
    }

    private void connect(EventLoop loop, NodeAddress address) {
        ChannelFuture connecting = new Bootstrap()
                .group(loop)
                .channel(EpollSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int)
                        settings.timeout().toMillis())
                .handler(this)
                .connect(address.host(), address.port());
        channel = connecting.channel();
        connecting.addListener(result -> {
            if (result.isSuccess()) {
                addTlsHandler(connecting.channel(), address);
                watchChannel(connecting.channel());
                sendHandshake();
            } else {
                close("DISCONNECTED " + result.cause().getMessage());
            }
        });
    }

    private void addTlsHandler(Channel connected, NodeAddress address) {
        SslContext sslContext = settings.sslContext();
        if (sslContext != null) {
            SslHandler handler = sslContext.newHandler(connected.alloc(), address.host(), address.port());
            handler.setHandshakeTimeoutMillis(settings.timeout().toMillis());
            connected.pipeline().addFirst(handler);
        }
    }

    private void watchChannel(Channel connected) {
        Future<?> timer = connected
                .eventLoop()
                .scheduleWithFixedDelay(
                        this::closeIfTimedOut, TIMEOUT_CHECK_MILLIS, TIMEOUT_CHECK_MILLIS, TimeUnit.MILLISECONDS);
        connected.closeFuture().addListener(_ -> {
            timer.cancel(false);
            close(closeReason);
        });
    }

    private void sendHandshake() {
        String password = settings.password();
        if (password != null) {
            sendText(this::closeOnFailure, "AUTH", password);
        }
        if (!settings.followsRedirects()) {
            // Earlier releases redirect on the client port too. The reply is ignored, so that Redis can be measured
            // too.
            sendText(_ -> {}, "CLIENT", "NO-REDIRECT", "ON");
        }
        sendText(this::finishHandshake, "PING");
        flush();
    }

    private void finishHandshake(RespReply reply) {
        closeOnFailure(reply);
        if (state == State.CONNECTING) {
            state = State.READY;
        }
    }

    private void closeOnFailure(RespReply reply) {
        if (reply instanceof RespReply.Failure(String text)) {
            close(text);
        }
    }

    private void closeIfTimedOut() {
        flushes.removeIf(flush -> flush.commandCount() <= replyCount);
        Flush oldest = flushes.peek();
        if (oldest != null
                && System.nanoTime() - oldest.sendNanos() > settings.timeout().toNanos()) {
            close("TIMEOUT no reply within %d ms".formatted(settings.timeout().toMillis()));
        }
    }
}
