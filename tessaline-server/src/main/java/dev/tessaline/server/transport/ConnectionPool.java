package dev.tessaline.server.transport;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.wire.WireWriter;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The peer connections of one event loop, to which it is confined. It opens a connection at the first message for a
 * destination and lane, and flushes each connection once per loop turn.
 */
final class ConnectionPool implements Transport {
    /** Messages for a destination are dropped for this long after its connection failed. */
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(50);

    /** A proxy's delay doubles up to this, because thousands of them would otherwise flood a node that starts. */
    private static final Duration MAX_PROXY_RECONNECT_DELAY = Duration.ofSeconds(1);

    /** A connection may always queue this much, so that frozen peers cannot starve the others. */
    private static final int RESERVED_QUEUE_BYTES = 16 << 10;

    private static final int REUSED_BUFFER_BYTES = 128 << 10;

    /** A few buffers may grow to this size, so that neither streaming nor a large batch allocates one per frame. */
    private static final int LARGE_BUFFER_BYTES = 2 << 20;

    private static final int LARGE_SPARE_FRAME_COUNT = 2;
    private static final int MAX_SPARE_FRAMES = 32;

    private final NetworkContext network;
    private final NettyEventLoop loop;
    private final int loopIndex;
    private final long queueLimitBytes;
    private final MessageDispatcher dispatcher;
    private final ProxyFlowControl proxyFlow;

    /** In a proxy, the last delay of each route whose last connection got no answer. */
    private final Map<Route, Duration> reconnectDelays = new HashMap<>();

    private final Map<Route, PeerConnection> outboundConnections = new HashMap<>();
    private final Map<Long, PeerConnection> sharedConnectionsByProcess = new HashMap<>();
    private final Set<PeerConnection> openConnections = new HashSet<>();
    private final Queue<PeerConnection> unflushedConnections = new ArrayDeque<>();
    private final ArrayDeque<WireWriter> spareFrames = new ArrayDeque<>();
    private final FrameCopier frameCopier = new FrameCopier(ByteBufAllocator.DEFAULT);
    private byte[] receiveBuffer = new byte[REUSED_BUFFER_BYTES];
    private Cancellable activityTimer = () -> {};
    private long queuedBytes;

    private record Route(Lane lane, NodeAddress destination) {}

    ConnectionPool(
            NetworkContext network, NettyEventLoop loop, int loopIndex, long queueLimitBytes, long proxyLimitBytes) {
        this.network = network;
        this.loop = loop;
        this.loopIndex = loopIndex;
        this.queueLimitBytes = queueLimitBytes;
        this.dispatcher = new MessageDispatcher(network.localProcess());
        this.proxyFlow = new ProxyFlowControl(proxyLimitBytes, network.monitor().getProxyPauses());
    }

    NettyEventLoop getLoop() {
        return loop;
    }

    @Override
    public void reportLoad(int requestCount, long roundTripNanos) {
        loop.getPacer().recordLoad(requestCount, roundTripNanos);
    }

    MessageDispatcher getDispatcher() {
        return dispatcher;
    }

    @Override
    public void send(Lane lane, NodeAddress destination, Message message) {
        PeerConnection connection = getConnection(new Route(lane, destination));
        if (!connection.isKeepAliveDue()) {
            connection = sharedConnectionsByProcess.getOrDefault(connection.getPeerProcessId(), connection);
        }
        connection.send(message);
    }

    @Override
    public void prepareConnection(Lane lane, NodeAddress destination, Consumer<Boolean> onDone) {
        var _ = getConnection(new Route(lane, destination)).getHandshakeEnd().thenAcceptAsync(onDone, loop);
    }

    private PeerConnection getConnection(Route route) {
        PeerConnection connection = outboundConnections.get(route);
        return connection == null ? openConnection(route) : connection;
    }

    /**
     * Two data loops that each connect to the other would need two writes per turn, one for requests and one for replies.
     * So once frames have identified both connections, the process with the higher id sends over the one that it accepted.
     */
    void handlePeerIdentified(PeerConnection connection, long peerProcessId) {
        if (connection.getLane() == Lane.DATA
                && peerProcessId < network.localProcess().getProcessId()
                && !outboundConnections.containsValue(connection)) {
            sharedConnectionsByProcess.put(peerProcessId, connection);
        }
    }

