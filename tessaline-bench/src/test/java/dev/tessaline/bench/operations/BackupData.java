package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.formatHostFlag;
import static dev.tessaline.bench.operations.ProgramResult.runTessaline;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.NodeProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import redis.clients.jedis.Jedis;

/** The keys of the backup tests. */
final class BackupData {
    static final String UNDER_50_KB_WRITTEN = " [1-4]?[0-9](\\.[0-9])? kB written";
    static final long EVENT_TIME_MILLIS = 1_700_000_000_000L;

    private BackupData() {}

    /** Writes plain values, reports, expiring values and deleted keys, with enough under one tag to be loaded as table files. */
    static void writeKeys(NodeProcess node) {
        try (Jedis jedis = connect(node);
                var pipeline = jedis.pipelined()) {
            for (int index = 0; index < 1000; index++) {
                pipeline.set("{trips}:" + index, "%05000d".formatted(index));
                pipeline.sendCommand(
                        () -> "SETNEWER".getBytes(UTF_8), "vehicle:" + index, Long.toString(EVENT_TIME_MILLIS), "good");
                pipeline.sendCommand(
                        () -> "SET".getBytes(UTF_8), "session:" + index, "%01000d".formatted(index), "EX", "7200");
            }
            pipeline.set("largest".getBytes(UTF_8), "x".repeat(8 << 20).getBytes(UTF_8));
            pipeline.set(new byte[] {0, -1}, new byte[0]);
            pipeline.del("vehicle:0");
            pipeline.del("session:0");
        }
    }

    static void setKeys(Jedis jedis, String[] keys, String value) {
        try (var pipeline = jedis.pipelined()) {
            Stream.of(keys).forEach(key -> pipeline.set(key, value));
            assertThat(pipeline.syncAndReturnAll()).containsOnly("OK");
        }
    }

    static Jedis connect(NodeProcess node) {
        return JedisConnections.openConnection(node, Duration.ofSeconds(30));
    }

    static void sendReport(Jedis jedis, String key, long eventTimeMillis, String value) {
        jedis.sendCommand(() -> "SETNEWER".getBytes(UTF_8), key, Long.toString(eventTimeMillis), value);
    }

    /** Returns a line for each key: the start and a hash of its value, event time and expiry. */
    static List<String> exportKeys(NodeProcess node) throws IOException, InterruptedException {
        return runTessaline("export", formatHostFlag(node))
                .assertSuccess()
                .lines()
                .map(line -> "%.60s %x".formatted(line, line.hashCode()))
                .sorted()
                .toList();
    }
}
