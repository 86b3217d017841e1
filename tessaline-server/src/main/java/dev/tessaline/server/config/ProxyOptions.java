package dev.tessaline.server.config;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.server.transport.PeerNetworkSettings.Tls;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Every setting of a proxy. Call {@link #validateSettings} before the getters. */
public final class ProxyOptions {
    private static final int MAX_PORT = 65535;
    private static final int MAX_HOST_NAME_LENGTH = 57;

    /** These fit in the proxy's 256 MB. A busy connection takes about 14 KiB, and up to 80 with TLS. */
    private static final int DEFAULT_MAX_CLIENT_COUNT = 4096;

    private static final int DEFAULT_MAX_TLS_CLIENT_COUNT = 500;

    @Option(names = "--port", paramLabel = "PORT", description = "Client port. Required.")
    private @Nullable Integer port;

    @Option(
            names = "--seeds",
            paramLabel = "HOST:PORT",
            split = ",",
            converter = AddressConverter.class,
            description = "Client addresses of a few nodes. Every record of a name counts. Required.")
    private @Nullable List<NodeAddress> seeds;

    @Option(
            names = "--cluster-name",
            paramLabel = "NAME",
            description = "Serve only the cluster with this name. Default: the cluster of most seeds.")
    private @Nullable String clusterName;

    @Option(
            names = "--rack",
            paramLabel = "RACK",
            description = "The cluster's rack that this host is in, if any. Reads prefer its replicas.")
    private @Nullable String rack;

    @Option(
            names = "--name",
            paramLabel = "NAME",
            description = "Name in `tessaline status`. Default: the host's name and --port.")
    private @Nullable String name;

    @Option(
            names = "--listen",
            paramLabel = "HOST",
            description =
                    "Address to listen on. Any but a loopback address needs a password. Default: ${DEFAULT-VALUE}.")
    private String listenHost = NodeOptions.LOOPBACK_HOST;

    @Option(
            names = "--http-port",
            paramLabel = "PORT",
            description = "Port of /ready and /metrics. Default: --port + 2000.")
    private @Nullable Integer httpPort;

    @Option(
            names = "--data-loops",
            paramLabel = "COUNT",
            description = "Threads that serve requests. Each connects to every node. Default: ${DEFAULT-VALUE}.")
    private int dataLoopCount = 1;

    @Option(
            names = "--max-warm-up-ms",
            paramLabel = "MILLIS",
            description =
                    "Limit on the synthetic load at the start, for which /ready waits. Default: ${DEFAULT-VALUE}.")
    private int warmUpMillis = 10_000;

    @Mixin
    private final ProxySecretOptions secretOptions = new ProxySecretOptions();

    @Mixin
    private final PasswordOptions passwordOptions = new PasswordOptions();

    @Mixin
    private final TlsOptions tlsOptions = new TlsOptions();

    @Mixin
    private final RequestOptions requestOptions = new RequestOptions();

    private @Nullable InetAddress listenAddress;
    private @Nullable Reloadable<Credentials> credentials;
    private @Nullable Reloadable<@Nullable Tls> peerTls;

    public static ProxyOptions parseArguments(String... arguments) {
        ProxyOptions options = CommandLine.populateCommand(new ProxyOptions(), arguments);
        options.validateSettings(Map.of());
        return options;
    }

    /** Checks the settings and loads the secrets, which may be in {@code environment}. */
    public void validateSettings(Map<String, String> environment) {
        NodeOptions.checkRange("--port", getPort(), 1, httpPort == null ? NodeAddress.MAX_PORT : MAX_PORT);
        NodeOptions.checkRange("--http-port", getHttpPort(), 1, MAX_PORT);
        NodeOptions.checkRange("--data-loops", dataLoopCount, 1, NodeOptions.MAX_DATA_LOOP_COUNT);
        NodeOptions.checkRange("--max-warm-up-ms", warmUpMillis, 0, NodeOptions.MAX_WARM_UP_MILLIS);
        if (getSeeds().isEmpty()) {
            throw new ConfigurationException("--seeds must name at least one node");
        }
        requestOptions.setDefaultMaxClientCount(
                tlsOptions.getClientPortFiles().isEmpty() ? DEFAULT_MAX_CLIENT_COUNT : DEFAULT_MAX_TLS_CLIENT_COUNT);
        requestOptions.validateSettings();
        name = name == null ? createDefaultName() : name;
        NodeOptions.checkName("--name", name);
        NodeOptions.checkName("--rack", rack);
        NodeOptions.checkName("--cluster-name", clusterName);
        try {
            listenAddress = InetAddress.getByName(listenHost);
        } catch (UnknownHostException failure) {
            throw ConfigurationException.createTransient(
                    "--listen must be an address or a name of this host, got '%s'".formatted(listenHost), failure);
        }
        credentials = new Reloadable<>(
                "the secrets", secretOptions.addFile(passwordOptions.getFiles()), () -> loadCredentials(environment));
        peerTls = tlsOptions.createProxyContexts();
    }

    private Credentials loadCredentials(Map<String, String> environment) {
        var loaded = new Credentials(
                List.of(), secretOptions.loadSecrets(environment), passwordOptions.loadPasswords(environment));
        if (loaded.passwords().client().isEmpty() && !getListenAddress().isLoopbackAddress()) {
            throw new ConfigurationException(
                    "--listen %s is not a loopback address, so it needs a client password (--password-file)"
                            .formatted(listenHost));
        }
        loaded.checkDistinct();
        return loaded;
    }

    /** The kernel has the name, so no DNS lookup delays the start. */
    private String createDefaultName() {
        String hostName = TextFiles.readText("the default of --name", Path.of("/proc/sys/kernel/hostname"))
                .replaceAll("[^A-Za-z0-9._-]|^[^A-Za-z0-9]+", "");
        return "%s-%d"
                .formatted(
                        hostName.isEmpty()
                                ? "proxy"
                                : hostName.substring(0, Math.min(hostName.length(), MAX_HOST_NAME_LENGTH)),
                        getPort());
    }

    public int getPort() {
        return NodeOptions.requireSetting("port", port);
    }

    public int getHttpPort() {
        return httpPort == null ? getPort() + NodeAddress.HTTP_PORT_OFFSET : httpPort;
    }

    public List<NodeAddress> getSeeds() {
        return List.copyOf(NodeOptions.requireSetting("seeds", seeds));
    }

    public @Nullable String getClusterName() {
        return clusterName;
    }

    public @Nullable String getRack() {
        return rack;
    }

    public String getName() {
        return Objects.requireNonNull(name);
    }

    public InetAddress getListenAddress() {
        return Objects.requireNonNull(listenAddress);
    }

    public int getDataLoopCount() {
        return dataLoopCount;
    }

    public Duration getMaxWarmUpDuration() {
        return Duration.ofMillis(warmUpMillis);
    }

    public Reloadable<Credentials> getCredentials() {
        return Objects.requireNonNull(credentials);
    }

    public Reloadable<@Nullable Tls> getPeerTls() {
        return Objects.requireNonNull(peerTls);
    }

    public TlsOptions getTlsOptions() {
        return tlsOptions;
    }

    public RequestOptions getRequestOptions() {
        return requestOptions;
    }
}
