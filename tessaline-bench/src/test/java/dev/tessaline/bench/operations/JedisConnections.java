package dev.tessaline.bench.operations;

import dev.tessaline.bench.cluster.NodeProcess;
import java.time.Duration;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;

/** Opens plain Jedis connections to nodes. */
public final class JedisConnections {
    private JedisConnections() {}

    public static Jedis openConnection(NodeProcess node) {
        return openConnection(node, Duration.ofMillis(Protocol.DEFAULT_TIMEOUT));
    }

    public static Jedis openConnection(NodeProcess node, Duration timeout) {
        return new Jedis(node.getAddress().host(), node.getAddress().port(), (int) timeout.toMillis());
    }
}