    private PeerConnection openConnection(Route route) {
        long openedNanos = System.nanoTime();
        PeerConnection connection = addConnection(route.lane(), closedConnection -> {
            if (route.lane() == Lane.DATA && !closedConnection.isNearIdleTimeout()) {
                network.disconnectedPeers().recordFailure(route.destination(), loop);
            }
            loop.schedule(
                    chooseReconnectDelay(route, closedConnection).minusNanos(System.nanoTime() - openedNanos),
                    () -> outboundConnections.remove(route, closedConnection));
        });
        outboundConnections.put(route, connection);
        network.resolver().resolve(route.destination(), loop, addresses -> {
            if (addresses.isEmpty()) {
                connection.close();
            } else {
                connect(connection, route, addresses.getFirst());
            }
        });
        return connection;
    }

    private Duration chooseReconnectDelay(Route route, PeerConnection closedConnection) {
        if (!network.localProcess().isProxy() || closedConnection.getPeerProcessId() != null) {
            reconnectDelays.remove(route);
            return RECONNECT_DELAY;
        }
        Duration delay = reconnectDelays.merge(
                route,
                RECONNECT_DELAY,
                (last, _) -> Collections.min(List.of(last.multipliedBy(2), MAX_PROXY_RECONNECT_DELAY)));
        return delay.minusNanos(ThreadLocalRandom.current().nextLong(delay.toNanos() / 2));
    }

    /** Lets the next message for any destination open a connection at once. Any thread may call this method. */
    void resetReconnectDelays() {
        loop.execute(() -> {
            reconnectDelays.clear();
            outboundConnections.values().removeIf(connection -> !openConnections.contains(connection));
        });
    }

    /** Closes the connections that this loop has opened to {@code destination}. Any thread may call this method. */
    void closeConnections(NodeAddress destination) {
        loop.execute(() -> Stream.of(Lane.values())
                .map(lane -> outboundConnections.get(new Route(lane, destination)))
                .filter(Objects::nonNull)
                .forEach(PeerConnection::close));
    }

    private void connect(PeerConnection connection, Route route, InetSocketAddress address) {
        connection.setTarget(new PeerConnection.Target(route.destination(), address));
        Handshake handshake = new Handshake(
                network,
                new Handshake.Purpose(
                        route.lane(), loopIndex, network.localProcess().isProxy()),
                (channel, result) -> startClientTls(channel, route.destination(), result, () -> {
                    network.disconnectedPeers().recordConnection(route.destination());
                    connection.startFrames();
                }));
        Bootstrap bootstrap = new Bootstrap()
                .group(loop.getNettyLoop())
                .channel(EventLoops.SOCKET_CHANNEL)
                .handler(handshake);
        InetAddress listenHost = network.settings().listenAddress().getAddress();
        // Binding reserves an ephemeral port for all destinations, and a crowded host runs out of them. So it is done
        // only for a loopback alias, whose connections firewall rules could not otherwise tell from 127.0.0.1.
        if (listenHost.isLoopbackAddress()
                && address.getAddress().isLoopbackAddress()
                && !listenHost.equals(InetAddress.getLoopbackAddress())) {
            bootstrap.localAddress(listenHost, 0);
        }
        connection.attachChannel(bootstrap.connect(address).channel());
    }

    /** Adds the TLS handler, if any, to an opened and authenticated {@code channel}, and then runs {@code onStarted}. */
    private void startClientTls(
            Channel channel, NodeAddress destination, Handshake.Result handshake, Runnable onStarted) {
        PeerNetworkSettings.Tls tls = network.settings().tls().get();
        if (tls == null) {
            onStarted.run();
        } else if (handshake.purpose().proxy()) {
            network.proxyHandshakes().addClientHandler(tls.clientContext(), channel, destination, () -> {
                var _ = channel.write(Unpooled.wrappedBuffer(handshake.sessionProof()));
                onStarted.run();
            });
        } else {
            channel.pipeline()
                    .addLast(tls.clientContext()
                            .newHandler(channel.alloc(), destination.host(), destination.getPeerPort()));
            onStarted.run();
        }
    }

