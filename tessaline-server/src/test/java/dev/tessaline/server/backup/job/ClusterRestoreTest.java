package dev.tessaline.server.backup.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.repair.protocol.RestoreStart;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.admin.Json;
import dev.tessaline.server.backup.format.BackupFormat;
import dev.tessaline.server.backup.format.FileNames;
import dev.tessaline.server.backup.format.Manifest;
import dev.tessaline.server.backup.format.PartSummary;
import dev.tessaline.server.backup.format.PartWriter;
import dev.tessaline.server.backup.store.DirectoryStore;
import dev.tessaline.server.backup.store.StoreLocation;
import dev.tessaline.server.backup.task.BackupRequest;
import dev.tessaline.server.backup.task.MemberList;
import dev.tessaline.server.backup.task.ReplicaSummary;
import dev.tessaline.server.backup.task.Task;
import dev.tessaline.server.backup.task.TaskStatus;
import dev.tessaline.server.client.ClientSettings;
import dev.tessaline.server.client.FakeNode;
import dev.tessaline.server.client.NodeClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands around a restore of the whole cluster, on one fake member per rack. */
@Timeout(60)
class ClusterRestoreTest {
    private static final String BACKUP_ID = "000001-19700101T000000Z-00000000";

    @TempDir
    private Path directory;

    private final List<FakeNode> nodes = new CopyOnWriteArrayList<>();
    private final Set<Integer> begunRacks = ConcurrentHashMap.newKeySet();
    private final Set<Integer> loadedRacks = ConcurrentHashMap.newKeySet();
    private final List<Integer> begunCountsAtLoads = new CopyOnWriteArrayList<>();

    /** While it is positive, the member of rack 0 fails its requests to begin. */
    private final AtomicInteger beginFailureCount = new AtomicInteger();

    private volatile String restoringId;
    private volatile long runId;
    private volatile RestoreStart lastStart;
    private volatile boolean level5Active = true;
    private volatile Long writeTimesStartMicros = 0L;
    private final Set<Task.Kind> taskKinds = ConcurrentHashMap.newKeySet();

    @BeforeEach
    void startNodes() throws IOException {
        for (int index = 0; index < Member.RACK_COUNT; index++) {
            int rack = index;
            nodes.add(new FakeNode(command -> {
                BackupRequest request = Json.decodeDocument(command.getLast(), BackupRequest.class);
                return rack == 0
                                && request.kind() == BackupRequest.Kind.BEGIN_RESTORE
                                && beginFailureCount.getAndDecrement() > 0
                        ? "-ERR the node is restarting"
                        : Json.encodeDocument(answerRequest(rack, request));
            }));
        }
    }

    @AfterEach
    void stopNodes() throws IOException {
        for (FakeNode node : nodes) {
            node.close();
        }
    }

    @Test
    void noMemberLoadsBeforeEveryMemberHasBegun() throws Exception {
        beginFailureCount.set(2);

        createJob().restoreCluster(connectCluster(), createManifest(BACKUP_ID, "2"), 0);

        assertThat(loadedRacks).containsExactlyInAnyOrder(0, 1, 2);
        assertThat(begunCountsAtLoads).containsOnly(3);
    }

    /** The restored cluster has the id 1, and its restore ran at 100 s. */
    @ParameterizedTest
    @CsvSource({
        "000002-19700101T000010Z-00000000, 2",
        "000002-19700101T000200Z-00000000, 2",
        "000002-19700101T000010Z-00000000, 1"
    })
    void timesThatEncloseTheRestoreOfAnotherBackupAreRefused(String backupId, String clusterId) throws Exception {
        createJob().restoreCluster(connectCluster(), createManifest(BACKUP_ID, "2"), 100_000_000);
        Manifest backup = createManifest(backupId, clusterId);
        var selection = new KeyReplacer.Selection(99_000_000, 101_000_000, true, 200_000_000);

        assertThatThrownBy(() -> createJob().restoreKeys(connectCluster(), backup, "*", selection, false))
                .hasMessageContainingAll(BACKUP_ID, "1970-01-01T00:01:40Z", "omit --changed-after");
    }

