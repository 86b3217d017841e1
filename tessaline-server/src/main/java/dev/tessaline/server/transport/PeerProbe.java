package dev.tessaline.server.transport;

import dev.tessaline.core.ring.NodeAddress;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects once to the peer ports of some nodes, to find those whose process has ended. Confined to one event loop. */
final class PeerProbe {
    /** A refusal takes one round trip. A peer that does not answer is left to the failure detector. */
    private static final Duration TIMEOUT = Duration.ofMillis(100);

    private final NetworkContext network;
    private final NettyEventLoop loop;
    private final Consumer<Set<NodeAddress>> onDone;
    private final Set<NodeAddress> refusingPeers = new HashSet<>();
    private int remainingCount;
    private boolean done;

    PeerProbe(NetworkContext network, NettyEventLoop loop, Consumer<Set<NodeAddress>> onDone) {
        this.network = network;
        this.loop = loop;
        this.onDone = onDone;
    }

    void start(List<NodeAddress> peers) {
        remainingCount = peers.size();
        loop.schedule(peers.isEmpty() ? Duration.ZERO : TIMEOUT, this::finish);
        peers.forEach(peer -> network.resolver()
                .resolve(
                        peer,
                        loop,
                        addresses -> addresses.stream()
                                .findFirst()
                                .ifPresent(address ->
                                        probePort(loop, address, TIMEOUT, failure -> handleResult(peer, failure)))));
    }

    /** Opens and closes a connection to {@code address}, and passes the failure, or null, to {@code onResult}. */
    static void probePort(
            NettyEventLoop loop, InetSocketAddress address, Duration timeout, Consumer<@Nullable Throwable> onResult) {
        ChannelFuture connection = new Bootstrap()
                .group(loop.getNettyLoop())
                .channel(EventLoops.SOCKET_CHANNEL)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) timeout.toMillis())
                // A reset leaves no socket in TIME_WAIT.
                .option(ChannelOption.SO_LINGER, 0)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(address);
        var _ = connection.addListener(_ -> {
            if (connection.isSuccess()) {
                var _ = connection.channel().close();
            }
            onResult.accept(connection.cause());
        });
    }

    private void handleResult(NodeAddress peer, @Nullable Throwable failure) {
        if (failure instanceof ConnectException && !(failure instanceof ConnectTimeoutException)) {
            network.disconnectedPeers().recordFailure(peer, loop);
            refusingPeers.add(peer);
        }
        if (--remainingCount == 0) {
            finish();
        }
    }

    private void finish() {
        if (!done) {
            done = true;
            loop.execute(() -> onDone.accept(Set.copyOf(refusingPeers)));
        }
    }
}
