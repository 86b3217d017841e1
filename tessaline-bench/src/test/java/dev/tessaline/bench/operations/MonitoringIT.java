package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.runProgram;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.core.ring.NodeAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The status page and the example alert rules, against a real cluster. */
@Tag("external")
class MonitoringIT {
    private static final Pattern METRIC_NAME_PATTERN = Pattern.compile("tessaline_[a-z_]+");

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 6);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /** The script has the assertions, and leaves screenshots in the target directory. */
    @Test
    void statusPageWorksInChromium() throws Exception {
        NodeAddress address = cluster.getNode(0).getAddress();
        try (StockClient client = new JedisClient(address, StockClient.Mode.PLAIN);
                ScheduledExecutorService load = Executors.newSingleThreadScheduledExecutor()) {
            var _ = load.scheduleWithFixedDelay(
                    () -> client.set("copy", String.valueOf(client.get("original"))), 0, 10, TimeUnit.MILLISECONDS);
            String url = "http://%s:%d/".formatted(address.host(), address.getHttpPort());
            runProgram("node", ProgramResult.EXTERNAL_TEST_DIRECTORY.resolve("status-page.js"), url, "target")
                    .assertSuccess();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"../packaging/alerts.yml", "../docs/monitoring.md"})
    void referencedMetricsExist(Path file) throws Exception {
        String exposition =
                NodeHttp.fetchBody(cluster.getNode(0).getAddress(), "/metrics").orElseThrow();

        assertThat(findMetricNames(Files.readString(file))).isNotEmpty().isSubsetOf(findMetricNames(exposition));
    }

    private static List<String> findMetricNames(String text) {
        return METRIC_NAME_PATTERN
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .distinct()
                .toList();
    }
}
