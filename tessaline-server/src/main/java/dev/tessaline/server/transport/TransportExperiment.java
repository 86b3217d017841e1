package dev.tessaline.server.transport;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.uring.IoUringBufferRingConfig;
import io.netty.channel.uring.IoUringFixedBufferRingAllocator;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUringIoHandlerConfig;
import org.jspecify.annotations.Nullable;

/** The system properties that select the variants measured in journal/transport.md. The defaults change nothing. */
public final class TransportExperiment {
    enum Kind {
        NIO,
        EPOLL,
        IO_URING,
        IO_URING_MULTISHOT
    }

    enum Pacing {
        TASK,
        AFTER_FLUSH,
        EVERY_TURN
    }

    static final Kind KIND = Kind.valueOf(System.getProperty("tessaline.transport", "NIO"));
    static final Pacing PACING = Pacing.valueOf(System.getProperty("tessaline.pacing", "TASK"));
    static final long MIN_TURN_NANOS = 1000 * Long.getLong("tessaline.turnMicros", 250);
    static final boolean USES_IO_URING = selectByKind(false, false, true);
    public static final @Nullable Short BUFFER_GROUP_ID =
            KIND == Kind.IO_URING_MULTISHOT ? Short.valueOf((short) 0) : null;

    private TransportExperiment() {}

    static <T> T selectByKind(T nio, T epoll, T ioUring) {
        return switch (KIND) {
            case NIO -> nio;
            case EPOLL -> epoll;
            case IO_URING, IO_URING_MULTISHOT -> ioUring;
        };
    }

    static IoHandlerFactory createHandlerFactory() {
        return switch (KIND) {
            case NIO -> NioIoHandler.newFactory();
            case EPOLL -> EpollIoHandler.newFactory();
            case IO_URING -> IoUringIoHandler.newFactory(1024);
            case IO_URING_MULTISHOT ->
                IoUringIoHandler.newFactory(new IoUringIoHandlerConfig()
                        .setRingSize(1024)
                        .setBufferRingConfig(IoUringBufferRingConfig.builder()
                                .bufferGroupId((short) 0)
                                .bufferRingSize((short) 256)
                                .batchSize(128)
                                .allocator(new IoUringFixedBufferRingAllocator(64 << 10))
                                .build()));
        };
    }
}
