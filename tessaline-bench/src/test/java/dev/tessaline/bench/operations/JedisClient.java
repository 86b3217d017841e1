package dev.tessaline.bench.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.core.ring.NodeAddress;
import java.util.function.Supplier;
import javax.net.ssl.SSLSocketFactory;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.ConnectionPoolConfig;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.DefaultRedisCredentials;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.UnifiedJedis;
import redis.clients.jedis.params.SetParams;

final class JedisClient implements StockClient {
    private final UnifiedJedis jedis;

    JedisClient(NodeAddress address, Mode mode) {
        HostAndPort node = new HostAndPort(address.host(), address.port());
        jedis = mode == Mode.CLUSTER ? RedisClusterClient.create(node) : RedisClient.create(node);
    }

    private JedisClient(UnifiedJedis jedis) {
        this.jedis = jedis;
    }

    /** Returns a client that opens and authenticates a TLS connection for each command. */
    @SuppressWarnings("deprecation") // Its replacement needs a trust store file.
    static JedisClient createReconnecting(NodeAddress address, SSLSocketFactory sockets, Supplier<String> password) {
        ConnectionPoolConfig pool = new ConnectionPoolConfig();
        pool.setMaxIdle(0);
        return new JedisClient(RedisClient.builder()
                .hostAndPort(address.host(), address.port())
                .poolConfig(pool)
                .clientConfig(DefaultJedisClientConfig.builder()
                        .ssl(true)
                        .sslSocketFactory(sockets)
                        .credentialsProvider(() -> new DefaultRedisCredentials("default", password.get()))
                        .build())
                .build());
    }

    @Override
    public String get(String key) {
        return jedis.get(key);
    }

    @Override
    public String set(String key, String value) {
        return jedis.set(key, value);
    }

    @Override
    public String setWithExpiry(String key, long seconds, String value) {
        return jedis.set(key, value, SetParams.setParams().ex(seconds));
    }

    @Override
    public long getTimeToLive(String key) {
        return jedis.ttl(key);
    }

    @Override
    public long delete(String key) {
        return jedis.del(key);
    }

    @Override
    public void setNewer(String key, long eventTimeMillis, String value) {
        jedis.executeCommand(new CommandArguments(() -> "SETNEWER".getBytes(UTF_8))
                .key(key)
                .add(eventTimeMillis)
                .add(value));
    }

    @Override
    public void close() {
        jedis.close();
    }
}
