package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.BackupData.EVENT_TIME_MILLIS;
import static dev.tessaline.bench.operations.BackupData.connect;
import static dev.tessaline.bench.operations.BackupData.exportKeys;
import static dev.tessaline.bench.operations.BackupData.sendReport;
import static dev.tessaline.bench.operations.ProgramResult.TIMEOUT;
import static dev.tessaline.bench.operations.ProgramResult.formatHostFlag;
import static dev.tessaline.bench.operations.ProgramResult.runTessaline;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.bench.cluster.AdminCommand;
import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.params.SetParams;
import redis.clients.jedis.resps.ScanResult;

/** The procedures of docs/backup.md, with a shared directory. */
@Tag("slow")
class BackupIT {
    /** At this rate a backup or restore takes seconds, so that it can be interrupted. */
    private static final String SLOW_STREAMING_FLAG = "--stream-rate=4m";

    @TempDir
    Path directory;

    @TempDir
    Path location;

    private LocalCluster cluster;

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void nightlyBackupsUndoAnOverwriteAndDamageIsNamedFirst() throws Exception {
        startCluster(3);
        BackupData.writeKeys(cluster.getNode(0));
        runBackup("restore").assertFailure(1, "no complete backup");
        assertThat(runBackup("create").assertSuccess()).contains("3,000 keys");
        try (Jedis jedis = connect(cluster.getNode(0))) {
            jedis.set("{trips}:1", "changed");
            jedis.del("session:1");
            assertThat(runBackup("create").assertSuccess())
                    .contains("2,999 keys")
                    .containsPattern(BackupData.UNDER_50_KB_WRITTEN);
            assertThat(runTessaline("backup", "prune", "--from", location, "--keep=1")
                            .assertSuccess())
                    .contains("Deleted 1 backups");
            assertThat(runTessaline("backup", "list", "--from", location).assertSuccess())
                    .hasLineCount(2)
                    .contains("\n000002-");
            runTessaline("backup", "verify", "--from", location).assertSuccess();
            jedis.set("session:2", "not matched");
            jedis.set("vehicle:new", "not in the backup");
            List<String> expectedLines = exportKeys(cluster.getNode(0));

            long badTimeMillis = EVENT_TIME_MILLIS + 60_000;
            jedis.set("vehicle:0", "bad");
            sendReport(jedis, "vehicle:1", badTimeMillis, "bad");
            jedis.del("vehicle:2");
            IntStream.range(3, 9).forEach(index -> jedis.set("{trips}:" + index, "bad".repeat(1 << 20)));
            runBackup("restore").assertFailure(1, "the cluster is not empty");
            cluster.getNode(2).kill();
            assertThat(runBackup("restore", "--match=[v{]*").assertSuccess())
                    .contains("2,000 keys match, and 9 of them");
            assertThat(exportKeys(cluster.getNode(0))).isEqualTo(expectedLines);
            sendReport(jedis, "vehicle:1", badTimeMillis + 1, "later");
            assertThat(jedis.get("vehicle:1")).isEqualTo("later");

            Path damagedFile = findFiles(".data").getFirst();
            Files.write(damagedFile, new byte[] {-1}, StandardOpenOption.WRITE);
            runTessaline("backup", "verify", "--from", location)
                    .assertFailure(1, location.relativize(damagedFile) + " does not match");
            runBackup("restore", "--match=*").assertFailure(1, location.relativize(damagedFile) + " does not match");
            assertThat(jedis.get("vehicle:1")).isEqualTo("later");
        }
    }

