package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.runProgram;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The status page, the alert rules, the dashboard and stock Redis tools, against a real cluster. */
@Tag("external")
class MonitoringIT {
    private static final Pattern METRIC_NAME_PATTERN = Pattern.compile("tessaline_[a-z_]+");

    private static final int KEY_COUNT = 300;

    /** These have no series on a settled, healthy cluster.  */
    private static final Pattern CONDITIONAL_METRIC_PATTERN = Pattern.compile(
            "tessaline_(problem|move_progress_ratio|healing_progress_ratio|healing_remaining_delay_seconds)");

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 6);
        try (StockClient client = new JedisClient(cluster.getNode(0).getAddress(), StockClient.Mode.PLAIN)) {
            client.set("copy", "report");
            IntStream.range(1, KEY_COUNT).forEach(index -> client.set("vehicle-" + index, "report"));
        }
        Polling.waitUntil(
                "DBSIZE is " + KEY_COUNT,
                ProgramResult.TIMEOUT,
                () -> runRedisCli("DBSIZE").equals(Integer.toString(KEY_COUNT)));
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
            runProgram("node", ProgramResult.EXTERNAL_TEST_DIRECTORY.resolve("status-page.js"), url)
                    .assertSuccess();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"../packaging/alerts.yml", "../packaging/dashboard.json", "../docs/monitoring.md"})
    void referencedMetricsExist(Path file) throws Exception {
        Polling.waitUntil(
                "round trips are measured",
                ProgramResult.TIMEOUT,
                () -> NodeHttp.fetchMetric(cluster.getNode(0).getAddress(), "peer_round_trip_seconds") > 0
                        && NodeHttp.fetchMetric(cluster.getNode(0).getAddress(), "healing_remaining_exclusions") > 0);
        String exposition =
                NodeHttp.fetchBody(cluster.getNode(0).getAddress(), "/metrics").orElseThrow();

        assertThat(findMetricNames(Files.readString(file))).isNotEmpty().isSubsetOf(findMetricNames(exposition));
    }

    @Test
    void prometheusEvaluatesDashboardAndAlertRules(@TempDir Path directory) throws Exception {
        JsonArray panels = JsonParser.parseString(Files.readString(Path.of("../packaging/dashboard.json")))
                .getAsJsonObject()
                .getAsJsonArray("panels");
        assertThat(panels).isNotEmpty();
        try (PrometheusServer prometheus = PrometheusServer.start(directory, cluster.getAddresses())) {
            for (JsonElement panel : panels) {
                for (JsonElement target : panel.getAsJsonObject().getAsJsonArray("targets")) {
                    String query = target.getAsJsonObject()
                            .get("expr")
                            .getAsString()
                            .replace("$job", "tessaline")
                            .replace("$__rate_interval", "1m");
                    String expectedText =
                            CONDITIONAL_METRIC_PATTERN.matcher(query).find() ? "\"success\"" : "\"value\":[";
                    Polling.waitUntil(
                            query + " has a result",
                            ProgramResult.TIMEOUT,
                            () -> prometheus
                                    .fetchApi("query?query=" + URLEncoder.encode(query, StandardCharsets.UTF_8))
                                    .contains(expectedText));
                }
            }

            cluster.getNode(5).kill();
            Polling.waitUntil(
                    "an alert names n6",
                    ProgramResult.TIMEOUT,
                    () -> prometheus.fetchApi("alerts").contains("NODE_DOWN n6"));
            assertThat(prometheus.fetchApi("rules"))
                    .contains("\"health\":\"ok\"")
                    .doesNotContain("\"health\":\"err\"", "\"health\":\"unknown\"");
        } finally {
            cluster.startStoppedNodes();
            cluster.waitUntilSettled(ProgramResult.TIMEOUT);
        }
    }

    @Test
    void stockToolsReadKeyCounts() throws Exception {
        assertThat(runRedisCli("--bigkeys")).contains("Sampled %d keys".formatted(KEY_COUNT));
        NodeAddress node = cluster.getNode(0).getAddress();
        assertThat(runProgram("timeout", "2", "stdbuf", "-oL", "redis-cli", "-p", node.port(), "--stat")
                        .output())
                .containsPattern("(?m)^[1-9]\\d* +[\\d.]+M +\\d+ +0 +\\d+ ")
                .doesNotContainPattern("-\\d");

        String address = PrometheusServer.findFreeAddress();
        Process exporter = Commands.createBuilder(List.of(
                        "prometheus-redis-exporter", "-redis.addr=redis://" + node, "-web.listen-address=" + address))
                .start();
        try {
            Pattern keyCount = Pattern.compile("redis_db_keys\\{db=\"db0\"} [1-9]");
            Polling.waitUntil(
                    "redis_exporter reports keys",
                    ProgramResult.TIMEOUT,
                    () -> keyCount.matcher(PrometheusServer.fetchUrl("http://" + address + "/metrics"))
                            .find());
        } finally {
            exporter.destroyForcibly();
        }
    }

    private static String runRedisCli(String argument) throws IOException, InterruptedException {
        return runProgram("redis-cli", "-p", cluster.getNode(0).getAddress().port(), argument)
                .assertSuccess();
    }

    private static List<String> findMetricNames(String text) {
        return METRIC_NAME_PATTERN
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .filter(CONDITIONAL_METRIC_PATTERN.asMatchPredicate().negate())
                .distinct()
                .toList();
    }
}
