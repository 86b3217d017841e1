package dev.tessaline.server.config;

import dev.tessaline.core.node.identity.ClusterName;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.TokenChoices;
import dev.tessaline.core.ring.TokenSets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Every setting of a node. Call {@link #validateSettings} before the getters. */
public final class NodeOptions {
    public static final int DEFAULT_PORT = 7379;
    public static final String LOOPBACK_HOST = "127.0.0.1";

    private static final long MIN_MEMORY_BYTES = 64L << 20;
    private static final long MEMORY_BYTES_PER_DATA_LOOP = 256L << 20;
    static final int MAX_DATA_LOOP_COUNT = 64;
    private static final int DEFAULT_WARM_UP_MILLIS = 30_000;
    static final int MAX_WARM_UP_MILLIS = 600_000;

    /** SMALL_NODE_MAX_MIB of bin/lib/node-jvm.sh. */
    private static final long SMALL_NODE_MAX_BYTES = 512L << 20;

    /** The minimum heap of a node that is not small, and 320 MiB for code, metadata, network buffers and free blocks of malloc. */
    private static final long MIN_JVM_BYTES = (384L + 320) << 20;

    @Option(names = "--name", paramLabel = "NAME", description = "Name of this node, unique in the cluster. Required.")
    private @Nullable String name;

    @Option(names = "--rack", paramLabel = "RACK", description = "One of the cluster's three racks. Required.")
    private @Nullable String rack;

    @Option(
            names = "--cluster-name",
            paramLabel = "NAME",
            description =
                    "Name of the cluster. A blank node joins only a cluster with the same name, and needs one unless --listen is a loopback address.")
    private @Nullable String clusterName;

    @Option(
            names = "--data-dir",
            paramLabel = "DIRECTORY",
            description = "Data directory; created if absent. Required.")
    private @Nullable Path dataDirectory;

    @Mixin
    private final AddressOptions addressOptions = new AddressOptions();

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            defaultValue = "${sys:tessaline.defaultMemory:-2g}",
            converter = ByteSizeConverter.class,
            description =
                    "Memory for the heap, network buffers and storage caches; at least 64m. Default: a quarter of the machine's, from 2g to 8g, or what fits.")
    private long memoryBytes;

    @Option(
            names = "--data-loops",
            paramLabel = "COUNT",
            description =
                    "Threads that serve requests. Default: two plus a quarter of the cores, at most one per core and per 256m of --memory.")
    private @Nullable Integer dataLoopCount;

    @Option(
            names = "--max-warm-up-ms",
            paramLabel = "MILLIS",
            description =
                    "Longest run of synthetic load, which gets the code compiled, before a join or before /ready after a restart. Default: "
                            + DEFAULT_WARM_UP_MILLIS + ", or 0 with --memory up to 512m.")
    private @Nullable Integer warmUpMillis;

    @Option(
            names = "--tokens",
            paramLabel = "COUNT",
            defaultValue = "" + TokenChoices.MAX_TOKEN_COUNT,
            description = "Ring tokens of this node, if they are independent. Replica groups use at most "
                    + TokenSets.MAX_TOKENS_PER_SET + " per unit of weight. Default: ${DEFAULT-VALUE}.")
    private int tokenLimit;

    @Option(
            names = "--weight",
            paramLabel = "N",
            defaultValue = "1",
            description =
                    "The node's share of its rack's data, relative to the other nodes, taken when it first joins.")
    private int weight;

    @Option(
            names = "--replace",
            paramLabel = "NAME",
            description =
                    "When joining, take over the token sets of this dead or running node of the same rack, which then departs.")
    private @Nullable String replacedName;

    @Option(
            names = "--spare",
            description = "When joining, take no data, and wait to replace a node of the same rack that fails.")
    private boolean spare;

    // Saves distributing secrets on an isolated test network. It is off because anyone who reaches the ports could then
    // read, write and remove nodes. See journal/operator-interface.md.
    @Option(
            names = "--insecure",
            description =
                    "Allow a non-loopback --listen without a cluster secret, a client password and a cluster name.")
    private boolean insecure;

    @Mixin
    private final CredentialOptions credentialOptions = new CredentialOptions();

    @Mixin
    private final ProxySecretOptions proxySecretOptions = new ProxySecretOptions();

    @Mixin
    private final TlsOptions tlsOptions = new TlsOptions();

    @Mixin
    private final TuningOptions tuningOptions = new TuningOptions();

    private @Nullable Reloadable<Credentials> credentials;

    /** Returns the validated settings of {@code arguments}, whatever the environment holds. */
    public static NodeOptions parseArguments(String... arguments) {
        NodeOptions options = CommandLine.populateCommand(new NodeOptions(), arguments);
        options.validateSettings(Map.of());
        return options;
    }

    /** Checks the settings and loads the secrets, which may be in {@code environment}. */
    public void validateSettings(Map<String, String> environment) {
        addressOptions.validateSettings();
        checkRange("--tokens", tokenLimit, 1, TokenChoices.MAX_TOKEN_COUNT);
        checkRange("--weight", weight, 1, TokenSets.MAX_WEIGHT);
        checkRange("--data-loops", getDataLoopCount(), 1, MAX_DATA_LOOP_COUNT);
        checkRange("--max-warm-up-ms", getMaxWarmUpDuration().toMillis(), 0, MAX_WARM_UP_MILLIS);
        tuningOptions.validateSettings();
        if (spare && replacedName != null) {
            throw new ConfigurationException("--spare excludes --replace, got --replace " + replacedName);
        }
        if (memoryBytes < MIN_MEMORY_BYTES) {
            throw new ConfigurationException("--memory must be at least 64m, got %d bytes".formatted(memoryBytes));
        }
        checkName("--name", getName());
        checkName("--rack", getRack());
        checkName("--replace", replacedName);
        checkName("--cluster-name", clusterName);
        requireSetting("data-dir", dataDirectory);
        credentials = new Reloadable<>(
                "the secrets",
                proxySecretOptions.addFile(credentialOptions.getFiles()),
                () -> loadCredentials(environment));
    }

    /** Rejects {@code value} of {@code flag} unless it is in [{@code minimum}, {@code maximum}]. */
    public static void checkRange(String flag, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new ConfigurationException("%s must be in [%d, %d], got %d".formatted(flag, minimum, maximum, value));
        }
    }

    private Credentials loadCredentials(Map<String, String> environment) {
        Credentials loaded = credentialOptions
                .loadCredentials(environment)
                .withProxySecrets(proxySecretOptions.loadSecrets(environment));
        if ((loaded.clusterSecrets().isEmpty() || loaded.passwords().client().isEmpty()) && isOnSharedNetwork()) {
            throw new ConfigurationException("--listen "
                    + addressOptions.getLocalAddress().host() + " is not a loopback address, so it needs a cluster"
                    + " secret (--cluster-secret-file) and a client password (--password-file), or --insecure");
        }
        loaded.checkSeparation();
        return loaded;
    }

    /** Rejects {@code value} of {@code flag} unless it is null or a valid name. */
    static void checkName(String flag, @Nullable String value) {
        try {
            if (value != null) {
                Member.checkName(flag, value);
            }
        } catch (IllegalArgumentException failure) {
            throw new ConfigurationException(String.valueOf(failure.getMessage()), failure);
        }
    }

    static <T> T requireSetting(String settingName, @Nullable T value) {
        if (value == null || value.toString().isEmpty()) {
            throw new ConfigurationException("--%s is required, as a flag or as '%s = ...' in the config file"
                    .formatted(settingName, settingName));
        }
        return value;
    }

    public String getName() {
        return requireSetting("name", name);
    }

    public String getRack() {
        return requireSetting("rack", rack);
    }

    /** Returns whether other machines can reach the node, on a network that {@code --insecure} does not declare isolated. */
    public boolean isOnSharedNetwork() {
        return !insecure && !addressOptions.resolveListenAddress().isLoopbackAddress();
    }

    public ClusterName getClusterName() {
        return clusterName == null ? ClusterName.NONE : new ClusterName(clusterName);
    }

    public Path getDataDirectory() {
        return requireSetting("data-dir", dataDirectory);
    }

    public AddressOptions getAddressOptions() {
        return addressOptions;
    }

    public long getMemoryBytes() {
        return memoryBytes;
    }

    /**
     * Returns storage's share of the memory. The launcher gives the rest to the JVM: see bin/lib/node-jvm.sh. The share is
     * never below that of the largest small node, so only a node of 1g or more stays within its memory.
     */
    public long getStorageMemoryBytes() {
        long availableBytes = Math.max(SMALL_NODE_MAX_BYTES / 8 * 5, memoryBytes - MIN_JVM_BYTES);
        return Math.min(memoryBytes / 8 * 5, availableBytes);
    }

    /** Returns the share of the memory that the limits on queues and buffers are derived from. */
    public long getHeapMemoryBytes() {
        return Math.max(MIN_MEMORY_BYTES, memoryBytes / 4);
    }

    public int getDataLoopCount() {
        // The other cores are left to storage and the collector, and fewer loops send larger batches.
        int coreCount = Runtime.getRuntime().availableProcessors();
        int maximum = Math.min(Math.min(coreCount, 2 + coreCount / 4), MAX_DATA_LOOP_COUNT);
        return dataLoopCount != null ? dataLoopCount : Math.clamp(memoryBytes / MEMORY_BYTES_PER_DATA_LOOP, 1, maximum);
    }

    public Duration getMaxWarmUpDuration() {
        return Duration.ofMillis(Objects.requireNonNullElse(warmUpMillis, isSmallNode() ? 0 : DEFAULT_WARM_UP_MILLIS));
    }

    public boolean isSmallNode() {
        return memoryBytes <= SMALL_NODE_MAX_BYTES;
    }

    public @Nullable String getReplacedName() {
        return replacedName;
    }

    public boolean isSpare() {
        return spare;
    }

    public int getWeight() {
        return weight;
    }

    public int getTokenLimit() {
        return tokenLimit;
    }

    public Reloadable<Credentials> getCredentials() {
        return Objects.requireNonNull(credentials);
    }

    public TuningOptions getTuningOptions() {
        return tuningOptions;
    }

    public TlsOptions getTlsOptions() {
        return tlsOptions;
    }
}
