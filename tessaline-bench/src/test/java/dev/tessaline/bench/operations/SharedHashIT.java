package dev.tessaline.bench.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.core.ring.NodeAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.AbstractTransaction;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;

/** Clients of two nodes change the same hashes while the third is killed and restarted. */
@Tag("slow")
class SharedHashIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int CLIENTS_PER_KIND = 4;

    private final AtomicLong committedCount = new AtomicLong();
    private final AtomicLong uncertainCount = new AtomicLong();
    private volatile boolean stopped;

    @Test
    void noFieldOrTransactionIsLost(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 3);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<?>> clients = new ArrayList<>();
            try {
                for (int index = 0; index < CLIENTS_PER_KIND; index++) {
                    NodeAddress address = cluster.getNode(index % 2).getAddress();
                    String field = "sensor" + index;
                    clients.add(threads.submit(() -> runSensor(address, field)));
                    clients.add(threads.submit(() -> runTransactions(address)));
                }
                awaitCommits();
                cluster.getNode(2).kill();
                awaitCommits();
                cluster.getNode(2).start();
                cluster.waitUntilSettled(TIMEOUT);
                awaitCommits();
            } finally {
                stopped = true;
            }
            for (Future<?> client : clients) {
                client.get();
            }

            try (Jedis jedis = connect(cluster.getNode(2).getAddress())) {
                Map<String, String> counters = jedis.hgetAll("counters");
                assertThat(counters.get("incremented")).isEqualTo(counters.get("assigned"));
                assertThat(Long.parseLong(counters.get("assigned")))
                        .isBetween(committedCount.get(), committedCount.get() + uncertainCount.get());
                assertThat(jedis.hlen("vehicle")).isEqualTo(CLIENTS_PER_KIND);
            }
        }
    }

    private void awaitCommits() throws Exception {
        long expectedCount = committedCount.get() + 100;
        Polling.waitUntil("transactions commit", TIMEOUT, () -> committedCount.get() >= expectedCount);
    }

    /** Sends each report, then a late one, and expects to read the first. */
    private void runSensor(NodeAddress address, String field) {
        try (Jedis jedis = connect(address)) {
            for (long timeMillis = 1; !stopped; timeMillis++) {
                try {
                    sendReport(jedis, field, timeMillis);
                    sendReport(jedis, field, timeMillis - 1);
                    assertThat(jedis.hget("vehicle", field)).isEqualTo(Long.toString(timeMillis));
                } catch (JedisDataException failure) {
                    assertThat(failure).hasMessageMatching("(NOQUORUM|UNCERTAIN) .*");
                }
            }
        }
    }

    private static void sendReport(Jedis jedis, String field, long timeMillis) {
        String time = Long.toString(timeMillis);
        jedis.sendCommand(() -> "HSETNEWER".getBytes(UTF_8), "vehicle", time, field, time);
    }

    /** Two transactions that commit on one read would make the counters differ. */
    private void runTransactions(NodeAddress address) {
        while (!stopped) {
            try (Jedis jedis = connect(address)) {
                jedis.watch("counters");
                long count = Long.parseLong(Objects.requireNonNullElse(jedis.hget("counters", "assigned"), "0"));
                AbstractTransaction block = jedis.multi();
                block.hset("counters", "assigned", Long.toString(count + 1));
                block.hincrBy("counters", "incremented", 1);
                List<Object> replies = block.exec();
                if (replies != null) {
                    assertThat(replies.getLast()).isEqualTo(count + 1);
                    committedCount.incrementAndGet();
                }
            } catch (JedisDataException failure) {
                assertThat(failure).hasMessageMatching("(NOQUORUM|UNCERTAIN) .*");
                uncertainCount.addAndGet(failure.getMessage().startsWith("UNCERTAIN") ? 1 : 0);
            }
        }
    }

    private static Jedis connect(NodeAddress address) {
        return new Jedis(address.host(), address.port(), (int) TIMEOUT.toMillis());
    }
}
