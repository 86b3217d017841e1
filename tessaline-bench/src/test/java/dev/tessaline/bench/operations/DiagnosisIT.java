package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.formatHostFlag;
import static dev.tessaline.bench.operations.ProgramResult.runProgram;
import static dev.tessaline.bench.operations.ProgramResult.runTessaline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.AdminCommand;
import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.LoopbackHosts;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.bench.faults.Testbed;
import dev.tessaline.bench.faults.TestbedFeature;
import dev.tessaline.bench.scale.PacketFilter;
import dev.tessaline.bench.storage.SmallVolume;
import dev.tessaline.core.ring.NodeAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Puts a real cluster in each state that an operator must see, and reads the log, the metrics, the command and the page. */
@Tag("external")
class DiagnosisIT {
    private final ScheduledExecutorService background = Executors.newScheduledThreadPool(1);
    private SmallVolume thirdVolume;
    private Testbed testbed;
    private LocalCluster cluster;
    private StockClient client;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws Exception {
        thirdVolume = new SmallVolume(directory.resolve("n3"));
        testbed = new Testbed(
                ClusterSettings.createSmall(directory).withStartArguments("--stream-rate=1m"),
                new LoopbackHosts(0),
                4,
                Set.of(TestbedFeature.CLOCKS, TestbedFeature.SLOW_SYNC));
        cluster = testbed.getCluster();
        client = new JedisClient(cluster.getNode(0).getAddress(), StockClient.Mode.PLAIN);
    }

    @AfterEach
    void stopCluster() throws Exception {
        thirdVolume.unmount();
        background.shutdownNow();
        testbed.close();
        background.close();
        client.close();
    }

    @Test
    void namesSlowDiskPausedProcessAndWrongClock() throws Exception {
        testbed.getPreloadedFaults().setClockOffset(cluster.getNode(1).getAddress(), Duration.ofHours(-2));
        testbed.getPreloadedFaults().delaySyncs(cluster.getNode(2).getAddress());
        Future<?> _ = background.submit(() -> {
            while (true) {
                cluster.getNode(3).pause();
                Thread.sleep(300);
                cluster.getNode(3).resume();
                client.set("vehicle", "report");
                Thread.sleep(100);
            }
        });

        assertProblemReported("DISK_SLOW", "n3", "n3 is slow: its disk takes");
        assertProblemReported("PROCESS_PAUSED", "n4", "n4 is slow: its process was paused");
        assertProblemReported("CLOCK_WRONG", "n2", "clock of n2");
        assertPageShows(
                cluster.getNode(0), "slow", "Available, with 3 problems", "n3 is slow", "n4 is slow", "clock of n2");
    }

    @Test
    void namesDeadNodeAndFailingDiskThatMakeKeysUnavailable() throws Exception {
        cluster.getNode(3).kill();
        Commands.run("prlimit", "--pid=" + cluster.getNode(2).getPid(), "--fsize=0:");
        Future<?> _ = background.submit(() -> {
            for (int index = 0; ; index++) {
                runProgram(
                        "redis-cli", "-p", cluster.getNode(0).getAddress().port(), "SET", "vehicle-" + index, "report");
                TimeUnit.MILLISECONDS.sleep(500);
            }
        });

        assertProblemReported("NODE_DOWN", "n4", "n4 is DOWN");
        assertProblemReported("DISK_REFUSES_WRITES", "n3", "the disk of n3 refuses writes");
        assertPageShows(
                cluster.getNode(0),
                "unavailable",
                "of keys are unavailable",
                "n4 is DOWN",
                "the disk of n3 refuses writes",
                "found no majority",
                "failing requests",
                "healthy, must stay up");
    }

    @Test
    void namesFullDiskUntilSpaceIsFreed() throws Exception {
        thirdVolume.fill();
        assertPageShows(cluster.getNode(2), "full", "the disk of n3 refuses writes \\(.* MB free\\)");
        thirdVolume.freeSpace();
        assertPageShows(cluster.getNode(2), "freed", "All keys are available");
    }