    @Test
    void aHashKeepsItsTypeAndEventTimesInEveryCopy() throws Exception {
        startCluster(3);
        List<String> expectedLines = List.of(
                "{\"key\":\"plain\",\"hash\":[{\"field\":\"a\",\"value\":\"1\"}],\"expires_at_ms\":4000000000000}",
                ("{\"key\":\"vehicle\",\"hash\":[{\"field\":\"driver\",\"value\":\"ada\"},"
                                + "{\"field\":\"speed\",\"value\":\"50\",\"event_time_ms\":%d}]}")
                        .formatted(EVENT_TIME_MILLIS));
        try (Jedis jedis = connect(cluster.getNode(0))) {
            jedis.hset("plain", "a", "1");
            jedis.pexpireAt("plain", 4_000_000_000_000L);
            jedis.hset("vehicle", "driver", "ada");
            reportSpeed(jedis, EVENT_TIME_MILLIS, "50");
            assertThat(exportLines()).isEqualTo(expectedLines);
            assertThat(runTessaline("get", "vehicle", formatHostFlag(cluster.getNode(2)))
                            .assertSuccess())
                    .isEqualTo("driver\tada\nspeed\t50");
            runBackup("create").assertSuccess();

            jedis.set("plain", "bad");
            jedis.hset("vehicle", "extra", "bad");
            assertThat(runBackup("restore", "--match=*").assertSuccess()).contains("2 keys match, and 2 of them");
            assertThat(exportLines()).isEqualTo(expectedLines);

            jedis.del("plain", "vehicle");
            Path file = Files.write(directory.resolve("hashes.jsonl"), expectedLines);
            runTessaline("import", file, formatHostFlag(cluster.getNode(0))).assertSuccess();
            assertThat(exportLines()).isEqualTo(expectedLines);
        }
        cluster.close();
        cluster = LocalCluster.start(ClusterSettings.createSmall(directory.resolve("restored")), 3);

        runBackup("restore").assertSuccess();

        assertThat(exportLines()).isEqualTo(expectedLines);
        try (Jedis jedis = connect(cluster.getNode(0))) {
            reportSpeed(jedis, EVENT_TIME_MILLIS - 1, "earlier");
            assertThat(jedis.hget("vehicle", "speed")).isEqualTo("50");
            reportSpeed(jedis, EVENT_TIME_MILLIS + 1, "later");
            assertThat(jedis.hget("vehicle", "speed")).isEqualTo("later");
        }
        cluster.getNode(0).kill();
        assertThat(runTessaline("inspect", "--data-dir", cluster.getNode(0).getDataDirectory())
                        .assertSuccess())
                .containsPattern("(?m)^plain\t.*\thash\t4000000000000$");
    }

    @Test
    void anOverwriteIsUndoneWithinItsTimeAndGoodReportsAreReplayed() throws Exception {
        startCluster(3);
        try (Jedis jedis = connect(cluster.getNode(0))) {
            String[] keys = {"untouched", "damaged", "healed"};
            Stream.of(keys).forEach(key -> sendReport(jedis, key, EVENT_TIME_MILLIS, "backed up"));
            long startSeconds = Instant.now().getEpochSecond();
            runBackup("create").assertSuccess();
            assertThat(NodeHttp.fetchMetric(cluster.getNode(1).getAddress(), "last_backup_timestamp_seconds"))
                    .isBetween((double) startSeconds, (double) Instant.now().getEpochSecond());
            sendReport(jedis, "untouched", EVENT_TIME_MILLIS + 1000, "good");
            sendReport(jedis, "damaged", EVENT_TIME_MILLIS + 3000, "bad");
            sendReport(jedis, "healed", EVENT_TIME_MILLIS + 5000, "good");
            String after = "--changed-after=" + Instant.ofEpochMilli(EVENT_TIME_MILLIS + 2000);
            String before = "--changed-before=" + Instant.ofEpochMilli(EVENT_TIME_MILLIS + 4000);

            runBackup("restore", "--dry-run").assertFailure(2, "need --match");
            assertThat(runBackup("restore", "--match=*", "--dry-run").assertSuccess())
                    .contains("3 of them would be replaced");
            assertThat(jedis.mget(keys)).containsExactly("good", "bad", "good");
            runBackup("restore", "--match=*", after, before).assertSuccess();
            assertThat(jedis.mget(keys)).containsExactly("good", "backed up", "good");

            jedis.sendCommand(
                    () -> "RESTOREREPORT".getBytes(StandardCharsets.UTF_8),
                    "damaged",
                    Long.toString(EVENT_TIME_MILLIS + 1000),
                    "replayed");
            assertThat(jedis.get("damaged")).isEqualTo("replayed");
        }
    }