    /** Completes the handshake of an accepted channel that is now registered with this loop. */
    void acceptChannel(Channel channel, Handshake.Result handshake) {
        boolean proxy = handshake.purpose().proxy();
        var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(handshake.localProof()));
        PeerNetworkSettings.Tls tls = network.settings().tls().get();
        if (tls != null && proxy) {
            // The handshakes of thousands of proxies would stall this loop for seconds.
            channel.pipeline()
                    .addLast(
                            Objects.requireNonNull(tls.proxyServerContext())
                                    .newHandler(
                                            channel.alloc(),
                                            network.proxyHandshakes().createExecutor(channel)),
                            new SessionProofCheck(handshake.sessionProof()));
        } else if (tls != null) {
            channel.pipeline()
                    .addLast(Objects.requireNonNull(tls.serverContext()).newHandler(channel.alloc()));
        }
        PeerConnection connection = addConnection(handshake.purpose().lane(), _ -> {});
        if (proxy) {
            connection.setProxyAccount(proxyFlow.openAccount(channel));
        }
        connection.attachChannel(channel);
        connection.startFrames();
    }

    private PeerConnection addConnection(Lane lane, Consumer<PeerConnection> onClosed) {
        if (openConnections.isEmpty()) {
            activityTimer = loop.scheduleRepeatedly(PeerConnection.CHECK_INTERVAL, this::checkConnections);
        }
        PeerConnection connection = new PeerConnection(this, network, lane, onClosed);
        openConnections.add(connection);
        network.monitor().addConnections(1);
        return connection;
    }

    void checkConnections() {
        List.copyOf(openConnections).forEach(PeerConnection::checkActivity);
    }

    void removeConnection(PeerConnection connection) {
        openConnections.remove(connection);
        sharedConnectionsByProcess.remove(connection.getPeerProcessId(), connection);
        network.monitor().addConnections(-1);
        if (openConnections.isEmpty()) {
            activityTimer.cancel();
        }
    }

    /** A connection may queue as much as is still free, so no peer takes more than half of the limit. */
    boolean hasQueueCapacity(long connectionQueuedBytes) {
        return connectionQueuedBytes < Math.max(RESERVED_QUEUE_BYTES, queueLimitBytes - queuedBytes);
    }

    void addQueuedBytes(long delta) {
        queuedBytes += delta;
    }

    /** Returns a buffer for the next frame of {@code connection}, which is flushed at the end of this loop turn. */
    WireWriter acquireFrame(PeerConnection connection) {
        if (unflushedConnections.isEmpty()) {
            loop.execute(this::flushConnections);
        }
        unflushedConnections.add(connection);
        return spareFrames.isEmpty() ? new WireWriter(1024, LargeFrameBudget.MIN_FRAME_BYTES) : spareFrames.pop();
    }

    void releaseFrame(WireWriter frame) {
        int maxBytes = spareFrames.size() < LARGE_SPARE_FRAME_COUNT ? LARGE_BUFFER_BYTES : REUSED_BUFFER_BYTES;
        if (spareFrames.size() < MAX_SPARE_FRAMES && frame.getBuffer().length <= maxBytes) {
            frame.truncate(0);
            spareFrames.push(frame);
        }
    }

    /** See {@link FrameCopier#copyFrame}. */
    ByteBuf copyFrame(WireWriter frame, int sentBytes) {
        return frameCopier.copyFrame(frame, sentBytes);
    }

    private void flushConnections() {
        while (!unflushedConnections.isEmpty()) {
            unflushedConnections.remove().flush();
        }
        frameCopier.releaseLastValue();
        loop.scheduleTurnEnd();
    }

    /** Dispatches the messages of a received frame and returns their count. */
    int dispatchFrame(ByteBuf frame, BiFunction<ProcessStamp, FeatureLevel, Sender> senderFactory) {
        if (loop.isBatching()) {
            // A turn that only answers clients sends no frame, and is paced too.
            loop.scheduleTurnEnd();
        }
        int length = frame.readableBytes();
        if (length > receiveBuffer.length && length <= LARGE_BUFFER_BYTES) {
            receiveBuffer = new byte[Math.min(2 * length, LARGE_BUFFER_BYTES)];
        }
        byte[] bytes = length <= receiveBuffer.length ? receiveBuffer : new byte[length];
        frame.readBytes(bytes, 0, length);
        return FrameCodec.dispatchFrame(bytes, length, dispatcher, senderFactory);
    }
}
