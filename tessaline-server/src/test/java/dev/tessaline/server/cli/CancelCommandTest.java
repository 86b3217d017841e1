package dev.tessaline.server.cli;

import static dev.tessaline.server.cli.StatusDocuments.createStatus;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.server.admin.StatusDocument;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CancelCommandTest {
    @ParameterizedTest
    @CsvSource({
        "true, HANDOFF_OUT, true, true",
        "true, CLEANUP, true, true",
        "true, HANDOFF_OUT, false, false",
        "true, RECORD, true, false",
        "false, HANDOFF_OUT, true, false"
    })
    void doesNotWaitForADeadJoinerToConfirmItsRanges(
            boolean ready, String kind, boolean blocked, boolean expectedDone) {
        StatusDocument status = createStatus(
                "a1",
                Map.of(
                        "nodes", List.of(Map.of("name", "a1", "state", "NORMAL", "ready", ready, "move_count", 1)),
                        "moves", List.of(Map.of("node", "a1", "kind", kind, "blocked", blocked))));

        assertThat(CancelCommand.describeRemainingWork(status, "a1").isEmpty()).isEqualTo(expectedDone);
    }
}
