package dev.tessaline.bench.resp;

import dev.tessaline.core.ring.NodeAddress;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One pipelined connection. Every command gets exactly one reply: when the connection fails or its oldest command times
 * out, the outstanding commands get a synthetic {@code DISCONNECTED} or {@code TIMEOUT} error. Confined to its event
 * loop.
 */
final class RespConnection extends ByteToMessageDecoder {
    private static final long TIMEOUT_CHECK_MILLIS = 250;
    private static final int INITIAL_BUFFER_BYTES = 16 << 10;
    private static final int CRLF = ('\r' << 8) | '\n';

    private enum State {
        CONNECTING,
        READY,
        CLOSED
    }

    private record PendingCommand(long sendNanos, Consumer<RespReply> handler) {}

    private final RespSettings settings;
    private final Runnable capacityListener;
    private final Queue<PendingCommand> pendingCommands = new ArrayDeque<>();
    private State state = State.CONNECTING;
    private String closeReason = "DISCONNECTED the server closed the connection";
    private @Nullable Channel channel;
    private @Nullable ByteBuf output;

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
        return pendingCommands.size();
    }

    void sendText(Consumer<RespReply> handler, String... arguments) {
        send(
                handler,
                Stream.of(arguments)
                        .map(text -> text.getBytes(StandardCharsets.UTF_8))
                        .toArray(byte[][]::new));
    }

    /** Buffers a command until {@link #flush}. */
    void send(Consumer<RespReply> handler, byte[]... arguments) {
        if (output == null) {
            output = Objects.requireNonNull(channel).alloc().directBuffer(INITIAL_BUFFER_BYTES);
        }
        writeDecimal(output.writeByte('*'), arguments.length).writeShort(CRLF);
        for (byte[] argument : arguments) {
            writeDecimal(output.writeByte('$'), argument.length)
                    .writeShort(CRLF)
                    .writeBytes(argument)
                    .writeShort(CRLF);
        }
        pendingCommands.add(new PendingCommand(System.nanoTime(), handler));
    }

    void flush() {
        ByteBuf buffer = output;
        if (buffer != null && channel != null) {
            output = null;
            var _ = channel.writeAndFlush(buffer, channel.voidPromise());
        }
    }

    void close(String reason) {
        if (state == State.CLOSED) {
            return;
        }
        state = State.CLOSED;
        closeReason = reason;
        if (output != null) {
            output.release();
            output = null;
        }
        if (channel != null) {
            var _ = channel.close();
        }
        while (!pendingCommands.isEmpty()) {
            pendingCommands.remove().handler().accept(new RespReply.Failure(reason));
        }
        capacityListener.run();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
        while (state != State.CLOSED) {
            RespReply reply = RespReply.decode(input.markReaderIndex(), 0);
            if (reply == null) {
                input.resetReaderIndex();
                capacityListener.run();
                return;
            }
            pendingCommands.remove().handler().accept(reply);
        }
        input.skipBytes(input.readableBytes());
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
                watchChannel(connecting.channel());
                sendHandshake();
            } else {
                close("DISCONNECTED " + result.cause().getMessage());
            }
        });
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
        // The driver polls the slot map and needs no MOVED. The reply is ignored, so that Redis can be measured too.
        sendText(_ -> {}, "CLIENT", "NO-REDIRECT", "ON");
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
        PendingCommand oldest = pendingCommands.peek();
        if (oldest != null
                && System.nanoTime() - oldest.sendNanos() > settings.timeout().toNanos()) {
            close("TIMEOUT no reply within %d ms".formatted(settings.timeout().toMillis()));
        }
    }

    private static ByteBuf writeDecimal(ByteBuf buffer, int number) {
        return (number < 10 ? buffer : writeDecimal(buffer, number / 10)).writeByte('0' + number % 10);
    }
}
