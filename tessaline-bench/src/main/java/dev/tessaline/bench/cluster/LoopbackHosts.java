package dev.tessaline.bench.cluster;

import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Puts every node on 127.0.0.1, each with ports of its own. Confined to the thread that controls the cluster. */
public final class LoopbackHosts implements NodeHosts {
    private static final String HOST = "127.0.0.1";
    /** The client ports span less than the peer port offset, and all ports are below Linux's ephemeral range. */
    private static final int MIN_RANDOM_PORT = 28_000;

    private static final int RANDOM_PORT_COUNT = 1000;

    private final int firstPort;
    private int nextOffset = ThreadLocalRandom.current().nextInt(RANDOM_PORT_COUNT);

    /** Numbers the client ports from {@code firstPort}, or chooses free ones if it is 0. */
    public LoopbackHosts(int firstPort) {
        this.firstPort = firstPort;
    }

    @Override
    public Host createHost(int nodeIndex) throws IOException {
        return new Host(
                firstPort == 0 ? findFreeAddress() : new NodeAddress(HOST, firstPort + nodeIndex),
                List.of(),
                List.of());
    }

    private NodeAddress findFreeAddress() throws IOException {
        for (int attempt = 0; attempt < RANDOM_PORT_COUNT; attempt++) {
            NodeAddress address = new NodeAddress(HOST, MIN_RANDOM_PORT + nextOffset++ % RANDOM_PORT_COUNT);
            if (address.listPorts().stream().allMatch(LoopbackHosts::isFree)) {
                return address;
            }
        }
        throw new IOException(
                "no client port in [%d, %d) is free".formatted(MIN_RANDOM_PORT, MIN_RANDOM_PORT + RANDOM_PORT_COUNT));
    }

    private static boolean isFree(int port) {
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.ofLiteral(HOST))) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
