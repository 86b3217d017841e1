package dev.tessaline.core.proxy;

import dev.tessaline.core.ring.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link Proxy}.
 *
 * @param rackName the rack whose machines or network the proxy shares, if any
 * @param clusterName the name of the only cluster that the proxy may serve, if any
 * @param seeds supplies the addresses of some members
 * @param addressResolver returns the IP addresses that are known for an address
 */
public record ProxySettings(
        String name,
        @Nullable String rackName,
        @Nullable String clusterName,
        Supplier<List<NodeAddress>> seeds,
        Function<NodeAddress, List<NodeAddress>> addressResolver,
        Duration requestTimeout) {}
