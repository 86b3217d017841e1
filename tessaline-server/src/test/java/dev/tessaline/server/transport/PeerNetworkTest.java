package dev.tessaline.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PeerNetworkTest {
    private final List<TestPeer> peers = new ArrayList<>();
    private TestPeer server;
    private TestPeer client;

    @BeforeEach
    void startPeers() throws IOException {
        server = startPeer(TestPeer.findFreePort(), 1, "secret");
        client = startPeer(TestPeer.findFreePort(), 1, "secret");
    }

    @AfterEach
    void stopPeers() {
        peers.forEach(TestPeer::close);
    }

    private TestPeer startPeer(int peerPort, long clusterId, String secret) throws IOException {
        peers.add(new TestPeer(peerPort, clusterId, secret));
        return peers.getLast();
    }

    @ParameterizedTest
    @EnumSource(Lane.class)
    void deliversRequestAndReply(Lane lane) throws InterruptedException {
        client.send(lane, server.address, "request");

        assertThat(server.takeText()).isEqualTo("request");
        assertThat(client.takeText()).isEqualTo("reply to 7");
    }

    /** The sender raises its level between two messages of one turn, which would otherwise share a frame. */
    @ParameterizedTest
    @EnumSource(names = {"CONTROL", "BULK", "DATA"})
    void defersMessagesOfAHigherLevelUntilThatIsActive(Lane lane) throws InterruptedException {
        peers.forEach(peer -> peer.process.setFeatureLevel(FeatureLevel.LEVEL_4));
        MessageDispatcher dispatcher = server.getEndpoint(lane).dispatcher();
        CompletableFuture.runAsync(
                        () -> dispatcher.deferHigherLevels(level -> server.received.add("saw " + level)),
                        server.getLoop(lane))
                .join();

        client.getLoop(lane).execute(() -> {
            Transport transport = client.getEndpoint(lane).transport();
            transport.send(lane, server.address, new TextMessage("before the raise"));
            client.process.setFeatureLevel(FeatureLevel.LEVEL_5);
            transport.send(lane, server.address, new TextMessage("request"));
        });

        assertThat(server.takeText()).isEqualTo("before the raise");
        assertThat(server.takeText()).isEqualTo("saw LEVEL_5");
        server.getLoop(lane).execute(() -> {
            server.received.add("raised");
            server.process.setFeatureLevel(FeatureLevel.LEVEL_5);
            dispatcher.dispatchDeferredMessages();
        });
        assertThat(server.takeText()).isEqualTo("raised");
        assertThat(server.takeText()).isEqualTo("request");
        assertThat(client.takeText()).isEqualTo("reply to 7");
    }

    @Test
    void deliversMessageLargerThanTheQueueLimit() throws InterruptedException {
        client.send(Lane.DATA, server.address, "request" + "x".repeat(9_000_000));

        assertThat(client.takeText()).isEqualTo("reply to 9000007");
    }

    /** The frame takes over 7 s, and a sender closes a connection that is silent for 4.5 s. */
    @Test
    @Tag("slow")
    void deliversLargeMessageOverSlowLink() throws Exception {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (var link = new ServerSocket(0, 1, loopback)) {
            var linkAddress = new NodeAddress("localhost", link.getLocalPort() - 1000);
            client.send(Lane.DATA, linkAddress, "request");
            try (Socket clientSide = link.accept();
                    Socket serverSide = new Socket(loopback, server.address.getPeerPort())) {
                Thread.startVirtualThread(() -> forwardSlowly(clientSide, serverSide));
                Thread.startVirtualThread(() -> forwardSlowly(serverSide, clientSide));
                assertThat(client.takeText()).isEqualTo("reply to 7");

                client.send(Lane.DATA, linkAddress, "request" + "x".repeat(9_000_000));

                assertThat(client.takeText()).isEqualTo("reply to 9000007");
            }
        }
    }

    private static void forwardSlowly(Socket source, Socket destination) {
        byte[] buffer = new byte[12_000];
        try {
            for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
                destination.getOutputStream().write(buffer, 0, length);
                Thread.sleep(10);
            }
        } catch (IOException | InterruptedException closed) {
            // The test has ended, or it fails for want of a reply.
        }
    }

    @ParameterizedTest
    @EnumSource(Lane.class)
    void rejectsWrongSecret(Lane lane) throws Exception {
        startPeer(TestPeer.findFreePort(), 1, "other").send(lane, server.address, "request");

        assertRejected();
    }

    @Test
    void rejectsOtherCluster() throws Exception {
        TestPeer stranger = startPeer(TestPeer.findFreePort(), 2, "secret");
        stranger.send(Lane.DATAGRAM, server.address, "request");
        stranger.send(Lane.CONTROL, server.address, "request");

        assertRejected();
        client.send(Lane.DATAGRAM, server.address, "later datagram");
        assertThat(server.takeText()).isEqualTo("later datagram");
    }

    @Test
    void closesConnectionThatSpeaksAnotherProtocol() throws Exception {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.address.getPeerPort())) {
            socket.getOutputStream().write("PING\r\n".getBytes(StandardCharsets.US_ASCII));

            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
        assertRejected();
    }

    @Test
    void dropsMessagesForFrozenPeerAndStillReachesOthers() throws Exception {
        client.send(Lane.DATA, server.address, "request");
        assertThat(client.takeText()).isEqualTo("reply to 7");
        Semaphore resume = new Semaphore(0);
        server.getLoop(Lane.DATA).execute(resume::acquireUninterruptibly);
        try {
            String text = "x".repeat(100_000);
            for (int index = 0; index < 500; index++) {
                client.send(Lane.DATA, server.address, text);
            }
            assertThat(client.drops.tryAcquire(30, TimeUnit.SECONDS)).isTrue();

            client.send(Lane.DATA, startPeer(TestPeer.findFreePort(), 1, "secret").address, "request 2");
            assertThat(client.takeText()).isEqualTo("reply to 9");
        } finally {
            resume.release();
        }
    }

    @Test
    void reconnectsToRestartedPeer() throws Exception {
        client.getLoop(Lane.DATA)
                .scheduleRepeatedly(Duration.ofMillis(20), () -> client.send(Lane.DATA, server.address, "text"));
        assertThat(server.takeText()).isEqualTo("text");
        server.close();

        assertThat(startPeer(server.address.getPeerPort(), 1, "secret").takeText())
                .isEqualTo("text");
    }

    @Test
    void namesPortInUse() {
        int port = server.address.getPeerPort();

        assertThatThrownBy(() -> startPeer(port, 1, "secret"))
                .hasMessageContainingAll("(client port + 1000)", ":" + port + ": ");
    }

    private void assertRejected() throws InterruptedException {
        assertThat(server.rejections.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
        assertThat(server.received).isEmpty();
    }
}