    @ParameterizedTest
    @CsvSource({
        "000001-19700101T000000Z-00000000, 2, 99000000, 101000000",
        "000002-19700101T000140Z-00000000, 1, 99000000, 101000000",
        "000002-19700101T000010Z-00000000, 2, 101000000, 102000000",
        "000002-19700101T000010Z-00000000, 2, 98000000, 99000000",
        "000002-19700101T000010Z-00000000, 2, , 101000000"
    })
    void timesThatCannotMissARestoreAreAccepted(String backupId, String clusterId, Long minMicros, long maxMicros)
            throws Exception {
        lastStart = new RestoreStart(BACKUP_ID, 100_000_000);
        var selection =
                new KeyReplacer.Selection(minMicros == null ? Long.MIN_VALUE : minMicros, maxMicros, true, 200_000_000);

        assertThat(createJob()
                        .restoreKeys(connectCluster(), createManifest(backupId, clusterId), "*", selection, false))
                .isEqualTo(KeyReplacer.Result.EMPTY);
    }

    /** All times are in seconds. An empty start of the write times is unknown. */
    @ParameterizedTest
    @CsvSource({
        "100, 99, 150, --changed-after 1970-01-01T00:01:39Z is before 1970-01-01T00:01:40Z",
        "100, 99, , --changed-after 1970-01-01T00:01:39Z is before",
        "100, , 99, --changed-before 1970-01-01T00:01:39Z is before",
        ", 150, 160, has not ended on every node"
    })
    void timesFromBeforeTheUpgradeNeedTheFlag(Long startSeconds, Long minSeconds, Long maxSeconds, String message)
            throws Exception {
        writeTimesStartMicros = startSeconds == null ? null : startSeconds * 1_000_000;

        assertTimesNeedTheFlag(createSelection(minSeconds, maxSeconds), message);
    }

    @Test
    void timesFromBeforeTheBackupOfARestoredClusterNeedTheFlag() throws Exception {
        lastStart = new RestoreStart("000002-19700101T000050Z-00000000", 100_000_000);

        assertTimesNeedTheFlag(createSelection(49L, 60L), "is before backup 000002-");
    }

    @ParameterizedTest
    @CsvSource({"100, 100, 150", "100, , 100", "100, , ", ", , ", "0, -5, 1"})
    void timesFromAfterTheUpgradeNeedNoFlag(Long startSeconds, Long minSeconds, Long maxSeconds) throws Exception {
        writeTimesStartMicros = startSeconds == null ? null : startSeconds * 1_000_000;

        createJob()
                .restoreKeys(
                        connectCluster(),
                        createManifest(BACKUP_ID, "1"),
                        "*",
                        createSelection(minSeconds, maxSeconds),
                        false);

        assertThat(taskKinds).contains(Task.Kind.REPLACE);
    }

    @Test
    void anUpgradeDelaysARestoreOfKeysAndOneOfFormat2() throws Exception {
        level5Active = false;
        Manifest backup = createManifest(BACKUP_ID, "2");

        assertThatThrownBy(
                        () -> createJob().restoreKeys(connectCluster(), backup, "*", KeyReplacer.Selection.ALL, true))
                .hasMessageContainingAll("--match needs release 0.7.0", "finish the upgrade first");
        assertThatThrownBy(() -> createJob().restoreCluster(connectCluster(), backup, 0))
                .hasMessageContainingAll(BACKUP_ID, "finish the upgrade first");
        assertThat(taskKinds).isEmpty();
        assertThat(restoringId).isNull();
    }

