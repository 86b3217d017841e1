package dev.tessaline.bench.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import dev.tessaline.bench.cluster.Commands;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Short forms of the commands in docs/fault-testing.md and docs/benchmarking.md, on real processes. */
class FaultToleranceIT {
    private static final String SMALL_NODES = "--memory 256m --node-java-options=-XX:TieredStopAtLevel=1 --threads 1";
    private static final String LIGHT_LOAD = "--keys 3000 --rate 300 --delete-fraction 0.1 --quiet-period 10";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    @Tag("slow")
    void fiveNodesJoinWhileTwoLeave() throws Exception {
        assertThat(runBench("scenario churn --nodes 5 --hold 1 " + LIGHT_LOAD))
                .contains("five join, two leave", "exactly three nodes", " 0 violations", "Passed.");
    }

    @Test
    void killOfAllNodesLosesNoWrite() throws Exception {
        assertThat(runBench("scenario kill-all --nodes 3 --hold 1 --no-audit " + LIGHT_LOAD))
                .contains("all nodes restart", " 0 violations", "Passed.");
    }

    @Test
    @Tag("slow")
    void killedNodesLoseNoWrite() throws Exception {
        assertThat(runBench("scenario kill-node kill-rack two-replicas-down kill-all --nodes 5 --hold 1 " + LIGHT_LOAD))
                .contains("rack killed", "NOQUORUM", "all nodes restart", " 0 violations", "Passed.");
    }

    @Test
    @Tag("slow")
    void emptyOldAndRemovedDisksAreRebuilt() throws Exception {
        assertThat(runBench("scenario empty-disk old-disk remove-node --nodes 4 --hold 3 " + LIGHT_LOAD))
                .contains("empty disk catches up", "old disk catches up", "node removed", " 0 violations", "Passed.");
    }

    @Test
    @Tag("external")
    void mixedFaultsLeaveLinearizableRecord() throws Exception {
        assertThat(runBench("faults --seed 1 --duration 60 --nodes 5 --cold-keys 3000 " + LIGHT_LOAD))
                .contains("partition", " 0 violations", "Passed.");
        assertThat(Commands.run(Commands.getLauncher(), "bench", "check-history", directory + "/history.gz"))
                .contains("operations: linearizable");
    }

    @Test
    @Tag("external")
    void overloadedLinksCarryNoMoreThanTheirLimitAndLoseNoWrite() throws Exception {
        String output =
                runBench("scenario overload --nodes 3 --hold 3 --keys 3000 --rate 100 --link-mbit 10 --routing slots"
                        + " --mget-fraction 0.2 --split-mgets --setnewer-ttl 3600 --no-audit");

        // Each request takes a value of about 512 bytes over at least one direction of one of the three links.
        double maxRate = 6 * 10e6 / 8 / 512;
        Matcher peak = Pattern.compile("of the peak of (\\d+)/s").matcher(output);
        assertThat(peak.find()).as(output).isTrue();
        assertThat(Double.parseDouble(peak.group(1))).isLessThan(maxRate);
        assertThat(output).contains(" 0 violations", "Passed.");
    }

    @Test
    @Tag("slow")
    void fleetBenchmarkReportsServerCpu() throws Exception {
        Path report = directory.resolve("fleet.json");
        assertThat(runBench("fleet --cores-per-node 0 --keys 3000 --warm-up 0 --duration 1 --concurrency 16 --json "
                        + report))
                .containsPattern("closed loop of 16 .* server \\d.* failed 0")
                .contains(" 0 violations");
        assertThat(report).content().contains("\"violation_count\": 0", "\"p99_millis\"", "\"timeline\"");

        JsonObject json = JsonParser.parseString(Files.readString(report)).getAsJsonObject();
        String phase =
                "steady=" + (json.get("start_unix_seconds").getAsBigDecimal().longValue() - 1);
        assertThat(Commands.run(
                        Commands.getLauncher(),
                        "bench",
                        "merge",
                        report.toString(),
                        report.toString(),
                        "--phase",
                        phase))
                .contains(String.format(
                        Locale.ROOT,
                        "Checked %,d requests",
                        2 * json.get("request_count").getAsLong()));
    }

    @Test
    @Tag("external")
    void comparisonChecksTheAnswersOfValkey() throws Exception {
        Path program = Path.of(System.getProperty("user.home"), ".cache/valkey/bin/valkey-server");

        assertThat(runBench(
                        "compare --systems valkey --valkey-shards 1 --rounds 1 --cores-per-node 0 --keys 3000 --warm-up 1"
                                + " --duration 1 --step 1 --peak-duration 1 --concurrency 16 --p99-limit 10000 --valkey-server "
                                + program))
                .contains("read-back", "\n0 violations in all");
    }

    private String runBench(String arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(Commands.getLauncher(), "bench"));
        Collections.addAll(command, (arguments + " " + SMALL_NODES).split(" ", -1));
        Collections.addAll(command, "--directory", directory.toString());
        return Commands.run(command);
    }
}
