package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.formatHostFlag;
import static dev.tessaline.bench.operations.ProgramResult.runTessaline;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.params.ClientKillParams;

/** {@code tessaline top}, {@code SLOWLOG} and {@code CLIENT KILL} on a running cluster. */
@Tag("slow")
class DiagnosticsIT {
    private static final byte[] HOT_KEY = {'h', 0x1b, '\n', (byte) 0xff, '\\'};
    private static final String ESCAPED_HOT_KEY = "h\\x1b\\x0a\\xff\\\\";

    @TempDir
    Path directory;

    @Test
    void operatorFindsHotKeysSlowCommandsAndTheirClient() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 3);
                Jedis first = connectClient(cluster.getNode(0));
                Jedis second = connectClient(cluster.getNode(1));
                Jedis admin = connectClient(cluster.getNode(0))) {
            var stopped = new AtomicBoolean();
            CompletableFuture<?> load = CompletableFuture.runAsync(() -> {
                for (int index = 0; !stopped.get(); index++) {
                    first.set(HOT_KEY, HOT_KEY);
                    first.get(HOT_KEY);
                    second.get(HOT_KEY);
                    second.get("cold:" + index);
                }
            });
            try {
                checkTop(cluster);
            } finally {
                stopped.set(true);
                load.join();
            }

            cluster.getNode(1).pause();
            first.clientSetname("ingest");
            assertThatThrownBy(() -> first.set("slow", "value")).hasMessageStartingWith("NOQUORUM");
            var entry = admin.slowlogGet().getFirst();
            assertThat(entry.getArgs()).containsExactly("SET", "slow", "(redacted)");
            assertThat(entry.getClientName()).isEqualTo("ingest");
            assertThat(admin.clientKill(
                            new ClientKillParams().addr(entry.getClientIpPort().toString())))
                    .isOne();
            assertThatThrownBy(first::ping).isInstanceOf(JedisConnectionException.class);
        }
    }

    private static void checkTop(LocalCluster cluster) throws Exception {
        String host = formatHostFlag(cluster.getNode(0));
        JsonObject document = JsonParser.parseString(
                        runTessaline("top", host, "--json").assertSuccess())
                .getAsJsonObject();
        JsonObject hottest = document.getAsJsonArray("keys").get(0).getAsJsonObject();
        assertThat(document.get("measured_node_count").getAsInt()).isEqualTo(3);
        assertThat(hottest.get("key").getAsString()).isEqualTo(ESCAPED_HOT_KEY);
        assertThat(hottest.get("reads_per_second").getAsDouble()
                        / hottest.get("writes_per_second").getAsDouble())
                .isCloseTo(2, within(0.5));

        cluster.getNode(2).pause();
        assertThat(runTessaline("top", host).assertSuccess())
                .contains("Estimates from 2 s on 2 of 3 nodes", ESCAPED_HOT_KEY);
    }

    private static Jedis connectClient(NodeProcess node) {
        return new Jedis(node.getAddress().host(), node.getAddress().port(), 30_000);
    }
}
