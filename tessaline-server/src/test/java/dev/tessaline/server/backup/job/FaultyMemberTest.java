package dev.tessaline.server.backup.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.admin.Json;
import dev.tessaline.server.backup.format.Manifest;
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
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A job on three members, of which the first is faulty. */
@Timeout(25)
class FaultyMemberTest {
    private final List<FakeNode> nodes = new CopyOnWriteArrayList<>();
    private final Semaphore healthyInspections = new Semaphore(0);
    private volatile boolean cutOff;

    @BeforeEach
    void startNodes() throws IOException {
        for (int index = 0; index < 3; index++) {
            boolean faulty = index == 0;
            nodes.add(new FakeNode(command -> Json.encodeDocument(
                    answerRequest(faulty, Json.decodeDocument(command.getLast(), BackupRequest.class)))));
        }
    }

    @AfterEach
    void stopNodes() throws IOException {
        for (FakeNode node : nodes) {
            node.close();
        }
    }

    @Test
    void theMembersAreNotLearnedFromOneThatIsCutOff() {
        cutOff = true;

        assertThat(connectCluster().refreshMembers())
                .extracting(MemberList.Row::up)
                .containsExactly(false, true, true);
    }

    @Test
    void theOthersTakeARangeOnWhichAMemberFailsAlthoughItIsAlwaysFirst() throws InterruptedException {
        BackupCluster cluster = connectCluster();
        var phase = createPhase(cluster);

        new PhaseRunner(cluster, phase, new JobProgress(_ -> {})).runUntilDone("verifying");

        assertThat(phase.getResults()).hasSize(1);
    }

    @Test
    void onlyTheSecondTaskOfATokenIsRepeated() {
        var backup = new Manifest("000001-19700101T000000Z-00000000", "1", "", 0, List.of());
        var phase = new SingleCopyPhase(
                connectCluster(),
                new TaskTemplate(
                        Task.Kind.REPLACE,
                        () -> new StoreLocation("/backups", null),
                        backup,
                        "*",
                        KeyReplacer.Selection.ALL),
                _ -> Long.MAX_VALUE);

        assertThat(List.of(new TokenRange(0, 9), new TokenRange(10, 19), new TokenRange(5, 9)))
                .map(range -> Json.decodeDocument(Json.encodeDocument(phase.createTask(range)), Task.class)
                        .selection()
                        .repeated())
                .containsExactly(false, false, true);
    }

    private static SingleCopyPhase createPhase(BackupCluster cluster) {
        var backup = new Manifest("000001-19700101T000000Z-00000000", "1", "", 0, List.of());
        return new SingleCopyPhase(
                cluster,
                new TaskTemplate(Task.Kind.VERIFY, () -> new StoreLocation("/backups", null), backup),
                _ -> Long.MAX_VALUE);
    }

    private BackupCluster connectCluster() {
        try (NodeClient seed = connectNode(nodes.getFirst().getAddress())) {
            return new BackupCluster(seed, FaultyMemberTest::connectNode);
        }
    }

    private static NodeClient connectNode(NodeAddress address) {
        return new NodeClient(address, ClientSettings.DEFAULT);
    }

    private Object answerRequest(boolean faulty, BackupRequest request) throws InterruptedException {
        if (request.kind() == BackupRequest.Kind.LIST_MEMBERS) {
            return new MemberList(
                    "1",
                    IntStream.range(0, 3)
                            .mapToObj(rack -> new MemberList.Row(
                                    "n" + rack,
                                    rack,
                                    nodes.get(rack).getAddress().toString(),
                                    !cutOff || faulty == (rack == 0)))
                            .toList());
        }
        if (request.kind() == BackupRequest.Kind.INSPECT) {
            // In each round, the others learn of their work only after the faulty member has taken the range.
            if (!faulty) {
                healthyInspections.acquire();
            }
            return new ReplicaSummary(
                    "1",
                    true,
                    true,
                    1,
                    1,
                    false,
                    List.of(TokenRange.ALL),
                    Set.of(),
                    null,
                    0,
                    0,
                    List.of(),
                    List.of(),
                    List.of(),
                    0,
                    0,
                    false,
                    null,
                    0L);
        }
        if (faulty) {
            healthyInspections.release(2);
            Thread.sleep(300);
            return new TaskStatus(0, 0, null, new TaskStatus.Failure("the location is not mounted", true));
        }
        return new TaskStatus(0, 0, new TaskStatus.Result(null, List.of(), KeyReplacer.Result.EMPTY), null);
    }
}
