package dev.tessaline.server.backup.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.admin.Json;
import dev.tessaline.server.backup.store.StoreLocation;
import dev.tessaline.server.backup.task.BackupRequest;
import dev.tessaline.server.backup.task.MemberList;
import dev.tessaline.server.backup.task.Task;
import dev.tessaline.server.backup.task.TaskStatus;
import dev.tessaline.server.client.ClientSettings;
import dev.tessaline.server.client.FakeNode;
import dev.tessaline.server.client.NodeClient;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NodeWorkerTest {
    private final List<Task> polledTasks = new CopyOnWriteArrayList<>();
    private volatile MemberList.Row member;

    @Test
    void onlyTheFirstPollCanStartAnUnrepeatedTask() throws Exception {
        try (var node = new FakeNode(command -> Json.encodeDocument(
                        answerRequest(Json.decodeDocument(command.getLast(), BackupRequest.class))));
                var seed = new NodeClient(node.getAddress(), ClientSettings.DEFAULT)) {
            member = new MemberList.Row("n0", 0, node.getAddress().toString(), true);
            var cluster = new BackupCluster(seed, address -> new NodeClient(address, ClientSettings.DEFAULT));

            new NodeWorker(cluster, member, new ReplacePhase(), new JobProgress(_ -> {})).runAssignment();
        }

        assertThat(polledTasks).extracting(task -> task.selection().repeated()).containsExactly(false, true, true);
        assertThat(polledTasks).extracting(Task::id).containsOnly(7L);
    }

    /** The task ends at its third poll. */
    private Object answerRequest(BackupRequest request) {
        if (request.kind() != BackupRequest.Kind.RUN_TASK) {
            return new MemberList("1", List.of(member));
        }
        polledTasks.add(request.task());
        return new TaskStatus(
                0,
                0,
                polledTasks.size() < 3 ? null : new TaskStatus.Result(null, List.of(), KeyReplacer.Result.EMPTY),
                null);
    }

    /** One task for the whole ring. */
    private static final class ReplacePhase implements Phase {
        @Override
        public Assignment assignWork(MemberList.Row row) {
            return new Assignment(new RangeQueue(RangeSet.ALL, _ -> Long.MAX_VALUE), RangeSet.ALL, 1);
        }

        @Override
        public Task createTask(TokenRange range) {
            return new Task(
                    7,
                    Task.Kind.REPLACE,
                    new StoreLocation("/backups", null),
                    "000001-19700101T000000Z-00000000",
                    range,
                    List.of(),
                    "*",
                    KeyReplacer.Selection.ALL);
        }

        @Override
        public TokenRange handleResult(TokenRange range, TaskStatus.Result result) {
            return range;
        }

        @Override
        public double getDoneFraction() {
            return 0;
        }

        @Override
        public boolean isDone() {
            return false;
        }
    }
}
