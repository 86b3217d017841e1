package dev.tessaline.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.wire.WireReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/** A peer network on loopback that records what it receives, and answers each text that starts with "request". */
final class TestPeer implements AutoCloseable, Metrics {

    final BlockingQueue<String> received = new LinkedBlockingQueue<>();
    final Semaphore rejections = new Semaphore(0);
    final Semaphore drops = new Semaphore(0);
    final NodeAddress address;
    final LocalProcess process;
    private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
    private final Map<String, DoubleSupplier> gauges = new HashMap<>();
    private final EventLoops loops = new EventLoops(2, fatalErrors::add);
    private final PeerNetwork network;

    TestPeer(int peerPort, long clusterId, String secret) throws IOException {
        this(peerPort, clusterId, List.of(secret), List.of());
    }

    TestPeer(int peerPort, long clusterId, List<String> secrets, List<String> proxySecrets) throws IOException {
        this(peerPort, clusterId, secrets, proxySecrets, false);
    }

    TestPeer(int peerPort, long clusterId, List<String> secrets, List<String> proxySecrets, boolean hasClientPassword)
            throws IOException {
        address = new NodeAddress("localhost", peerPort - 1000);
        process = new LocalProcess(peerPort, () -> 0);
        process.setIdentity(clusterId, new NodeId(peerPort), 1);
        InetSocketAddress listenAddress = new InetSocketAddress(InetAddress.getLoopbackAddress(), peerPort);
        network = new PeerNetwork(
                new PeerNetworkSettings(
                        listenAddress,
                        () -> secrets,
                        () -> proxySecrets,
                        () -> null,
                        3 << 20,
                        32 << 20,
                        hasClientPassword),
                loops,
                process,
                this);
        for (PeerNetwork.Endpoint endpoint : List.of(network.getControlEndpoint(), network.getDataEndpoint(1))) {
            endpoint.dispatcher().register(TextMessage.TYPE, WireReader::readString, (sender, text) -> {
                received.add(text);
                if (text.startsWith("request")) {
                    sender.reply(new TextMessage("reply to " + text.length()));
                }
            });
        }
        try {
            network.bind();
        } catch (IOException e) {
            loops.close();
            throw e;
        }
    }

    static int findFreePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    EventLoop getDataLoop(int loopIndex) {
        return loops.getDataLoops().get(loopIndex);
    }

    PeerNetwork getNetwork() {
        return network;
    }

    EventLoop getLoop(Lane lane) {
        return lane == Lane.DATA ? loops.getDataLoops().get(1) : loops.getControlLoop();
    }

    PeerNetwork.Endpoint getEndpoint(Lane lane) {
        return lane == Lane.DATA ? network.getDataEndpoint(1) : network.getControlEndpoint();
    }

    void send(Lane lane, NodeAddress destination, String text) {
        getLoop(lane).execute(() -> getEndpoint(lane).transport().send(lane, destination, new TextMessage(text)));
    }

    int getConnectionCount() {
        return (int) gauges.get("peer_connections").getAsDouble();
    }

    String takeText() throws InterruptedException {
        return received.poll(30, TimeUnit.SECONDS);
    }

    @Override
    public Counter registerCounter(String name, String help, String... labels) {
        return switch (name) {
            case "peer_rejections" -> _ -> rejections.release();
            case "peer_dropped_messages" -> _ -> drops.release();
            default -> _ -> {};
        };
    }

    @Override
    public Timer registerTimer(String name, String help, String... labels) {
        return _ -> {};
    }

    @Override
    public void registerGauge(String name, String help, DoubleSupplier value, String... labels) {
        gauges.put(name, value);
    }

    @Override
    public void close() {
        loops.close();
        assertThat(fatalErrors).isEmpty();
    }
}
