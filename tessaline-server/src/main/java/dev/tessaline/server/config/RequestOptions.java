package dev.tessaline.server.config;

import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.runtime.EventLog;
import dev.tessaline.server.resp.session.RespSettings;
import dev.tessaline.server.transport.DescriptorLimits;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The limits on clients and their requests, shared by nodes and proxies. */
public final class RequestOptions {
    private static final int MIN_REQUEST_TIMEOUT_MILLIS = 50;
    private static final int MAX_REQUEST_TIMEOUT_MILLIS = 20_000;

    @Option(
            names = "--max-clients",
            paramLabel = "COUNT",
            description = "Limit on client connections. Default: 10000; on a proxy 5000, or 500 with TLS.")
    private @Nullable Integer maxClientCount;

    @Option(
            names = "--request-timeout-ms",
            paramLabel = "MILLIS",
            description = "Time after which a request without a majority fails. Default: ${DEFAULT-VALUE}.")
    private long requestTimeoutMillis =
            ReplicationSettings.DEFAULT.requestTimeout().toMillis();

    private int defaultMaxClientCount = RespSettings.DEFAULT.maxConnections();

    /** It must precede the other methods. */
    void setDefaultMaxClientCount(int count) {
        defaultMaxClientCount = count;
    }

    private int getMaxClientCount() {
        return Objects.requireNonNullElse(maxClientCount, defaultMaxClientCount);
    }

    void validateSettings() {
        NodeOptions.checkRange("--max-clients", getMaxClientCount(), 1, Integer.MAX_VALUE);
        NodeOptions.checkRange(
                "--request-timeout-ms", requestTimeoutMillis, MIN_REQUEST_TIMEOUT_MILLIS, MAX_REQUEST_TIMEOUT_MILLIS);
    }

    public Duration getRequestTimeout() {
        return Duration.ofMillis(requestTimeoutMillis);
    }

    public RespSettings createRespSettings(Supplier<Credentials> credentials, long heapBytes, EventLog log) {
        DescriptorLimits limits = DescriptorLimits.ofProcess();
        int requestedCount = getMaxClientCount();
        int clientCount = Math.min(requestedCount, limits.getMaxClientCount());
        if (clientCount < requestedCount) {
            log.warn(
                    "the limit of %d open files allows %d clients, not --max-clients %d; raise it (ulimit -n) to at least %d"
                            .formatted(
                                    limits.descriptorCount(),
                                    clientCount,
                                    requestedCount,
                                    DescriptorLimits.getRequiredDescriptorCount(requestedCount)));
        }
        return new RespSettings(() -> credentials.get().passwords(), clientCount, heapBytes / 4, getRequestTimeout());
    }
}
