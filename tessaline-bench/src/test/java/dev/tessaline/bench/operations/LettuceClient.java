package dev.tessaline.bench.operations;

import dev.tessaline.core.ring.NodeAddress;
import io.lettuce.core.AbstractRedisClient;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SetArgs;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.api.sync.RedisClusterCommands;
import io.lettuce.core.protocol.CommandArgs;

final class LettuceClient implements StockClient {
    private final AbstractRedisClient client;
    private final RedisClusterCommands<String, String> commands;

    LettuceClient(NodeAddress address, Mode mode) {
        RedisURI uri = RedisURI.create(address.host(), address.port());
        if (mode == Mode.CLUSTER) {
            RedisClusterClient clusterClient = RedisClusterClient.create(uri);
            client = clusterClient;
            commands = clusterClient.connect().sync();
        } else {
            RedisClient plainClient = RedisClient.create(uri);
            client = plainClient;
            commands = plainClient.connect().sync();
        }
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
