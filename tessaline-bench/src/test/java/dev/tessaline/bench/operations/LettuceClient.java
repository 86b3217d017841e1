package dev.tessaline.bench.operations;

import dev.tessaline.core.ring.NodeAddress;
import io.lettuce.core.AbstractRedisClient;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SetArgs;
import io.lettuce.core.SocketOptions;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.api.sync.RedisClusterCommands;
import io.lettuce.core.protocol.CommandArgs;
import java.time.Duration;

final class LettuceClient implements StockClient {
    private final AbstractRedisClient client;
    private final RedisClusterCommands<String, String> commands;

    LettuceClient(NodeAddress address, Mode mode) {
        RedisURI uri = RedisURI.create(address.host(), address.port());
        if (mode == Mode.TUNED_CLUSTER) {
            uri.setTimeout(Duration.ofMillis(2500));
        }
        if (mode != Mode.PLAIN) {
            RedisClusterClient clusterClient = RedisClusterClient.create(uri);
            if (mode == Mode.TUNED_CLUSTER) {
                clusterClient.setOptions(createRecommendedOptions());
            }
            client = clusterClient;
            commands = clusterClient.connect().sync();
        } else {
            RedisClient plainClient = RedisClient.create(uri);
            client = plainClient;
            commands = plainClient.connect().sync();
        }
    }

    private static ClusterClientOptions createRecommendedOptions() {
        return ClusterClientOptions.builder()
                .socketOptions(SocketOptions.builder()
                        .connectTimeout(Duration.ofSeconds(1))
                        .build())
                .topologyRefreshOptions(ClusterTopologyRefreshOptions.builder()
                        .enablePeriodicRefresh(Duration.ofSeconds(5))
                        .build())
                .build();
    }

    @Override
    public String get(String key) {
        return commands.get(key);
    }

    @Override
    public String set(String key, String value) {
        return commands.set(key, value);
    }

    @Override
    public String setWithExpiry(String key, long seconds, String value) {
        return commands.set(key, value, SetArgs.Builder.ex(seconds));
    }

    @Override
    public long getTimeToLive(String key) {
        return commands.ttl(key);
    }

    @Override
    public long delete(String key) {
        return commands.del(key);
    }

    @Override
    public void setNewer(String key, long eventTimeMillis, String value) {
        commands.set(key, value, new SetArgs() {
            @Override
            public <K, V> void build(CommandArgs<K, V> arguments) {
                super.build(arguments.add("EVENTTIME").add(eventTimeMillis));
            }
        });
    }

    @Override
    public void close() {
        client.shutdown();
    }
}