    @Test
    void aLostClusterReturnsAtAnotherSizeAlthoughNodesAndCommandsDie() throws Exception {
        startCluster(3, SLOW_STREAMING_FLAG);
        BackupData.writeKeys(cluster.getNode(0));
        List<String> expectedLines = exportKeys(cluster.getNode(0));
        AdminCommand interrupted = cluster.startCommand(cluster.getNode(0), "backup", "create", "--to=" + location);
        Polling.waitUntil("a part is written", TIMEOUT, () -> Files.exists(location.resolve("data")));
        interrupted.process().destroyForcibly().waitFor();
        runTessaline("backup", "verify", "--from", location).assertFailure(1, "no complete backup");

        AdminCommand create = cluster.startCommand(cluster.getNode(0), "backup", "create", "--to=" + location);
        Polling.waitUntil("the backup runs", TIMEOUT, () -> create.readOutput().contains("backing up"));
        cluster.getNode(0).kill();
        create.awaitSuccess(TIMEOUT);
        assertThat(create.readOutput()).contains("discarding backup 000001-");
        assertThat(location.resolve("data").toFile().list()).hasSize(1);
        cluster.close();

        startCluster(4, SLOW_STREAMING_FLAG);
        interruptRestore("restoring");
        NodeProcess.killAll(cluster.getNodes());
        cluster.startStoppedNodes();
        for (NodeProcess node : cluster.getNodes()) {
            node.waitUntilReady(TIMEOUT);
        }
        ProgramResult status = runTessaline("status", formatHostFlag(cluster.getNode(0)));
        assertThat(status.exitCode()).isNotZero();
        assertThat(status.output()).contains("may hold only a part of backup");
        assertNoKeyReadsAsAbsent(expectedLines);
        runBackup("create").assertFailure(1, "has an unfinished restore");
        runBackup("restore").assertSuccess();

        cluster.getNode(1).kill();
        try (Jedis jedis = connect(cluster.getNode(0))) {
            sendReport(jedis, "vehicle:0", EVENT_TIME_MILLIS + 1, "before the deletion");
            sendReport(jedis, "vehicle:1", EVENT_TIME_MILLIS - 1, "late");
        }
        assertThat(exportKeys(cluster.getNode(0))).hasSize(3000).isEqualTo(expectedLines);
    }

    @Test
    void theResultsOfConditionalWritesKeepTheirTimesInARestoredCluster() throws Exception {
        startCluster(4);
        Path file = Files.writeString(
                directory.resolve("keys.jsonl"),
                "{\"key\":\"imported\",\"value\":\"good\",\"event_time_ms\":%d}\n".formatted(EVENT_TIME_MILLIS));
        try (Jedis jedis = connect(cluster.getNode(0))) {
            jedis.incrBy("counter", 5);
            sendReport(jedis, "deleted", EVENT_TIME_MILLIS, "bad");
            jedis.del("deleted");
        }
        runTessaline("import", file, formatHostFlag(cluster.getNode(0))).assertSuccess();
        runBackup("create").assertSuccess();
        cluster.close();
        startCluster(3);

        runBackup("restore").assertSuccess();

        assertThat(runTessaline("export", formatHostFlag(cluster.getNode(0))).assertSuccess())
                .contains(Files.readString(file).strip());
        try (Jedis jedis = connect(cluster.getNode(0))) {
            sendReport(jedis, "deleted", EVENT_TIME_MILLIS + 1, "late");
            sendReport(jedis, "imported", EVENT_TIME_MILLIS + 1, "later");
            assertThat(jedis.mget("deleted", "imported")).containsExactly(null, "later");
            assertThat(jedis.incr("counter")).isEqualTo(6);

            String after = "--changed-after=" + Instant.ofEpochMilli(EVENT_TIME_MILLIS);
            String before = "--changed-before=" + Instant.ofEpochMilli(EVENT_TIME_MILLIS + 1000);
            runBackup("restore", "--match=*", after, before).assertFailure(1, "--accept-unknown-write-times");
            runBackup("restore", "--match=*", after, before, "--accept-unknown-write-times")
                    .assertSuccess();
            assertThat(jedis.mget("imported", "counter")).containsExactly("good", "6");
        }
    }

