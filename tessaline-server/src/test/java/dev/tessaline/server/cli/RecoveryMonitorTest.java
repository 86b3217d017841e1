package dev.tessaline.server.cli;

import static dev.tessaline.server.cli.StatusDocuments.createNode;
import static dev.tessaline.server.cli.StatusDocuments.createStatus;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.node.status.RecoveryPlan;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.server.admin.StatusDocument;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryMonitorTest {
    private static final List<Object> NODES = List.of(createNode("a1", "a1:7379", NodeState.NORMAL));

    private static final RecoveryPlan PLAN = RecoveryScopeTest.createPlan(1, 0, 0, false);

    private int requestCount;
    private final RecoveryMonitor monitor = new RecoveryMonitor(new RecoveryScope(_ -> requestCount++), Duration.ZERO);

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

        assertThat(monitor.describeRemainingWork(status, PLAN, Duration.ofSeconds(1)))
                .isPresent();
        assertThatThrownBy(() -> monitor.describeRemainingWork(status, PLAN, Duration.ofSeconds(15)))
                .hasMessageContaining("the cause");
    }

    @Test
    void repeatsTheRequestOnlyWhenEveryNodeAnswersAndNoneRecovers() {
        List<Object> moves = List.of(Map.of("node", "a1", "kind", "RECOVERY", "blocked", true));
        List<Object> silentNodes = List.of(Map.of("name", "a1", "state", "NORMAL"));
        monitor.describeRemainingWork(
                createStatus("a1", Map.of("unavailable_ranges", 1, "nodes", NODES, "moves", moves)),
                PLAN,
                Duration.ofMinutes(1));
        monitor.describeRemainingWork(
                createStatus("a1", Map.of("unavailable_ranges", 1, "nodes", silentNodes)), PLAN, Duration.ofMinutes(2));
        assertThat(requestCount).isZero();

        monitor.describeRemainingWork(
                createStatus("a1", Map.of("unavailable_ranges", 1, "nodes", NODES)), PLAN, Duration.ofSeconds(121));

        assertThat(requestCount).isOne();
        assertThat(monitor.describeRemainingWork(
                        createStatus("a1", Map.of("nodes", NODES)), PLAN, Duration.ofSeconds(200)))
                .isEmpty();
    }

    @Test
    void failsInsteadOfRepeatingTheRequestAfterARestartWithoutAProof() {
        StatusDocument status = createStatus("a1", Map.of("unavailable_ranges", 1, "nodes", NODES));
        monitor.describeRemainingWork(status, PLAN, Duration.ZERO);

        monitor.describeRemainingWork(status, RecoveryScopeTest.createPlan(2, 0, 0, false), Duration.ofSeconds(3));
        RecoveryPlan afterProvedRestart = RecoveryScopeTest.createPlan(3, 2, 0, false);
        monitor.describeRemainingWork(status, afterProvedRestart, Duration.ofSeconds(6));

        assertThat(requestCount).isZero();
        assertThatThrownBy(() -> monitor.describeRemainingWork(status, afterProvedRestart, Duration.ofSeconds(15)))
                .hasMessageContaining("a1 restarted after this command began");
    }

    @Test
    void repeatsTheRequestAfterARestartWithAProof() {
        StatusDocument status = createStatus("a1", Map.of("unavailable_ranges", 1, "nodes", NODES));
        monitor.describeRemainingWork(status, PLAN, Duration.ZERO);

        monitor.describeRemainingWork(status, RecoveryScopeTest.createPlan(2, 1, 0, false), Duration.ofSeconds(3));

        assertThat(requestCount).isOne();
    }

    @Test
    void doesNotSucceedUntilEveryMemberHasShownItsProcess() {
        assertThat(monitor.describeRemainingWork(
                        createStatus("a1", Map.of("nodes", NODES)),
                        new RecoveryPlan(RangeSet.EMPTY, List.of()),
                        Duration.ZERO))
                .contains("no answer from a1");
    }
}
