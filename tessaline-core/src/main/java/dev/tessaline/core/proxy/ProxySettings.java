package dev.tessaline.core.proxy;

import dev.tessaline.core.ring.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link Proxy}.
 *
 * @param rackName the rack whose machines or network the proxy shares, if any
 * @param seeds supplies the addresses of some members
 */
public record ProxySettings(
        String name, @Nullable String rackName, Supplier<List<NodeAddress>> seeds, Duration requestTimeout) {}
