package dev.tessaline.server.backup.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.backup.format.PartSummary;
import dev.tessaline.server.backup.store.StoreLocation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupEndpointTest {
    /** The command of release 0.6.0 states no format. */
    @ParameterizedTest
    @CsvSource({
        "REPLACE, 0, 1, true",
        "REPLACE, 0, 2, true",
        "REPLACE, 2, 2, false",
        "CREATE, 0, 1, false",
        "CREATE, 0, 2, true",
        "CREATE, 2, 2, false",
        "VERIFY, 0, 2, false",
        "LOAD, 0, 2, false"
    })
    void theCommandOfRelease060RunsOnlyTheTasksOfFormat1(
            Task.Kind kind, int commandFormat, int nodeFormat, boolean refused) {
        assertThat(BackupEndpoint.findRefusal(createTask(kind, 1), commandFormat, nodeFormat)
                        .isPresent())
                .isEqualTo(refused);
    }

    @Test
    void aNodeLoadsFormat2OnlyAfterTheUpgrade() {
        Task task = createTask(Task.Kind.LOAD, 2);

        assertThat(BackupEndpoint.findRefusal(task, 2, 1).orElseThrow()).contains("finish the upgrade first");
        assertThat(BackupEndpoint.findRefusal(task, 2, 2)).isEmpty();
    }

    private static Task createTask(Task.Kind kind, int partFormat) {
        var part = new PartSummary(
                "data/000001-19700101T000000Z-00000000/n1/0000000000000000.part",
                TokenRange.ALL,
                0,
                0,
                null,
                partFormat);
        return new Task(
                1,
                kind,
                new StoreLocation("/backups", null),
                "000001-19700101T000000Z-00000000",
                TokenRange.ALL,
                List.of(part),
                "*",
                KeyReplacer.Selection.ALL);
    }
}
