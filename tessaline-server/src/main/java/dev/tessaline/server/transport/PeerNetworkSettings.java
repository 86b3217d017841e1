package dev.tessaline.server.transport;

import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How a node talks to its peers.
 *
 * @param listenAddress the local address and peer port, for TCP and UDP
 * @param secrets supplies the present cluster secrets
 * @param proxySecrets supplies the present proxy secrets. A node without one admits proxies only if it has no cluster
 *     secret and no client password either.
 * @param tls supplies mutual TLS for new peer connections, or null for plain TCP
 * @param queueLimitBytes the memory for unsent frames, over all connections
 * @param largeFrameLimitBytes the memory for large frames in each direction
 * @param hasClientPassword whether the node's clients need a password
 */
public record PeerNetworkSettings(
        InetSocketAddress listenAddress,
        Supplier<List<String>> secrets,
        Supplier<List<String>> proxySecrets,
        Supplier<@Nullable Tls> tls,
        long queueLimitBytes,
        long largeFrameLimitBytes,
        boolean hasClientPassword) {
    public PeerNetworkSettings(
            InetSocketAddress listenAddress,
            Supplier<List<String>> secrets,
            Supplier<List<String>> proxySecrets,
            Supplier<@Nullable Tls> tls,
            long queueLimitBytes,
            long largeFrameLimitBytes) {
        this(listenAddress, secrets, proxySecrets, tls, queueLimitBytes, largeFrameLimitBytes, false);
    }

    /**
     * The contexts for opened connections, and for those that are accepted from members and from proxies.
     *
     * @param serverContext must require a client certificate; null in a proxy, which accepts no connection
     */
    public record Tls(
            @Nullable SslContext serverContext,
            SslContext clientContext,
            @Nullable SslContext proxyServerContext) {}
}