    @Test
    void anInterruptedRestoreRefusesReadsUntilItIsAbandoned() throws Exception {
        startCluster(4);
        BackupData.writeKeys(cluster.getNode(0));
        runBackup("create").assertSuccess();
        cluster.close();
        startCluster(3, "--stream-rate=1m");

        interruptRestore("verifying");
        assertReadsRefused();

        assertThat(runTessaline("backup", "abandon-restore", formatHostFlag(cluster.getNode(0)))
                        .assertSuccess())
                .contains("Abandoned the restore of backup 000001-");
        assertThat(exportKeys(cluster.getNode(0))).isEmpty();
    }

    @Test
    void anotherBackupReplacesADamagedOneAndKeepsTheLateReports() throws Exception {
        startCluster(4);
        BackupData.writeKeys(cluster.getNode(0));
        String intactId = runBackup("create").assertSuccess().replaceFirst("(?s).*Backup (\\S+) is complete.*", "$1");
        runBackup("create", "--full").assertSuccess();
        Path damagedFile = findFiles(".data").stream()
                .filter(file -> !file.toString().contains(intactId))
                .findFirst()
                .orElseThrow();
        Files.write(damagedFile, new byte[] {-1}, StandardOpenOption.WRITE);
        cluster.close();
        startCluster(3, "--stream-rate=1m");
        interruptRestore("verifying");
        try (Jedis jedis = connect(cluster.getNode(0))) {
            sendReport(jedis, "vehicle:1", EVENT_TIME_MILLIS + 1, "late");
            sendReport(jedis, "vehicle:2", EVENT_TIME_MILLIS - 1, "outdated");
            runBackup("restore").assertFailure(1, "is damaged");

            runBackup("restore", "--id=" + intactId).assertSuccess();

            assertThat(jedis.mget("vehicle:1", "vehicle:2", "vehicle:3")).containsExactly("late", "good", "good");
        }
    }

    @Test
    void aRestoreThatIsAbandonedWhileItRunsLoadsNothingMore() throws Exception {
        startCluster(4);
        BackupData.writeKeys(cluster.getNode(0));
        runBackup("create").assertSuccess();
        cluster.close();
        startCluster(3, "--stream-rate=1m");
        AdminCommand restore = cluster.startCommand(cluster.getNode(0), "backup", "restore", "--from=" + location);
        Polling.waitUntil(
                "the command is verifying", TIMEOUT, () -> restore.readOutput().contains("verifying"));

        runTessaline("backup", "abandon-restore", formatHostFlag(cluster.getNode(0)))
                .assertSuccess();
        var expectedLines = exportKeys(cluster.getNode(0));

        assertThat(restore.awaitExit(TIMEOUT)).isOne();
        assertThat(restore.readOutput()).contains("abandon-restore has ended this");
        assertThat(exportKeys(cluster.getNode(0))).isEqualTo(expectedLines);
    }

