package dev.tessaline.server.config;

import dev.tessaline.core.ring.NodeAddress;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** Where a node listens, and where others find it. Call {@link #validateSettings} before the getters. */
public final class AddressOptions {
    private static final Duration LOOKUP_RETRY_DELAY = Duration.ofMillis(500);
    private static final int LOOKUPS_PER_WARNING = 60;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            defaultValue = "" + NodeOptions.DEFAULT_PORT,
            description =
                    "Client port. Peers use PORT+1000 (TCP and UDP), HTTP PORT+2000 and cluster clients PORT+3000. Default: ${DEFAULT-VALUE}.")
    private int port;

    @Option(
            names = "--seeds",
            paramLabel = "HOST:PORT",
            split = ",",
            converter = AddressConverter.class,
            description = "Client addresses of the nodes to contact first. Every record of a name counts.")
    private @Nullable List<NodeAddress> seeds;

    @Option(names = "--listen", paramLabel = "HOST", description = "Address to listen on. Default: ${DEFAULT-VALUE}.")
    private String listenHost = NodeOptions.LOOPBACK_HOST;

    @Option(
            names = "--advertise",
            paramLabel = "HOST[:PORT]",
            description =
                    "Address that clients connect to; peers use its PORT+1000, and cluster clients its PORT+3000. Default: --listen and --port.")
    private @Nullable String advertisedAddress;

    private @Nullable InetAddress listenAddress;

    void validateSettings() {
        NodeOptions.checkRange("--port", port, 1, NodeAddress.MAX_PORT);
        if (AddressConverter.hasPort(listenHost)) {
            throw new ConfigurationException(
                    "--listen must be a host name or an IP address, got '%s'; set the port with --port"
                            .formatted(listenHost));
        }
        var _ = getLocalAddress();
        NodeOptions.checkRange("the port of --advertise", getAdvertisedAddress().port(), 1, NodeAddress.MAX_PORT);
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(
                getAdvertisedAddress().host());
        if (literal != null && (literal.isAnyLocalAddress() || literal.isMulticastAddress())) {
            throw new ConfigurationException(
                    advertisedAddress == null
                            ? "--listen %s needs --advertise, the address that peers and clients connect to"
                                    .formatted(listenHost)
                            : "--advertise must be an address that peers and clients can connect to, got "
                                    + advertisedAddress);
        }
    }

    /** Returns {@code --listen} and {@code --port}. */
    public NodeAddress getLocalAddress() {
        return parseAddress("--listen", listenHost);
    }

    public NodeAddress getAdvertisedAddress() {
        return advertisedAddress == null ? getLocalAddress() : parseAddress("--advertise", advertisedAddress);
    }

    public List<NodeAddress> getSeeds() {
        return seeds == null ? List.of() : List.copyOf(seeds);
    }

    /**
     * Returns the IP address of {@code --listen}. The first call blocks until a name resolves to an address of this machine,
     * because the record of a new machine can be missing or outdated for a while.
     */
    public InetAddress resolveListenAddress() {
        for (int attempt = 0; listenAddress == null; attempt++) {
            try {
                listenAddress = lookUpLocalAddress(getLocalAddress().host());
            } catch (IOException failure) {
                if (attempt % LOOKUPS_PER_WARNING == 0) {
                    LoggerFactory.getLogger(AddressOptions.class)
                            .warn(
                                    "--listen {} does not resolve to an address of this machine, retrying: {}",
                                    listenHost,
                                    failure.getMessage());
                }
                LockSupport.parkNanos(LOOKUP_RETRY_DELAY.toNanos());
            }
        }
        return listenAddress;
    }

    private static InetAddress lookUpLocalAddress(String host) throws IOException {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
            return literal;
        }
        List<InetAddress> records = List.of(InetAddress.getAllByName(host));
        return records.stream()
                .filter(AddressOptions::canBind)
                .findFirst()
                .orElseThrow(() -> new IOException("its records are " + records));
    }

    private static boolean canBind(InetAddress address) {
        try (DatagramSocket _ = new DatagramSocket(0, address)) {
            return true;
        } catch (SocketException _) {
            return false;
        }
    }

    private NodeAddress parseAddress(String flag, String text) {
        try {
            return AddressConverter.parseWithDefaultPort(text, port);
        } catch (IllegalArgumentException failure) {
            throw new ConfigurationException(flag + ": " + failure.getMessage(), failure);
        }
    }
}
