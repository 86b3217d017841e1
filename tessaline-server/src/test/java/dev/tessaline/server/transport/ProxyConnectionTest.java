package dev.tessaline.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.wire.WireWriter;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the proxy secret grants on the peer port. */
class ProxyConnectionTest {
    private static final String PROXY_SECRET = "proxy secret";

    private final List<TestPeer> peers = new ArrayList<>();

    /** Holds no value, only as many bytes. */
    private record StoreMessage(int sizeBytes) implements Message {
        @Override
        public int getType() {
            return RequestBatch.STORE_TYPE;
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeRaw(new byte[sizeBytes], 0, sizeBytes);
        }
    }

    private record Store(int loopIndex, Cancellable reservation) {}

    @AfterEach
    void stopPeers() {
        peers.forEach(TestPeer::close);
    }

    @Test
    void aProxyMaySendStoresButNoOtherMessage() throws Exception {
        TestPeer node = startNode(List.of("old", PROXY_SECRET));
        BlockingQueue<Store> stores = collectStores(node);
        TestPeer proxy = startProxy(PROXY_SECRET);

        proxy.send(Lane.DATA, node.address, "request");
        sendStore(proxy, node, 1);

        assertThat(stores.poll(30, TimeUnit.SECONDS)).isNotNull();
        assertThat(node.received).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(Lane.class)
    void theProxySecretIsNoClusterSecret(Lane lane) throws Exception {
        TestPeer node = startNode(List.of(PROXY_SECRET));
        peers.add(new TestPeer(TestPeer.findFreePort(), 1, PROXY_SECRET));

        peers.getLast().send(lane, node.address, "request");

        assertRejected(node);
    }

    @Test
    void aNodeWithOnlyAClusterSecretAdmitsNoProxy() throws Exception {
        TestPeer node = startNode(List.of());

        sendStore(startProxy(""), node, 1);

        assertRejected(node);
    }

    @Test
    void aNodeWithOnlyPasswordsAdmitsNoProxy() throws Exception {
        TestPeer node = new TestPeer(TestPeer.findFreePort(), 1, List.of(), List.of(), true);
        peers.add(node);

        sendStore(startProxy(""), node, 1);

        assertRejected(node);
    }

    @Test
    void aProxyCannotUseTheStampOfAMember() throws Exception {
        TestPeer node = startNode(List.of(PROXY_SECRET));
        BlockingQueue<Store> stores = collectStores(node);
        TestPeer proxy = startProxy(PROXY_SECRET);
        proxy.process.setIdentity(1, new NodeId(7), 1);

        sendStore(proxy, node, 1);

        assertRejected(node);
        assertThat(stores).isEmpty();
    }

    @Test
    void proxiesSpreadOverTheDataLoops() throws Exception {
        TestPeer node = startNode(List.of(PROXY_SECRET));
        BlockingQueue<Store> stores = collectStores(node);

        sendStore(startProxy(PROXY_SECRET), node, 1);
        sendStore(startProxy(PROXY_SECRET), node, 1);

        assertThat(List.of(stores.poll(30, TimeUnit.SECONDS), stores.poll(30, TimeUnit.SECONDS)))
                .extracting(Store::loopIndex)
                .containsExactlyInAnyOrder(0, 1);
    }

    @Test
    void aNodeStopsReadingUntilTheStoresOfAProxyHaveFinished() throws Exception {
        TestPeer node = startNode(List.of(PROXY_SECRET));
        BlockingQueue<Store> stores = collectStores(node);
        TestPeer proxy = startProxy(PROXY_SECRET);
        sendStore(proxy, node, 3 << 20);
        Store first = stores.poll(30, TimeUnit.SECONDS);

        sendStore(proxy, node, 1);
        assertThat(stores.poll(200, TimeUnit.MILLISECONDS)).isNull();
        node.getDataLoop(first.loopIndex).execute(first.reservation::cancel);

        assertThat(stores.poll(30, TimeUnit.SECONDS)).isNotNull();
    }

    /** Five delays that double from 50 ms, each shortened by at most half, take at least 775 ms. */
    @Test
    void aProxyReconnectsEverLessOften() throws Exception {
        TestPeer proxy = startProxy(PROXY_SECRET);
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            listener.setSoTimeout(30_000);
            var address = new NodeAddress("127.0.0.1", listener.getLocalPort() - 1000);
            long startNanos = System.nanoTime();
            proxy.getLoop(Lane.DATA)
                    .scheduleRepeatedly(Duration.ofMillis(5), () -> proxy.send(Lane.DATA, address, "text"));

            for (int count = 0; count < 6; count++) {
                listener.accept().close();
            }

            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(775));
        }
    }

    @Test
    void theTotalLimitPausesEveryConnectionUntilHalfOfItIsFree() {
        var flow = new ProxyFlowControl(100, _ -> {});
        List<EmbeddedChannel> channels = List.of(new EmbeddedChannel(), new EmbeddedChannel(), new EmbeddedChannel());
        ProxyFlowControl.Account account = flow.openAccount(channels.get(0));
        Cancellable large = account.reserveBytes(60);
        Cancellable small = flow.openAccount(channels.get(1)).reserveBytes(41);
        flow.openAccount(channels.get(2));
        assertThat(channels).noneMatch(channel -> channel.config().isAutoRead());

        small.cancel();
        assertThat(channels).noneMatch(channel -> channel.config().isAutoRead());
        large.cancel();
        assertThat(channels).allMatch(channel -> channel.config().isAutoRead());
    }

    @Test
    void aTlsSessionPassesNothingAfterAWrongProof() {
        byte[] proof = new byte[Handshake.PROOF_BYTES];
        Arrays.fill(proof, (byte) 1);
        var channel = new EmbeddedChannel(new SessionProofCheck(proof));

        for (byte[] input : List.of(new byte[proof.length], proof)) {
            assertThatThrownBy(() -> channel.writeInbound(Unpooled.wrappedBuffer(input, new byte[1])))
                    .hasMessageContaining("proxy secret");
        }

        assertThat(channel.inboundMessages()).isEmpty();
    }

    private TestPeer startNode(List<String> proxySecrets) throws IOException {
        peers.add(new TestPeer(TestPeer.findFreePort(), 1, List.of("secret"), proxySecrets));
        return peers.getLast();
    }

    private TestPeer startProxy(String secret) throws IOException {
        TestPeer proxy = new TestPeer(TestPeer.findFreePort(), 1, List.of(), List.of(secret));
        peers.add(proxy);
        proxy.process.setProxyRole();
        proxy.process.setIdentity(1, NodeId.NONE, 0);
        return proxy;
    }

    private static BlockingQueue<Store> collectStores(TestPeer node) {
        BlockingQueue<Store> stores = new LinkedBlockingQueue<>();
        for (int loopIndex : List.of(0, 1)) {
            node.getNetwork()
                    .getDataEndpoint(loopIndex)
                    .dispatcher()
                    .register(
                            RequestBatch.STORE_TYPE,
                            (sender, payload) ->
                                    stores.add(new Store(loopIndex, sender.reserveBytes(payload.getRemainingBytes()))));
        }
        // A proxy's connection may reach this loop too.
        node.getNetwork()
                .getDataEndpoint(0)
                .dispatcher()
                .register(TextMessage.TYPE, (_, payload) -> node.received.add(payload.readString()));
        return stores;
    }

    private static void sendStore(TestPeer proxy, TestPeer node, int sizeBytes) {
        proxy.getLoop(Lane.DATA)
                .execute(() -> proxy.getEndpoint(Lane.DATA)
                        .transport()
                        .send(Lane.DATA, node.address, new StoreMessage(sizeBytes)));
    }

    private static void assertRejected(TestPeer node) throws InterruptedException {
        assertThat(node.rejections.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
        assertThat(node.received).isEmpty();
    }
}
