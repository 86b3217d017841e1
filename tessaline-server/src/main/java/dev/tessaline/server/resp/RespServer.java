package dev.tessaline.server.resp;

import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.proxy.ProxyService;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.server.resp.connection.ClientConnection;
import dev.tessaline.server.resp.connection.ClientSocket;
import dev.tessaline.server.resp.connection.ServerState;
import dev.tessaline.server.resp.connection.TlsRecordTracker;
import dev.tessaline.server.resp.diagnostics.KeyRates;
import dev.tessaline.server.resp.limits.AcceptLimiter;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.session.RespSettings;
import dev.tessaline.server.resp.slots.SlotHints;
import dev.tessaline.server.system.TcpSockets;
import dev.tessaline.server.transport.EventLoops;
import dev.tessaline.server.transport.HandshakeExecutor;
import dev.tessaline.server.transport.NettyEventLoop;
import dev.tessaline.server.transport.Sockets;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.ChannelGroupFuture;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.DuplexChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * Listens on the client port and spreads connections over the data loops. Until {@link #startServing}, data commands
 * wait for one request timeout and then get NOTREADY, and all others work. {@link #bind}, {@link #drain} and {@link #close} block, so they must not be
 * called on an event loop.
 */
public final class RespServer implements AutoCloseable {
    private static final Duration STALL_CHECK_INTERVAL = Duration.ofSeconds(2);
    private static final int MAX_STALLED_CHECKS = 30;
    private static final int MAX_STALLED_CHECKS_UNDER_PRESSURE = 2;
    /**
     * A connection can hold three chunks of direct memory. Its chunks get this size divided by the number of open connections, so
     * that 10,000 connections hold less than 200 MiB.
     */
    private static final int SHARED_CHUNK_BYTES = 8 << 20;

    private static final int PROXY_SHARED_CHUNK_BYTES = 2 << 20;

    private static final int MAX_CHUNK_BYTES = 64 << 10;
    private static final int MIN_CHUNK_BYTES = 4 << 10;
    private static final int PROXY_MIN_CHUNK_BYTES = 2 << 10;
    /** The connections of a machine that has vanished close within two minutes. */
    private static final int KEEPALIVE_IDLE_SECONDS = 60;

    private static final int KEEPALIVE_INTERVAL_SECONDS = 10;
    private static final int KEEPALIVE_PROBE_COUNT = 6;

    /** TCP sends no keepalive while a reply is unacknowledged, and would retransmit that for 15 minutes. */
    private static final Duration UNACKNOWLEDGED_TIMEOUT = Duration.ofSeconds(110);

    private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(20);

    private final RespSettings settings;
    private final EventLoops loops;
    private final Supplier<@Nullable SslContext> sslContextSource;
    private final HandshakeExecutor handshakes;
    private final AcceptLimiter acceptLimiter;
    private final ServerState state;
    private final CommandTable commands;
    private final ChannelGroup clientChannels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
    private final ChannelGroup listeners = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);

    public RespServer(
            RespSettings settings,
            EventLoops loops,
            Clock clock,
            ClusterClock clusterClock,
            Metrics metrics,
            AdminHandler adminHandler,
            NodeStatistics statistics,
            Supplier<@Nullable SslContext> sslContextSource) {
        this.settings = settings;
        this.loops = loops;
        this.sslContextSource = sslContextSource;
        this.handshakes =
                new HandshakeExecutor(Math.ceilDiv(loops.getDataLoops().size(), 2));
        this.acceptLimiter = new AcceptLimiter(settings.maxConnections());
        this.state = new ServerState(settings, loops, clock, clusterClock, metrics);
        this.commands = new CommandTable(state, adminHandler, statistics);
    }

    /** Starts to accept connections that are never redirected, and returns the bound address. */
    public InetSocketAddress bind(InetSocketAddress address) throws BindException {
        return bindPort(address, false);
    }

    /** Like {@link #bind}, for the port that the slot map names. Only its connections can get {@code MOVED}. */
    public InetSocketAddress bindClusterPort(InetSocketAddress address) throws BindException {
        return bindPort(address, true);
    }

    private InetSocketAddress bindPort(InetSocketAddress address, boolean clusterPort) throws BindException {
        ChannelFuture binding = new ServerBootstrap()
                .group(loops.getControlLoop().getNettyLoop(), loops.getDataGroup())
                .channel(EventLoops.SERVER_CHANNEL)
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(acceptLimiter)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), KEEPALIVE_IDLE_SECONDS)
                .childOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), KEEPALIVE_INTERVAL_SECONDS)
                .childOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), KEEPALIVE_PROBE_COUNT)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(Sockets.createInitializer(channel -> acceptConnection(channel, clusterPort)))
                .bind(address);
        Channel listener =
                Sockets.awaitBind(binding, clusterPort ? "cluster clients (client port + 3000)" : "clients", address);
        listeners.add(listener);
        var boundAddress = (InetSocketAddress) listener.localAddress();
        TcpSockets.setUserTimeout(boundAddress.getPort(), UNACKNOWLEDGED_TIMEOUT);
        return boundAddress;
    }

    /**
     * Enables data commands. Call it on the control loop once the node is a member.
     *
     * @param services the coordinator of each data loop, in the order of {@link EventLoops#getDataLoops}
     */
    public void startServing(SlotHints.Inputs slotInputs, List<? extends KeyValueService> services) {
        SlotHints slotHints = new SlotHints(
                loops.getControlLoop(),
                state.getClock(),
                slotInputs,
                () -> state.getConnectionCount().get() > 0,
                () -> state.getDataLoops().forEach(loop -> loop.eventLoop().execute(loop::pushMapChanges)));
        state.setBackend(new ServerState.Backend(List.copyOf(services), slotHints));
    }

    /** Enables the data commands of a proxy. See {@link #startServing} for {@code services}. */
    public void startServingAsProxy(List<? extends KeyValueService> services) {
        state.setBackend(new ServerState.Backend(List.copyOf(services), null));
    }

    /** Adds the requests of the proxies that follow this node to {@code TOPKEYS}. */
    public void setProxyService(ProxyService service) {
        state.setProxyService(service);
    }

    /** See {@link ServerState#measureKeyRates}. */
    public CompletableFuture<KeyRates> measureKeyRates(Duration duration) {
        return state.measureKeyRates(duration);
    }

    /** Returns a problem while new connections are refused. */
    public Optional<Problem> findProblem(String localNodeName) {
        if (state.getConnectionCount().get() < settings.maxConnections() && !state.hasRefusedConnectionRecently()) {
            return Optional.empty();
        }
        return Optional.of(new Problem(
                ProblemKind.CLIENT_LIMIT_REACHED,
                localNodeName,
                "%s refuses new clients at its limit of %d connections"
                        .formatted(localNodeName, settings.maxConnections()),
                "look for a client that leaks connections, or raise --max-clients and the limit on open files"));
    }

    /** Returns the number of data commands so far, and their time from arrival to reply. Any thread may call this method. */
    public RequestHealth.Total getCommandTotal() {
        return state.getDataLoops().stream()
                .map(loop -> loop.latencies().getTotal())
                .reduce(RequestHealth.Total.ZERO, RequestHealth.Total::add);
    }

    /**
     * Keeps serving while cluster clients are redirected to other nodes. Call it after the stop is announced; it blocks.
     *
     * @param awaitIdleClients whether to stay, for some seconds more, for connected cluster clients that are idle or cannot be
     *     redirected. Without a subscription, they learn of the stop only from their next command or their next periodic reload of the slot map.
     */
    public void redirectClusterClients(boolean awaitIdleClients) throws InterruptedException {
        if (!clientChannels.isEmpty()) {
            state.redirectClusterClients(awaitIdleClients);
        }
    }

    /** Stops accepting connections and commands, and waits up to {@code timeout} for the replies of those that have arrived. */
    public void drain(Duration timeout) {
        listeners.close().awaitUninterruptibly();
        for (Channel channel : clientChannels) {
            ClientSocket socket = channel.pipeline().get(ClientSocket.class);
            if (socket != null) {
                channel.eventLoop().execute(socket::drain);
            }
        }
        long endNanos = System.nanoTime() + timeout.toNanos();
        ChannelGroupFuture allClosed = clientChannels.newCloseFuture();
        boolean drained = false;
        while (!drained && System.nanoTime() - endNanos < 0) {
            drained = allClosed.awaitUninterruptibly(DRAIN_POLL_INTERVAL.toMillis()) || haveClientsReceivedAll();
        }
    }

    /** An idle client does not close its connection, so the drain ends as soon as the clients' machines have every reply. */
    private boolean haveClientsReceivedAll() {
        return clientChannels.stream().allMatch(channel -> ((DuplexChannel) channel).isOutputShutdown())
                && clientChannels.stream()
                        .flatMap(channel -> Stream.ofNullable((InetSocketAddress) channel.localAddress()))
                        .map(InetSocketAddress::getPort)
                        .distinct()
                        .noneMatch(TcpSockets::hasUnacknowledgedOutput);
    }

    @Override
    public void close() {
        listeners.close().awaitUninterruptibly();
        clientChannels.close().awaitUninterruptibly();
        handshakes.close();
    }

    private void acceptConnection(Channel channel, boolean clusterPort) {
        SslContext sslContext = sslContextSource.get();
        if (sslContext != null) {
            channel.pipeline().addLast(new TlsRecordTracker(), handshakes.createHandler(sslContext, channel));
        }
        int loopIndex = loops.getDataLoops().stream()
                .map(NettyEventLoop::getNettyLoop)
                .toList()
                .indexOf(channel.eventLoop());
        int connectionCount = state.getConnectionCount().incrementAndGet();
        int sharedBytes = settings.proxy() ? PROXY_SHARED_CHUNK_BYTES : SHARED_CHUNK_BYTES;
        int minBytes = settings.proxy() ? PROXY_MIN_CHUNK_BYTES : MIN_CHUNK_BYTES;
        int chunkBytes = Math.clamp(Integer.highestOneBit(sharedBytes / connectionCount), minBytes, MAX_CHUNK_BYTES);
        channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(minBytes, minBytes, chunkBytes));
        ClientConnection connection = new ClientConnection(state, commands, channel, loopIndex, chunkBytes);
        connection.getSession().followsSlotMap = clusterPort;
        channel.pipeline().addLast(connection.getSocket());
        state.getDataLoop(loopIndex).connections().add(connection);
        Cancellable stallCheck = connection.getLoop().scheduleRepeatedly(STALL_CHECK_INTERVAL, () -> {
            connection.trimMemory();
            connection.pushMapChanges();
            connection
                    .getSocket()
                    .checkStall(
                            connection.holdsScarceResources() ? MAX_STALLED_CHECKS_UNDER_PRESSURE : MAX_STALLED_CHECKS);
        });
        var _ = channel.closeFuture().addListener(_ -> {
            stallCheck.cancel();
            state.getDataLoop(loopIndex).connections().remove(connection);
            state.getConnectionCount().decrementAndGet();
        });
        if (connectionCount > settings.maxConnections()) {
            state.recordRefusedConnection();
            connection.closeWithError(Reply.ofError("ERR max number of clients reached"));
        }
        clientChannels.add(channel);
    }
}
