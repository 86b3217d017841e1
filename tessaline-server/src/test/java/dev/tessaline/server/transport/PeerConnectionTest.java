package dev.tessaline.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.runtime.Metrics;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerConnectionTest {
    /** Three such frames fit in the budget of a {@link TestPeer}, and none fits in the kernel's buffers. */
    private static final String LARGE_TEXT = "x".repeat(10_000_000);

    private final List<TestPeer> peers = new ArrayList<>();
    private final Semaphore resume = new Semaphore(0);

    @AfterEach
    void stopPeers() {
        resume.release(peers.size());
        peers.forEach(TestPeer::close);
    }

    /** Without the eviction, a silent connection keeps its frame for eight checks of the same loop, and a repetition is refused at each. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void silentPeersLeaveRoomForALargeFrameToAHealthyOne(boolean connected) throws Exception {
        TestPeer client = startPeer();
        TestPeer healthy = startPeer();
        List<TestPeer> silentPeers = List.of(startPeer(), startPeer(), startPeer());
        for (TestPeer peer : connected ? peers.subList(1, peers.size()) : List.of(healthy)) {
            client.send(Lane.DATA, peer.address, "request");
            assertThat(peer.takeText() + client.takeText()).isEqualTo("requestreply to 7");
        }
        for (TestPeer peer : silentPeers) {
            var frozen = new CompletableFuture<Void>();
            peer.getLoop(Lane.DATA).execute(() -> {
                frozen.complete(null);
                resume.acquireUninterruptibly();
            });
            frozen.join();
        }
        silentPeers.forEach(peer -> client.send(Lane.DATA, peer.address, LARGE_TEXT));

        sendRepeatedly(client, healthy, 5);

        assertThat(client.takeText()).isEqualTo("reply to 10000007");
    }

    /** The two loops share one of their two connections. 600 checks stand for 5 minutes, and the idle timeout is 2. */
    @Test
    void keepsBothConnectionsOfTwoBusyLoopsOpen() throws Exception {
        TestPeer first = startPeer();
        TestPeer second = startPeer();
        for (int checkIndex = 0; checkIndex < 600; checkIndex++) {
            first.send(Lane.DATA, second.address, "request");
            assertThat(second.takeText() + first.takeText()).isEqualTo("requestreply to 7");
            second.send(Lane.DATA, first.address, "request");
            assertThat(first.takeText() + second.takeText()).isEqualTo("requestreply to 7");

            for (TestPeer peer : peers) {
                var pool = (ConnectionPool) peer.getEndpoint(Lane.DATA).transport();
                CompletableFuture.runAsync(pool::checkConnections, pool.getLoop())
                        .join();
                assertThat(peer.getConnectionCount())
                        .as("connections after check %d", checkIndex)
                        .isEqualTo(2);
            }
        }
    }

    @Test
    void acceptsAChannelThatHasClosedSinceItsHandshake() {
        var settings =
                new PeerNetworkSettings(new InetSocketAddress(0), List::of, List::of, () -> null, 1 << 20, 32 << 20);
        var budget = new LargeFrameBudget(settings.largeFrameLimitBytes());
        var network = new NetworkContext(
                settings,
                new LocalProcess(1, () -> 0),
                new HostResolver(InetAddress::getAllByName, _ -> {}),
                new TransportMonitor(Metrics.NONE),
                new DisconnectedPeers(),
                budget,
                budget,
                new HandshakeExecutor(1));
        var channel = new EmbeddedChannel();
        var _ = channel.close();
        try (EventLoops loops = new EventLoops(1, _ -> {})) {
            var pool = new ConnectionPool(network, loops.getControlLoop(), 0, settings.queueLimitBytes(), 1 << 20);
            var handshake = new Handshake.Result(new Handshake.Purpose(Lane.DATA, 0, false), new byte[1], new byte[0]);

            assertThat(CompletableFuture.runAsync(() -> pool.acceptChannel(channel, handshake), pool.getLoop()))
                    .succeedsWithin(Duration.ofSeconds(30));
        }
    }

    /** Each delay begins on the client's loop after the previous attempt, so a stall of that loop delays its checks equally. */
    private static void sendRepeatedly(TestPeer client, TestPeer destination, int attemptCount) {
        client.send(Lane.DATA, destination.address, "request" + LARGE_TEXT);
        EventLoop loop = client.getLoop(Lane.DATA);
        if (attemptCount > 1) {
            loop.execute(() -> loop.schedule(
                    PeerConnection.CHECK_INTERVAL, () -> sendRepeatedly(client, destination, attemptCount - 1)));
        }
    }

    private TestPeer startPeer() throws IOException {
        peers.add(new TestPeer(TestPeer.findFreePort(), 1, "secret"));
        return peers.getLast();
    }
}
