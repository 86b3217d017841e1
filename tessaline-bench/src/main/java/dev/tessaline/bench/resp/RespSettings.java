package dev.tessaline.bench.resp;

import dev.tessaline.core.runtime.Arguments;
import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link RespDriver} reaches the nodes.
 *
 * @param connectionsPerThread the connections from each generator thread to each node
 * @param pipelineDepth the most requests in flight on one connection; further requests wait in the client
 * @param timeout the longest wait for a connection or a reply
 * @param splitsMgets whether an MGET becomes one per node; otherwise the node of its first key gets all of it
 * @param reportTimeToLive if not zero, each write is a SETNEWER with this expiry instead of a SET
 * @param sslContext null for plain text
 */
public record RespSettings(
        Routing routing,
        int connectionsPerThread,
        int pipelineDepth,
        Duration timeout,
        @Nullable String password,
        boolean splitsMgets,
        Duration reportTimeToLive,
        @Nullable SslContext sslContext) {
    public static final RespSettings DEFAULT = new RespSettings(Routing.SLOTS, 1, 4096, Duration.ofSeconds(10), null);

    /** Which node receives a request. */
    public enum Routing {
        /** The node that CLUSTER SLOTS names for the key, whether listed or not, or that a redirect names. */
        SLOTS,
        /** The first listed node that CLUSTER SLOTS names for the key, or else the listed nodes in turn. */
        LISTED_SLOTS,
        /** The listed nodes in turn. */
        PLAIN
    }

    public RespSettings {
        Arguments.checkRange("connectionsPerThread", connectionsPerThread, 1, 10_000);
        Arguments.checkRange("pipelineDepth", pipelineDepth, 1, 1_000_000);
        Arguments.checkRange("timeout in milliseconds", timeout.toMillis(), 1L, 3_600_000L);
        Arguments.checkRange("reportTimeToLive in seconds", reportTimeToLive.toSeconds(), 0L, 1_000_000_000L);
    }

    public RespSettings(
            Routing routing, int connectionsPerThread, int pipelineDepth, Duration timeout, @Nullable String password) {
        this(routing, connectionsPerThread, pipelineDepth, timeout, password, false, Duration.ZERO, null);
    }

    boolean followsRedirects() {
        return routing == Routing.SLOTS;
    }

    public RespSettings withRouting(Routing newRouting) {
        return new RespSettings(
                newRouting,
                connectionsPerThread,
                pipelineDepth,
                timeout,
                password,
                splitsMgets,
                reportTimeToLive,
                sslContext);
    }
}