    @Test
    void twoCommandsShareOneRestore() throws Exception {
        startCluster(4);
        BackupData.writeKeys(cluster.getNode(0));
        runBackup("create").assertSuccess();
        cluster.close();
        startCluster(3, SLOW_STREAMING_FLAG);
        AdminCommand paused = cluster.startCommand(cluster.getNode(0), "backup", "restore", "--from=" + location);
        Polling.waitUntil(
                "the command is verifying", TIMEOUT, () -> paused.readOutput().contains("verifying"));
        sendSignal(paused, "STOP");
        try {
            runBackup("restore").assertSuccess();
        } finally {
            sendSignal(paused, "CONT");
        }

        try (Jedis jedis = connect(cluster.getNode(0))) {
            Polling.waitUntil("the command has ended", TIMEOUT, () -> {
                assertThat(jedis.exists("vehicle:1")).isTrue();
                return !paused.process().isAlive();
            });
        }
        assertThat(paused.awaitSuccess(TIMEOUT)).contains("Restored backup");
    }

    @Test
    void aKeyThatHadExpiredBeforeTheBackupAndWasCreatedAgainStays() throws Exception {
        startCluster(3);
        try (Jedis jedis = connect(cluster.getNode(0))) {
            jedis.set("session", "expired", SetParams.setParams().px(1));
            // The start time of a backup has whole seconds.
            Thread.sleep(1100);
            runBackup("create").assertSuccess();
            jedis.set("session", "new");

            runBackup("restore", "--match=*").assertSuccess();

            assertThat(jedis.get("session")).isEqualTo("new");
        }
    }

    @Test
    void aNodeThatWasPausedInARestoreReplacesNoLaterWrite() throws Exception {
        startCluster(3);
        String[] keys =
                IntStream.range(0, 30_000).mapToObj(index -> "key:" + index).toArray(String[]::new);
        try (Jedis jedis = connect(cluster.getNode(0))) {
            BackupData.setKeys(jedis, keys, "backed up");
            runBackup("create").assertSuccess();
            BackupData.setKeys(jedis, keys, "bad");
            AdminCommand restore =
                    cluster.startCommand(cluster.getNode(0), "backup", "restore", "--from=" + location, "--match=*");
            assertLaterWritesSurvivePause(restore, jedis, keys, "backed up");
        }
    }

    @Test
    void aNodeThatWasPausedInAnImportReplacesNoLaterWrite() throws Exception {
        startCluster(3);
        String[] keys =
                IntStream.range(0, 30_000).mapToObj(index -> "key:" + index).toArray(String[]::new);
        Path file = Files.write(
                directory.resolve("keys.jsonl"),
                Stream.of(keys)
                        .map(key -> "{\"key\":\"%s\",\"value\":\"imported\"}".formatted(key))
                        .toList());
        try (Jedis jedis = connect(cluster.getNode(0))) {
            AdminCommand command = cluster.startCommand(
                    cluster.getNode(2), "import", file.toString(), formatHostFlag(cluster.getNode(0)));
            assertLaterWritesSurvivePause(command, jedis, keys, "imported");
        }
    }

    private void assertLaterWritesSurvivePause(AdminCommand job, Jedis jedis, String[] keys, String jobValue)
            throws Exception {
        Polling.waitUntil(
                "the job writes",
                TIMEOUT,
                () -> jedis.mget(Arrays.copyOf(keys, 300)).contains(jobValue));
        cluster.getNode(2).pause();
        job.awaitSuccess(TIMEOUT);
        BackupData.setKeys(jedis, keys, "later");

        cluster.getNode(2).resume();
        cluster.waitUntilSettled(TIMEOUT);

        assertThat(exportKeys(cluster.getNode(2)))
                .hasSize(keys.length)
                .filteredOn(line -> !line.contains("later"))
                .isEmpty();
    }

    private List<String> exportLines() throws Exception {
        return runTessaline("export", formatHostFlag(cluster.getNode(1)))
                .assertSuccess()
                .lines()
                .filter(line -> line.startsWith("{"))
                .sorted()
                .toList();
    }

    private static void reportSpeed(Jedis jedis, long eventTimeMillis, String speed) {
        jedis.sendCommand(
                () -> "HSETNEWER".getBytes(StandardCharsets.UTF_8),
                "vehicle",
                Long.toString(eventTimeMillis),
                "speed",
                speed);
    }

