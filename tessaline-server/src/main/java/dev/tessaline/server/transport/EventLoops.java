package dev.tessaline.server.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The threads of a node: one control loop and a fixed number of data loops. */
public final class EventLoops implements AutoCloseable {
    public static final Class<? extends ServerSocketChannel> SERVER_CHANNEL = DirectSocketChannel.Listener.class;
    public static final Class<? extends SocketChannel> SOCKET_CHANNEL = DirectSocketChannel.class;
    static final Class<? extends DatagramChannel> DATAGRAM_CHANNEL = NioDatagramChannel.class;

    private final HandshakeExecutor proxyHandshakes;
    private final EventLoopGroup controlGroup;
    private final EventLoopGroup dataGroup;
    private final NettyEventLoop controlLoop;
    private final List<NettyEventLoop> dataLoops;

    public EventLoops(int dataLoopCount, Consumer<Throwable> fatalErrorHandler) {
        this(dataLoopCount, TurnPacer.DEFAULT_INDEPENDENT_TURN, fatalErrorHandler);
    }

    /**
     * Creates the loops.
     *
     * @param independentTurn the {@linkplain TurnPacer minimum turn} while clients send independently of their replies
     * @param fatalErrorHandler receives what a task throws, and should stop the process
     */
    public EventLoops(int dataLoopCount, Duration independentTurn, Consumer<Throwable> fatalErrorHandler) {
        controlGroup = createGroup("control", 1);
        dataGroup = createGroup("data", dataLoopCount);
        proxyHandshakes = new HandshakeExecutor(Math.ceilDiv(dataLoopCount, 2), dataGroup);
        controlLoop = new NettyEventLoop(controlGroup.next(), independentTurn, fatalErrorHandler);
        dataLoops = Stream.generate(dataGroup::next)
                .limit(dataLoopCount)
                .map(loop -> new NettyEventLoop(loop, independentTurn, fatalErrorHandler))
                .toList();
        // Netty starts a thread for its first task, and it would inherit the CPUs and the priority of the submitter.
        dataLoops.forEach(loop -> loop.getNettyLoop().submit(() -> {}).syncUninterruptibly());
    }

    public static EventLoopGroup createGroup(String name, int threadCount) {
        return new MultiThreadIoEventLoopGroup(threadCount, new DefaultThreadFactory(name), NioIoHandler.newFactory());
    }

    /** Returns the threads for TLS handshakes between proxies and nodes. They start on demand. */
    HandshakeExecutor getProxyHandshakes() {
        return proxyHandshakes;
    }

    public NettyEventLoop getControlLoop() {
        return controlLoop;
    }

    public List<NettyEventLoop> getDataLoops() {
        return dataLoops;
    }

    /** Returns the data loops as a group that assigns channels to them in turn. */
    public EventLoopGroup getDataGroup() {
        return dataGroup;
    }

    /** Closes every channel and waits for the threads to end. Must not be called from one of them. */
    @Override
    public void close() {
        dataGroup.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
        controlGroup.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
        proxyHandshakes.close();
    }
}
