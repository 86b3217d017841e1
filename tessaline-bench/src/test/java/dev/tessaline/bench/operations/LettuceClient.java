package dev.tessaline.bench.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.core.ring.NodeAddress;
import io.lettuce.core.AbstractRedisClient;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SetArgs;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.api.sync.RedisClusterCommands;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.StatusOutput;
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
        commands.dispatch(
                () -> "SETNEWER".getBytes(UTF_8),
                new StatusOutput<>(StringCodec.UTF8),
                new CommandArgs<>(StringCodec.UTF8)
                        .addKey(key)
                        .add(eventTimeMillis)
                        .addValue(value));
    }

    @Override
    public void close() {
        client.shutdown();
    }
}
