package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.formatHostFlag;
import static dev.tessaline.bench.operations.ProgramResult.runTessaline;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.LoopbackHosts;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.faults.Testbed;
import dev.tessaline.bench.faults.TestbedFeature;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Wrong wall clocks and wrong event times on real processes. Needs libfaketime. */
@Tag("external")
class WrongClockIT {
    private static final Duration YEAR = Duration.ofDays(365);

    @TempDir
    static Path directory;

    private static Testbed testbed;
    private static NodeProcess wrongNode;

    @BeforeAll
    static void startCluster() throws Exception {
        testbed = new Testbed(
                ClusterSettings.createSmall(directory), new LoopbackHosts(0), 3, Set.of(TestbedFeature.CLOCKS));
        wrongNode = testbed.getCluster().getNode(0);
    }

    @AfterAll
    static void stopCluster() {
        testbed.close();
    }

    @Test
    void aClockThatIsAYearAheadFromTheStartFreezesAndDeletesNoKey() throws Exception {
        runCommand(
                testbed.getCluster().getNode(1),
                "SET",
                "session",
                "v",
                "EX",
                Duration.ofDays(30).toSeconds());
        wrongNode.kill();
        setClockOffset(YEAR);
        wrongNode.start();
        wrongNode.waitUntilReady(LocalCluster.START_TIMEOUT);

        assertThat(runCommand(wrongNode, "GET", "session")).isEqualTo("v");
        runCommand(wrongNode, "SET", "vehicle", "old");
        runCommand(wrongNode, "SETNEWER", "vehicle", System.currentTimeMillis() + 1000, "new");
        assertThat(runCommand(wrongNode, "GET", "vehicle")).isEqualTo("new");

        assertThat(NodeHttp.fetchMetric(wrongNode.getAddress(), "clock_offset_seconds"))
                .isCloseTo((double) YEAR.toSeconds(), within(2.0));
        assertThat(runTessaline("status", formatHostFlag(testbed.getCluster().getNode(1)))
                        .output())
                .containsPattern("the wall clock of n1 is .* s ahead of cluster time")
                .doesNotContain("clock of n2");
    }

    @Test
    void aClockThatJumpsBackShortensNoExpiry() throws Exception {
        setClockOffset(Duration.ofHours(-2));

        runCommand(wrongNode, "SET", "lease", "v", "EX", 3600);

        assertThat(Long.parseLong(runCommand(testbed.getCluster().getNode(1), "TTL", "lease")))
                .isBetween(3500L, 3601L);
    }

    @Test
    void anEventTimeBeyondTheLeadIsRefusedButImportsWithAWarning() throws Exception {
        NodeProcess node = testbed.getCluster().getNode(2);
        long futureMillis = System.currentTimeMillis() + Duration.ofHours(23).toMillis();
        Path file = Files.writeString(
                directory.resolve("export.jsonl"),
                "{\"key\":\"car\",\"value\":\"x\",\"event_time_ms\":%d}".formatted(futureMillis));

        assertThatThrownBy(() -> runCommand(node, "SETNEWER", "car", futureMillis, "x"))
                .hasMessageStartingWith("ERR event_time_ms must be in");
        assertThat(runTessaline("import", file, formatHostFlag(node)).errors())
                .contains("warning: line 1: event_time_ms", "Imported 1 keys");
        runCommand(node, "SETNEWER", "car", System.currentTimeMillis() + 1000, "y");
        assertThat(runCommand(node, "GET", "car")).isEqualTo("y");
    }

    private static void setClockOffset(Duration offset) throws Exception {
        testbed.getPreloadedFaults().setClockOffset(wrongNode.getAddress(), offset);
        if (wrongNode.isRunning()) {
            // libfaketime caches its control file.
            Thread.sleep(Duration.ofMillis(2500));
        }
    }

    private static String runCommand(NodeProcess node, String name, Object... arguments) {
        try (var client = JedisConnections.openConnection(node, Duration.ofSeconds(30))) {
            Object reply = client.sendCommand(
                    () -> name.getBytes(UTF_8),
                    Stream.of(arguments).map(Object::toString).toArray(String[]::new));
            return reply instanceof byte[] bytes ? new String(bytes, UTF_8) : String.valueOf(reply);
        }
    }
}