    private void interruptRestore(String activityName) throws Exception {
        AdminCommand restore = cluster.startCommand(cluster.getNode(0), "backup", "restore", "--from=" + location);
        Polling.waitUntil(
                "the command is " + activityName,
                TIMEOUT,
                () -> restore.readOutput().contains(activityName));
        restore.process().destroyForcibly().waitFor();
    }

    private static void sendSignal(AdminCommand command, String signalName) throws Exception {
        String line = "kill -%s %d".formatted(signalName, command.process().pid());
        assertThat(new ProcessBuilder("sh", "-c", line).start().waitFor()).isZero();
    }

    /** The ranges that were loaded before the interruption are served, and the others refused. */
    private void assertNoKeyReadsAsAbsent(List<String> exportedLines) {
        List<String> keys = exportedLines.stream()
                .filter(line -> line.startsWith("{\"key\":\"vehicle:"))
                .map(line -> line.split("\"", -1)[3])
                .toList();
        assertThat(keys).isNotEmpty();
        try (Jedis jedis = connect(cluster.getNode(0))) {
            for (String key : keys.subList(0, Math.min(100, keys.size()))) {
                assertPassesOrIsRefused(() -> assertThat(jedis.get(key)).as(key).isEqualTo("good"));
                assertPassesOrIsRefused(
                        () -> assertThat(jedis.mget(key)).as(key).containsExactly("good"));
                assertPassesOrIsRefused(
                        () -> assertThat(jedis.exists(key)).as(key).isTrue());
                assertPassesOrIsRefused(() -> assertThat(jedis.ttl(key)).as(key).isNotEqualTo(-2));
            }
            assertPassesOrIsRefused(() -> {
                Set<String> scannedKeys = new HashSet<>();
                String cursor = ScanParams.SCAN_POINTER_START;
                do {
                    ScanResult<String> page = jedis.scan(cursor, new ScanParams().count(1000));
                    scannedKeys.addAll(page.getResult());
                    cursor = page.getCursor();
                } while (!cursor.equals(ScanParams.SCAN_POINTER_START));
                assertThat(scannedKeys).containsAll(keys);
            });
        }
    }

    private static void assertPassesOrIsRefused(Runnable assertion) {
        try {
            assertion.run();
        } catch (JedisDataException refusal) {
            assertThat(refusal).hasMessageStartingWith("NOTREADY the restore");
        }
    }

    private void assertReadsRefused() {
        try (Jedis jedis = connect(cluster.getNode(0))) {
            List<ThrowingCallable> reads = List.of(
                    () -> jedis.get("vehicle:1"),
                    () -> jedis.mget("vehicle:1", "session:1"),
                    () -> jedis.exists("vehicle:1"),
                    () -> jedis.ttl("session:1"),
                    () -> jedis.scan("0"));
            reads.forEach(read -> assertThatThrownBy(read).hasMessageStartingWith("NOTREADY the restore"));
        }
    }

    private void startCluster(int nodeCount, String... startArguments) throws Exception {
        cluster = LocalCluster.start(
                ClusterSettings.createSmall(directory.resolve("nodes-" + nodeCount))
                        .withStartArguments(startArguments),
                nodeCount);
    }

    private ProgramResult runBackup(String subcommand, String... flags) throws Exception {
        Stream<Object> arguments = Stream.of(
                "backup",
                subcommand,
                subcommand.equals("create") ? "--to" : "--from",
                location,
                formatHostFlag(cluster.getNode(0)));
        return runTessaline(Stream.concat(arguments, Stream.of(flags)).toArray());
    }

    private List<Path> findFiles(String suffix) throws IOException {
        try (Stream<Path> paths = Files.walk(location)) {
            return paths.filter(path -> path.toString().endsWith(suffix)).toList();
        }
    }
}
