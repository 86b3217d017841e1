package dev.tessaline.server.transport;

import dev.tessaline.server.system.NativeSocket;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoEvent;
import io.netty.channel.nio.NioIoOps;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.SocketChannel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A socket whose ordinary reads and writes can bypass Netty's pipeline, its buffer pool and the locks of NIO, which with many
 * connections cost a cache miss each. The end of input, output that has to wait, and everything else still use the pipeline. The
 * added methods are confined to the channel's loop. See journal/direct-sockets.md.
 */
public final class DirectSocketChannel extends NioSocketChannel {
    /** Holds all that a busy peer sends in a turn. A read that ends within a frame falls back to the pipeline. */
    private static final int INPUT_BUFFER_BYTES = 256 << 10;

    private static final int MAX_READS_PER_EVENT = 16;

    private static final FastThreadLocal<InputBuffer> INPUT_BUFFERS = new FastThreadLocal<>() {
        @Override
        protected InputBuffer initialValue() {
            ByteBuf bytes = ByteBufAllocator.DEFAULT.directBuffer(INPUT_BUFFER_BYTES, INPUT_BUFFER_BYTES);
            return new InputBuffer(
                    bytes,
                    MemorySegment.ofBuffer(bytes.nioBuffer(0, INPUT_BUFFER_BYTES)),
                    NativeSocket.createCallState());
        }

        @Override
        protected void onRemoval(InputBuffer buffer) {
            buffer.bytes.release();
        }
    };

    /** Takes the place of {@code channelRead}. */
    public interface InputHandler {
        /** The loop reuses {@code input} for the next read of any channel, so the handler must copy what it has not consumed. */
        void handleSharedInput(ByteBuf input);
    }

    /** Accepts {@link DirectSocketChannel}s. */
    public static final class Listener extends NioServerSocketChannel {
        @Override
        protected int doReadMessages(List<Object> channels) throws IOException {
            SocketChannel socket = javaChannel().accept();
            if (socket == null) {
                return 0;
            }
            try {
                channels.add(new DirectSocketChannel(this, socket));
                return 1;
            } catch (RuntimeException e) {
                socket.close();
                throw e;
            }
        }
    }

    /** {@code memory} is the content of {@code bytes}. */
    private record InputBuffer(ByteBuf bytes, MemorySegment memory, MemorySegment callState) {}

    private @Nullable InputHandler inputHandler;
    private int maxReadBytes;
    private boolean directInputSuspended;

    /** Valid from {@link #tryEnableDirectIo} until the close. */
    private int descriptor = NativeSocket.NO_DESCRIPTOR;

    private boolean mayHaveQueuedOutput = true;

    public DirectSocketChannel() {}

    private DirectSocketChannel(Channel parent, SocketChannel socket) {
        super(parent, socket);
    }

    /** Call it once the pipeline is complete. Returns false with TLS, which needs the pipeline. No other handler may transform the bytes. */
    public boolean tryEnableDirectIo(InputHandler handler, int newMaxReadBytes) {
        if (pipeline().get(SslHandler.class) == null) {
            descriptor = NativeSocket.getDescriptor(javaChannel());
        }
        inputHandler = handler;
        maxReadBytes = Math.min(newMaxReadBytes, INPUT_BUFFER_BYTES);
        return descriptor != NativeSocket.NO_DESCRIPTOR;
    }

    /** Returns how many of the first {@code length} bytes the kernel has accepted. The caller writes the rest to the pipeline, and must flush all that it writes there before the next call. */
    public int trySendBytes(byte[] bytes, int length) {
        if (mayHaveQueuedOutput) {
            ChannelOutboundBuffer queue = unsafe().outboundBuffer();
            mayHaveQueuedOutput = queue == null || queue.totalPendingWriteBytes() > 0;
        }
        return descriptor == NativeSocket.NO_DESCRIPTOR || mayHaveQueuedOutput
                ? 0
                : NativeSocket.sendBytes(descriptor, bytes, length);
    }

    /** While {@code suspended}, all input passes through the pipeline. */
    void setDirectInputSuspended(boolean suspended) {
        directInputSuspended = suspended;
    }

    /** Has the result of {@link #isActive}, without reading NIO's objects. */
    public boolean isConnected() {
        return descriptor != NativeSocket.NO_DESCRIPTOR || isActive();
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer queue) throws Exception {
        mayHaveQueuedOutput = true;
        super.doWrite(queue);
    }

    @Override
    protected void doClose() throws Exception {
        descriptor = NativeSocket.NO_DESCRIPTOR;
        super.doClose();
    }

    @Override
    protected AbstractNioUnsafe newUnsafe() {
        return new NioByteUnsafe() {
            @Override
            public void handle(IoRegistration registration, IoEvent event) {
                if (((NioIoEvent) event).ops().value() != NioIoOps.READ.value() || !tryReadDirectly()) {
                    super.handle(registration, event);
                }
            }
        };
    }

    private boolean readsDirectly() {
        return descriptor != NativeSocket.NO_DESCRIPTOR && !directInputSuspended;
    }

    /** Returns false if the pipeline has to read. */
    private boolean tryReadDirectly() {
        InputHandler handler = inputHandler;
        if (handler == null || !readsDirectly()) {
            return false;
        }
        InputBuffer buffer = INPUT_BUFFERS.get();
        try {
            for (int count = 0; count < MAX_READS_PER_EVENT; count++) {
                int length = NativeSocket.receiveBytes(descriptor, buffer.memory, maxReadBytes, buffer.callState);
                if (length <= 0) {
                    return length == NativeSocket.WOULD_BLOCK;
                }
                handler.handleSharedInput(buffer.bytes.setIndex(0, length));
                if (length < maxReadBytes || !readsDirectly() || !config().isAutoRead()) {
                    break;
                }
            }
        } catch (IOException | RuntimeException | Error e) {
            // The kernel reports a reset only once, so the pipeline would take it for the end of input.
            pipeline().fireExceptionCaught(e);
        }
        return true;
    }
}
