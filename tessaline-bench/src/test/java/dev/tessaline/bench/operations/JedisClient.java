package dev.tessaline.bench.operations;

import dev.tessaline.core.ring.NodeAddress;
import java.time.Duration;
import java.util.Set;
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
import redis.clients.jedis.util.PrefixedKeyArgumentPreProcessor;

class JedisClient implements StockClient {
    final UnifiedJedis jedis;

    JedisClient(NodeAddress address, Mode mode) {
        HostAndPort node = new HostAndPort(address.host(), address.port());
        jedis = switch (mode) {
            case PLAIN -> RedisClient.create(node);
            case CLUSTER -> RedisClusterClient.create(node);
            case TUNED_CLUSTER ->
                RedisClusterClient.builder()
                        .nodes(Set.of(node))
                        .topologyRefreshPeriod(Duration.ofSeconds(5))
                        .build();
        };
    }

    private JedisClient(UnifiedJedis jedis) {
        this.jedis = jedis;
    }

    static JedisClient createPrefixing(NodeAddress address, String keyPrefix) {
        return new JedisClient(RedisClusterClient.builder()
                .nodes(Set.of(new HostAndPort(address.host(), address.port())))
                .clientConfig(DefaultJedisClientConfig.builder()
                        .commandKeyArgumentPreProcessor(new PrefixedKeyArgumentPreProcessor(keyPrefix))
                        .build())
                .build());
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
        jedis.set(key, value, new SetParams() {
            @Override
            public void addParams(CommandArguments arguments) {
                super.addParams(arguments.add("EVENTTIME").add(eventTimeMillis));
            }
        });
    }

    @Override
    public void close() {
        jedis.close();
    }
}
