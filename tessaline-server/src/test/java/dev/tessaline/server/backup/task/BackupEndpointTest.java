package dev.tessaline.server.backup.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.admin.Json;
import dev.tessaline.server.backup.store.StoreLocation;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupEndpointTest {
    @Test
    void theMatchTaskOfRelease050IsRefused() {
        KeyReplacer.Selection oldSelection = Json.decodeDocument(
                "{\"min_timestamp_micros\":1,\"max_timestamp_micros\":2,\"dry_run\":false}",
                KeyReplacer.Selection.class);

        assertThat(BackupEndpoint.findRefusal(createTask(oldSelection), 0L))
                .hasValue("restore --match needs the command of release 0.6.0 or later");
        assertThat(BackupEndpoint.findRefusal(createTask(oldSelection.withStartTime(3)), 0L))
                .isEmpty();
    }

    private static Task createTask(KeyReplacer.Selection selection) {
        return new Task(
                1,
                Task.Kind.REPLACE,
                new StoreLocation("/backups", null),
                "000001-19700101T000000Z-00000000",
                TokenRange.ALL,
                List.of(),
                "*",
                selection);
    }
}
