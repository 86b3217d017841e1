package dev.tessaline.server.cli;

import static dev.tessaline.server.cli.StatusDocuments.createNode;
import static dev.tessaline.server.cli.StatusDocuments.createStatus;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.ring.NodeState;
import dev.tessaline.server.admin.StatusDocument;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryMonitorTest {
    private static final List<Object> NODES = List.of(createNode("a1", "a1:7379", NodeState.NORMAL));

    private int requestCount;
    private final RecoveryMonitor monitor =
            new RecoveryMonitor(() -> requestCount++, createStatus("a1", Map.of("nodes", NODES)), Duration.ZERO);

    @ParameterizedTest
    @ValueSource(strings = {"DISK_REFUSES_WRITES", "RESTORE_UNFINISHED"})
    void failsWithTheCauseIfReadyNodesLeaveRangesUnavailable(String problemKind) {
        StatusDocument status = createStatus(
                "a1",
                Map.of(
                        "unavailable_ranges",
                        1,
                        "nodes",
                        NODES,
                        "problems",
                        List.of(Map.of("kind", problemKind, "cause", "the cause"))));

        assertThat(monitor.describeRemainingWork(status, Duration.ofSeconds(1))).isPresent();
        assertThatThrownBy(() -> monitor.describeRemainingWork(status, Duration.ofSeconds(15)))
                .hasMessageContaining("the cause");
    }

    @Test
    void repeatsTheRequestOnlyWhenEveryNodeAnswersAndNoneRecovers() {
        List<Object> moves = List.of(Map.of("node", "a1", "kind", "RECOVERY", "blocked", true));
        List<Object> silentNodes = List.of(Map.of("name", "a1", "state", "NORMAL"));
        monitor.describeRemainingWork(
                createStatus("a1", Map.of("unavailable_ranges", 1, "nodes", NODES, "moves", moves)),
                Duration.ofMinutes(1));
        monitor.describeRemainingWork(
                createStatus("a1", Map.of("unavailable_ranges", 1, "nodes", silentNodes)), Duration.ofMinutes(2));
        assertThat(requestCount).isZero();

        monitor.describeRemainingWork(
                createStatus("a1", Map.of("unavailable_ranges", 1, "nodes", NODES)), Duration.ofSeconds(121));

        assertThat(requestCount).isOne();
        assertThat(monitor.describeRemainingWork(createStatus("a1", Map.of("nodes", NODES)), Duration.ofSeconds(200)))
                .isEmpty();
    }

    /** An empty {@code startedStale} stands for a node of an earlier release. */
    @ParameterizedTest
    @CsvSource({"false, 2, true", "true, 2, true", "false, 1, true", "false, 3, false", ", 2,"})
    void failsInsteadOfRepeatingTheRequestIfANodeMayHaveLostItsRecords(
            @Nullable Boolean initiallyStale, long generation, @Nullable Boolean startedStale) {
        RecoveryMonitor restartMonitor =
                new RecoveryMonitor(() -> requestCount++, createStatusOfProcess(1, initiallyStale), Duration.ZERO);

        restartMonitor.describeRemainingWork(createStatusOfProcess(generation, startedStale), Duration.ofSeconds(3));
        StatusDocument afterFurtherRestart = createStatusOfProcess(generation + 1, false);
        restartMonitor.describeRemainingWork(afterFurtherRestart, Duration.ofSeconds(6));

        assertThat(requestCount).isZero();
        assertThatThrownBy(() -> restartMonitor.describeRemainingWork(afterFurtherRestart, Duration.ofSeconds(15)))
                .hasMessageContaining("a1 restarted after this command began");
    }

    @ParameterizedTest
    @CsvSource({"true, 1, true", "true, 2, false", "false, 2, false", ", 1,"})
    void repeatsTheRequestIfEveryNodeHasKeptItsRecords(
            @Nullable Boolean initiallyStale, long generation, @Nullable Boolean startedStale) {
        new RecoveryMonitor(() -> requestCount++, createStatusOfProcess(1, initiallyStale), Duration.ZERO)
                .describeRemainingWork(createStatusOfProcess(generation, startedStale), Duration.ofSeconds(3));

        assertThat(requestCount).isOne();
    }

    private static StatusDocument createStatusOfProcess(long generation, @Nullable Boolean startedStale) {
        Map<String, Object> node = new HashMap<>(createNode("a1", "a1:7379", NodeState.NORMAL));
        node.put("generation", generation);
        if (startedStale != null) {
            node.put("started_stale", startedStale);
        }
        return createStatus("a1", Map.of("unavailable_ranges", 1, "nodes", List.of(node)));
    }
}
