package dev.tessaline.bench.operations;

import dev.tessaline.core.ring.NodeAddress;
import java.util.function.Function;
import redis.clients.jedis.AbstractPipeline;
import redis.clients.jedis.Response;

/** Sends each GET and SET in a cluster pipeline, which throws on MOVED and reloads its slot map only on a timer. */
final class JedisPipelineClient extends JedisClient {
    JedisPipelineClient(NodeAddress address) {
        super(address, Mode.TUNED_CLUSTER);
    }

    @Override
    public String get(String key) {
        return runInPipeline(key, pipeline -> pipeline.get(key));
    }

    @Override
    public String set(String key, String value) {
        return runInPipeline(key, pipeline -> pipeline.set(key, value));
    }

    /** Adds a second command on {@code key}, so that the node receives more than one. */
    private String runInPipeline(String key, Function<AbstractPipeline, Response<String>> command) {
        try (AbstractPipeline pipeline = jedis.pipelined()) {
            Response<String> response = command.apply(pipeline);
            Response<Boolean> exists = pipeline.exists(key);
            pipeline.sync();
            exists.get();
            return response.get();
        }
    }
}
