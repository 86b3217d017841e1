package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.formatHostFlag;
import static dev.tessaline.bench.operations.ProgramResult.runTessaline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.LoopbackHosts;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The operator commands that leave a cluster's membership as it is: refusals, dry runs, export and import. */
@Tag("slow")
class AdministrationIT {
    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static String host;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 4);
        host = formatHostFlag(cluster.getNode(0));
    }

    @AfterEach
    void checkMembershipIsUnchanged() throws Exception {
        cluster.waitUntilSettled(ProgramResult.TIMEOUT);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void startRefusesFourthRack() throws Exception {
        startNode("extra", "r4", directory.resolve("fourth-rack"), findFreePort())
                .assertFailure(2, "r4");
    }

    @Test
    void startRefusesNameOfLiveMember() throws Exception {
        startNode("n2", "r2", directory.resolve("live-name"), findFreePort())
                .assertFailure(2, "name n2 belongs to a live member");
    }

    @Test
    void startRefusesPortInUse() throws Exception {
        NodeAddress usedAddress = cluster.getNode(0).getAddress();

        startNode("extra", "r1", directory.resolve("used-port"), usedAddress.port())
                .assertFailure(1, "cannot listen for clients on " + usedAddress);
    }

    @Test
    void startRefusesLockedDirectory() throws Exception {
        startNode("n1", "r1", cluster.getNode(0).getDataDirectory(), findFreePort())
                .assertFailure(1, "locked");
    }

    @Test
    void refusesUnsafeMembershipChanges() throws Exception {
        runTessaline("remove", "n4", host).assertFailure(1, "n4 is UP");
        runTessaline("remove", "absent", host).assertFailure(1, "no member is named 'absent'");
        runTessaline("leave", formatHostFlag(cluster.getNode(1))).assertFailure(1, "last node of rack r2");
        runTessaline("cancel", host).assertFailure(1, "no join or leave to cancel");
        runTessaline("init", "--expect=4", formatHostFlag(cluster.getNode(1))).assertFailure(1, "already belongs");
    }

    @Test
    void leaveDryRunNamesTheReceiver() throws Exception {
        assertThat(runTessaline("leave", "--dry-run", host).assertSuccess())
                .containsPattern("n1 +n4 +\\d+ +(49|50)\\.\\d\\d%");
    }

    @Test
    void exportReturnsWhatImportStored() throws Exception {
        long nowMillis = System.currentTimeMillis();
        byte[] largeValue = new byte[1 << 20];
        new SplittableRandom(1).nextBytes(largeValue);
        List<String> expectedLines = new ArrayList<>(List.of(
                "{\"key\":\"\",\"value\":\"\"}",
                "{\"key\":\"Zürich\",\"value\":\"a\\r\\n\\\"b\\\"\",\"expires_at_ms\":%d}"
                        .formatted(nowMillis + 3_600_000),
                "{\"key\":\"report\",\"value\":\"v\",\"event_time_ms\":%d}".formatted(nowMillis - 1000),
                "{\"key_base64\":\"/wA=\",\"value_base64\":\"%s\"}"
                        .formatted(Base64.getEncoder().encodeToString(largeValue))));
        IntStream.range(0, 6000)
                .mapToObj("{\"key\":\"vehicle:%d\",\"value\":\"%<d\"}"::formatted)
                .forEach(expectedLines::add);
        List<String> inputLines = new ArrayList<>(expectedLines);
        inputLines.addFirst("{\"key\":\"vehicle:0\",\"value\":\"overwritten\"}");
        Collections.addAll(
                inputLines,
                "{\"key\":\"expired\",\"value\":\"v\",\"expires_at_ms\":1700000000000}",
                "truncated",
                "{\"key\":\"after\",\"value\":\"v\"}");
        Path exportFile = directory.resolve("export.jsonl");

        runTessaline("import", Files.write(directory.resolve("import.jsonl"), inputLines), host)
                .assertFailure(1, "line 6007: ");
        runTessaline("export", exportFile, host).assertSuccess();

        assertThat(new TreeSet<>(Files.readAllLines(exportFile))).isEqualTo(new TreeSet<>(expectedLines));
        assertThat(runTessaline("import", exportFile, host).errors()).contains("Imported 6,004 keys");

        runTessaline("del", "report", host).assertSuccess();
        assertThat(runTessaline("import", exportFile, "--host=127.0.0.1:" + findFreePort(), host)
                        .errors())
                .contains("Imported 6,004 keys");
        runTessaline("export", exportFile, host).assertSuccess();
        assertThat(new TreeSet<>(Files.readAllLines(exportFile))).isEqualTo(new TreeSet<>(expectedLines));

        runTessaline("set", "report", "later", host).assertSuccess();
        assertThat(runTessaline("import", exportFile, host).errors())
                .contains("Imported 6,003 keys", "skipped 1 with a later value");
    }

    private static ProgramResult startNode(String name, String rack, Path dataDirectory, int port) throws Exception {
        return runTessaline(
                "start",
                "--name",
                name,
                "--rack",
                rack,
                "--data-dir",
                dataDirectory,
                "--port",
                port,
                "--memory=128m",
                "--seeds",
                cluster.getNode(0).getAddress());
    }

    private static int findFreePort() throws IOException {
        return new LoopbackHosts(0).createHost(0).address().port();
    }
}
