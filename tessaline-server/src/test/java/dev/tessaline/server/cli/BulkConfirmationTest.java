package dev.tessaline.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.server.admin.Json;
import dev.tessaline.server.admin.StatusDocument;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BulkConfirmationTest {
    private final List<String> confirmedNames = new ArrayList<>();
    private final BulkConfirmation confirmation = new BulkConfirmation(createStatus(1, 2), confirmedNames::add);

    @Test
    void confirmsEachDiskOnceWhenItBeginsToWait() {
        assertThat(confirmation.confirmWaitingDisks(createStatus(1, 2, "a1"), Duration.ZERO))
                .isPresent();
        assertThat(confirmation.confirmWaitingDisks(createStatus(1, 2, "a1", "b1"), Duration.ofMinutes(1)))
                .isPresent();
        assertThat(confirmation.confirmWaitingDisks(createStatus(0, 2), Duration.ofMinutes(2)))
                .isEmpty();
        assertThat(confirmedNames).containsExactly("a1", "b1");
    }

    @Test
    void confirmsNoProcessThatStartedAfterTheCommand() {
        assertThatThrownBy(() -> confirmation.confirmWaitingDisks(createStatus(1, 3, "a1", "b1"), Duration.ZERO))
                .hasMessageContaining("b1 started after this command");
        assertThat(confirmedNames).containsExactly("a1");
    }

    @Test
    void failsIfKeysStayUnavailableForAnotherCause() {
        confirmation.confirmWaitingDisks(createStatus(1, 2, "a1"), Duration.ofSeconds(40));
        assertThat(confirmation.confirmWaitingDisks(createStatus(1, 2), Duration.ofSeconds(50)))
                .isPresent();
        assertThatThrownBy(() -> confirmation.confirmWaitingDisks(createStatus(1, 2), Duration.ofSeconds(60)))
                .hasMessageContaining("keys are still unavailable");
    }

    private static StatusDocument createStatus(int unavailableRanges, int generationOfB1, String... waitingNames) {
        Map<String, Object> fields = Map.of(
                "initialized",
                true,
                "token_map_digest",
                "0",
                "unavailable_ranges",
                unavailableRanges,
                "moves",
                List.of(),
                "nodes",
                List.of(createNode("a1", 2), createNode("b1", generationOfB1)),
                "problems",
                Stream.of(waitingNames)
                        .map(name -> Map.of("kind", "DISK_UNCONFIRMED", "node", name))
                        .toList());
        return Json.decodeDocument(Json.encodeDocument(fields), StatusDocument.class);
    }

    private static Map<String, Object> createNode(String name, int generation) {
        return Map.of("name", name, "generation", generation, "ready", true, "token_map_digest", "0");
    }
}