    @Test
    void namesNodeWithoutTcpThenPartitionedNodeFromBothSides() throws Exception {
        NodeProcess isolated = cluster.getNode(3);
        NodeAddress address = isolated.getAddress();
        String inbound = PacketFilter.matchInbound(address);
        try (var _ = PacketFilter.install(address.port(), List.of("ip protocol tcp " + inbound))) {
            assertProblemReported("NODE_UNREACHABLE", "n4", "no answer over TCP from n4");
            assertPageShows(cluster.getNode(0), "unreachable", "no answer over TCP from n4");
        }
        try (var _ = PacketFilter.install(address.port(), List.of(inbound, PacketFilter.matchOutbound(address)))) {
            assertPageShows(cluster.getNode(0), "partition-majority", "n4 is DOWN");
            // The node's own connections have arbitrary source ports, and status asks over them too.
            assertPageShows(isolated, "outbound-tcp-only", "at n4, TCP reaches .* heartbeats over UDP are missing");
            List<String> toPeers = new ArrayList<>();
            for (NodeAddress peer : cluster.getAddressesExcept(List.of(isolated))) {
                toPeers.add(PacketFilter.matchInbound(peer));
            }
            try (var _ = PacketFilter.install(cluster.getNode(0).getAddress().port(), toPeers)) {
                assertPageShows(isolated, "partition-minority", "of keys are unavailable", "n1 is DOWN");
            }
        }
        assertPageShows(isolated, "healed", "All keys are available");
    }

    @Test
    void showsBlockedLeaveThenItsProgressAndEnd() throws Exception {
        for (int index = 0; index < 1000; index++) {
            client.set("vehicle-" + index, "x".repeat(20_000));
        }
        NodeProcess leaver = cluster.getNode(3);
        cluster.getNode(0).pause();
        AdminCommand leave = cluster.startCommand(leaver, "leave");
        assertPageShows(leaver, "blocked", "moves of n4 are blocked by n1", "Blocked: the peer");

        cluster.getNode(0).resume();
        assertPageShows(leaver, "leaving", "MB, about \\d+ s left", "n4 was leaving and has stopped");
        assertThat(leave.awaitSuccess(ProgramResult.TIMEOUT))
                .containsPattern("n4: \\d+%, [\\d.]+ MB of about (9|1[01])[\\d.]* MB, about \\d+ s left");
    }

    @Test
    void showsKilledLeaverAsUnfinishedAndItsReceiverWithoutTimeLeft() throws Exception {
        for (int index = 0; index < 2000; index++) {
            client.set("vehicle-" + index, "x".repeat(20_000));
        }
        NodeProcess receiver = cluster.getNode(0);
        NodeProcess leaver = cluster.getNode(3);
        cluster.startCommand(leaver, "leave");
        Polling.waitUntil(
                "both nodes estimate the time left",
                ProgramResult.TIMEOUT,
                () -> NodeHttp.fetchBody(receiver.getAddress(), "/status")
                                .orElse("")
                                .split("estimated_seconds_left", -1)
                                .length
                        > 2);

        leaver.kill();

        assertPageShows(receiver, "killed-leaver", "n4 went down while leaving", "moves of n1 are blocked by n4");
        assertThat(NodeHttp.fetchBody(receiver.getAddress(), "/status").orElseThrow())
                .contains("moved_bytes")
                .doesNotContain("estimated_seconds_left");
    }

    private void assertProblemReported(String kind, String nodeName, String expectedCause) throws Exception {
        NodeProcess reporter = cluster.getNode(0);
        String logText = "problem %s of %s: ".formatted(kind, nodeName);
        Polling.waitUntil(
                "the log has " + logText,
                ProgramResult.TIMEOUT,
                () -> Files.readString(reporter.getLogFile()).contains(logText));
        assertThat(NodeHttp.fetchBody(reporter.getAddress(), "/metrics").orElseThrow())
                .contains("tessaline_problem{kind=\"%s\",node=\"%s\"".formatted(kind, nodeName));
        assertThat(runTessaline("status", formatHostFlag(reporter)).output()).contains(expectedCause);
    }

    private static void assertPageShows(NodeProcess node, String screenshotName, String... patterns) throws Exception {
        String url = "http://%s:%d/"
                .formatted(node.getAddress().host(), node.getAddress().getHttpPort());
        Path script = ProgramResult.EXTERNAL_TEST_DIRECTORY.resolve("status-page-state.js");
        runProgram(Stream.concat(Stream.of("node", script, url, screenshotName), Stream.of(patterns))
                        .toArray())
                .assertSuccess();
    }
}