    private void assertTimesNeedTheFlag(KeyReplacer.Selection selection, String message) throws Exception {
        Manifest backup = createManifest(BACKUP_ID, "1");

        assertThatThrownBy(() -> createJob().restoreKeys(connectCluster(), backup, "*", selection, false))
                .hasMessageContainingAll(message, "--accept-unknown-write-times");
        assertThat(taskKinds).isEmpty();

        createJob().restoreKeys(connectCluster(), backup, "*", selection, true);
        assertThat(taskKinds).contains(Task.Kind.REPLACE);
    }

    private static KeyReplacer.Selection createSelection(Long minSeconds, Long maxSeconds) {
        return new KeyReplacer.Selection(
                minSeconds == null ? Long.MIN_VALUE : minSeconds * 1_000_000,
                maxSeconds == null ? Long.MAX_VALUE : maxSeconds * 1_000_000,
                true,
                200_000_000);
    }

    @Test
    void anAbandonmentNamesTheMemberThatItWaitsFor() throws Exception {
        restoringId = BACKUP_ID;
        loadedRacks.addAll(List.of(0, 1));
        List<String> descriptions = new CopyOnWriteArrayList<>();

        List<String> backupIds = BackupJob.abandonRestores(connectCluster(), description -> {
            descriptions.add(description);
            loadedRacks.add(2);
        });

        assertThat(backupIds).containsExactly(BACKUP_ID);
        assertThat(descriptions).singleElement().asString().contains("the ranges of n2 are", "free disk space");
    }

    private BackupJob createJob() {
        return new BackupJob(
                () -> new StoreLocation(directory.toString(), null),
                new DirectoryStore(directory),
                new JobProgress(_ -> {}));
    }

    private Manifest createManifest(String backupId, String clusterId) throws IOException {
        PartSummary part = new PartWriter(
                        new DirectoryStore(directory),
                        backupId,
                        "n0",
                        TokenRange.ALL,
                        List.of(),
                        () -> BackupFormat.LATEST,
                        1024)
                .finish(Long.MAX_VALUE)
                .summary();
        return new Manifest(
                backupId,
                clusterId,
                FileNames.findStartTime(backupId).map(Instant::toString).orElseThrow(),
                0,
                List.of(part));
    }

    private BackupCluster connectCluster() {
        try (var seed = new NodeClient(nodes.getFirst().getAddress(), ClientSettings.DEFAULT)) {
            return new BackupCluster(seed, address -> new NodeClient(address, ClientSettings.DEFAULT));
        }
    }

    private Object answerRequest(int rack, BackupRequest request) {
        switch (request.kind()) {
            case LIST_MEMBERS -> {
                return new MemberList(
                        "1",
                        IntStream.range(0, nodes.size())
                                .mapToObj(index -> new MemberList.Row(
                                        "n" + index,
                                        index,
                                        nodes.get(index).getAddress().toString(),
                                        true))
                                .toList());
            }
            case RUN_TASK -> {
                taskKinds.add(request.task().kind());
                if (request.task().kind() == Task.Kind.LOAD) {
                    begunCountsAtLoads.add(begunRacks.size());
                    loadedRacks.add(rack);
                }
                return new TaskStatus(0, 0, new TaskStatus.Result(null, List.of(), KeyReplacer.Result.EMPTY), null);
            }
            case PREPARE_RESTORE -> {
                restoringId = request.backupId();
                runId = request.runId();
            }
            case BEGIN_RESTORE -> {
                begunRacks.add(rack);
                lastStart = new RestoreStart(request.backupId(), request.restoreStartMicros());
            }
            default -> {}
        }
        List<TokenRange> loadedRanges = loadedRacks.contains(rack) ? List.of(TokenRange.ALL) : List.of();
        return new ReplicaSummary(
                "1",
                true,
                level5Active,
                1,
                1,
                true,
                List.of(TokenRange.ALL),
                Set.of(),
                restoringId,
                0,
                0,
                loadedRanges,
                loadedRanges,
                loadedRanges,
                runId,
                0,
                !begunRacks.contains(rack),
                lastStart,
                writeTimesStartMicros);
    }
}
