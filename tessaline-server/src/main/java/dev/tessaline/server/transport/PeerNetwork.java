package dev.tessaline.server.transport;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.runtime.Metrics;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The peer sockets of a node. They close with the {@link EventLoops}. */
public final class PeerNetwork implements PeerReachability {
    private static final int SEED_LOOKUP_TIMEOUT_SECONDS = 2;

    /** A quarter of what storage queues at most. The stores that one read of each connection brings come on top. */
    private static final long MAX_PROXY_STORE_BYTES = 64 << 20;

    private final NetworkContext network;
    private final ConnectionPool controlPool;
    private final List<ConnectionPool> dataPools = new ArrayList<>();
    private final DatagramEndpoint datagrams;
    private final EvictingChannelSet unauthenticatedChannels =
            new EvictingChannelSet(DescriptorLimits.ofProcess().getMaxPeerHandshakeCount());
    private final int maxProxyConnectionCount = DescriptorLimits.ofProcess().getMaxProxyConnectionCount();
    private volatile boolean dataConnectionAccepted;
    private int nextProxyLoopIndex;

    /** How one event loop sends and receives. */
    public record Endpoint(Transport transport, MessageDispatcher dispatcher) {}

    public PeerNetwork(PeerNetworkSettings settings, EventLoops loops, LocalProcess localProcess, Metrics metrics) {
        network = new NetworkContext(
                settings,
                localProcess,
                new HostResolver(InetAddress::getAllByName, this::closeConnections),
                new TransportMonitor(metrics),
                new DisconnectedPeers(),
                new LargeFrameBudget(settings.largeFrameLimitBytes()),
                new LargeFrameBudget(settings.largeFrameLimitBytes()),
                loops.getProxyHandshakes());
        long queueLimitBytes =
                settings.queueLimitBytes() / (loops.getDataLoops().size() + 1);
        long proxyLimitBytes = Math.min(MAX_PROXY_STORE_BYTES, settings.queueLimitBytes() / 2)
                / loops.getDataLoops().size();
        controlPool = new ConnectionPool(network, loops.getControlLoop(), 0, queueLimitBytes, proxyLimitBytes);
        for (NettyEventLoop loop : loops.getDataLoops()) {
            dataPools.add(new ConnectionPool(network, loop, dataPools.size(), queueLimitBytes, proxyLimitBytes));
        }
        datagrams = new DatagramEndpoint(network, loops.getControlLoop(), controlPool.getDispatcher());
    }

    public Endpoint getControlEndpoint() {
        return new Endpoint(this::sendFromControlLoop, controlPool.getDispatcher());
    }

    public Endpoint getDataEndpoint(int loopIndex) {
        ConnectionPool pool = dataPools.get(loopIndex);
        return new Endpoint(pool, pool.getDispatcher());
    }

    /** Returns a source of {@code seeds} with one address per DNS record. It blocks briefly for their first lookups. */
    public Supplier<List<NodeAddress>> createSeedSource(List<NodeAddress> seeds) {
        network.resolver()
                .refreshRecords(seeds)
                .completeOnTimeout(null, SEED_LOOKUP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
        return () -> network.resolver().expandSeeds(seeds);
    }

    /** Returns the IP addresses that are known for {@code address}, and starts its lookup if that is due. */
    public List<NodeAddress> listKnownAddresses(NodeAddress address) {
        return network.resolver().listKnownAddresses(address);
    }

    /** Lets the datagrams of the members in {@code view} correct outdated DNS records. Call it before {@link #bind}. */
    public void setClusterView(ClusterView view) {
        datagrams.setClusterView(view);
    }

    @Override
    public void recordReachable(NodeAddress peer) {
        network.disconnectedPeers().recordConnection(peer);
    }

    @Override
    public Set<NodeAddress> getDisconnectedPeers() {
        return network.disconnectedPeers().getAddresses();
    }

    @Override
    public void probePeers(List<NodeAddress> peers, Consumer<Set<NodeAddress>> onDone) {
        new PeerProbe(network, controlPool.getLoop(), onDone).start(peers);
    }

    /** Ends the backoff of failed connections, because a peer may have returned. Any thread may call this method. */
    public void resetReconnectDelays() {
        controlPool.resetReconnectDelays();
        dataPools.forEach(ConnectionPool::resetReconnectDelays);
    }

    /** Returns whether proxies wait for TLS handshakes, and so cannot use this replica yet. Any thread may call this method. */
    public boolean hasProxyBacklog() {
        return network.proxyHandshakes().hasBacklog();
    }

    /** Returns whether any peer has had a client request for this process. Any thread may call this method. */
    public boolean hasAcceptedDataConnection() {
        return dataConnectionAccepted;
    }

    /**
     * Starts listening on the peer port. Close the result before the loops, which cannot take a connection while they stop.
     * Both calls block, so they must not be made from an event loop.
     */
    public Closeable bind() throws IOException {
        Channel listener = awaitBind(new ServerBootstrap()
                .group(controlPool.getLoop().getNettyLoop())
                .channel(EventLoops.SERVER_CHANNEL)
                .childHandler(Sockets.createInitializer(this::startHandshake))
                .bind(network.settings().listenAddress()));
        awaitBind(datagrams.bind());
        return () -> listener.close().awaitUninterruptibly();
    }

    private Channel awaitBind(ChannelFuture future) throws IOException {
        return Sockets.awaitBind(
                future, "peers (client port + 1000)", network.settings().listenAddress());
    }

    private void closeConnections(NodeAddress destination) {
        controlPool.closeConnections(destination);
        dataPools.forEach(pool -> pool.closeConnections(destination));
    }

    private void sendFromControlLoop(Lane lane, NodeAddress destination, Message message) {
        if (lane == Lane.DATAGRAM) {
            datagrams.send(destination, message);
        } else {
            controlPool.send(lane, destination, message);
        }
    }

    private void startHandshake(Channel channel) {
        unauthenticatedChannels.addChannel(channel);
        channel.pipeline().addLast(new Handshake(network, null, this::assignChannel));
    }

    private void assignChannel(Channel channel, Handshake.Result handshake) {
        Handshake.Purpose purpose = handshake.purpose();
        unauthenticatedChannels.removeChannel(channel);
        if (purpose.proxy() && !admitProxyChannel(channel)) {
            return;
        }
        if (purpose.lane() != Lane.DATA) {
            controlPool.acceptChannel(channel, handshake);
            return;
        }
        dataConnectionAccepted = true;
        // Most proxies have one loop, so their index would put them all on the first.
        int loopIndex = purpose.proxy() ? nextProxyLoopIndex++ : purpose.loopIndex();
        ConnectionPool pool = dataPools.get(Math.floorMod(loopIndex, dataPools.size()));
        var _ = channel.deregister()
                .addListener(_ -> pool.getLoop().execute(() -> {
                    var _ = pool.getLoop()
                            .getNettyLoop()
                            .register(channel)
                            .addListener(_ -> pool.acceptChannel(channel, handshake));
                }));
    }

    private boolean admitProxyChannel(Channel channel) {
        var _ = channel.closeFuture().addListener(_ -> network.monitor().addProxyConnections(-1));
        if (network.monitor().addProxyConnections(1) <= maxProxyConnectionCount) {
            return true;
        }
        network.monitor()
                .recordRejection(
                        channel.remoteAddress(),
                        "proxies have %d connections, an eighth of the limit on open files; raise it (ulimit -n)"
                                .formatted(maxProxyConnectionCount));
        var _ = channel.close();
        return false;
    }
}
