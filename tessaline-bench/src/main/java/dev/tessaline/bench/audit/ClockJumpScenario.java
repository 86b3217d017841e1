package dev.tessaline.bench.audit;

import static dev.tessaline.bench.audit.AuditedCluster.sleepSeconds;

import dev.tessaline.bench.cluster.NodeProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * All clocks race ahead, so that tombstones are purged while their keys are busy. They then fall back in turn to as far
 * behind, and are finally corrected. Only a report below a floor that the step back has left in the future may get ERR.
 */
final class ClockJumpScenario {
    static final Duration MAX_CLOCK_OFFSET = Duration.ofHours(5);

    private static final int FORWARD_STEP_COUNT = 30;

    /** Cluster time follows a step of all clocks within about a second. */
    private static final int CONVERGENCE_SECONDS = 3;

    private final AuditedCluster audit;
    private final Recording recording;

    ClockJumpScenario(AuditedCluster audit) {
        this.audit = audit;
        this.recording = audit.recording;
    }

    void injectFaults() throws IOException, InterruptedException {
        FloorKeys writtenOnTime = FloorKeys.writeKeys(audit, Duration.ZERO);
        for (int step = 1; step <= FORWARD_STEP_COUNT; step++) {
            setAllOffsets(MAX_CLOCK_OFFSET.multipliedBy(step).dividedBy(FORWARD_STEP_COUNT));
            sleepSeconds(2);
        }
        recording.logEvent("tombstones purged: " + audit.sumMetric("purged_tombstones_total"));
        FloorKeys writtenAhead = FloorKeys.writeKeys(audit, MAX_CLOCK_OFFSET);

        long fallStartMicros = recording.getTimeMicros();
        Predicate<Call> isBelowFloor = createFloorTest(fallStartMicros);
        try {
            audit.expectCalls(
                    "served, or below a floor in the future, while clocks fall back",
                    audit.cluster.getNodes(),
                    this::stepClocksBack,
                    call -> call.isSuccessful() || isBelowFloor.test(call));
            audit.killNodes(audit.cluster.getNodes());
            audit.cluster.getNode(0).deleteData();
            audit.restoreCluster();
            writtenOnTime.checkRefusalsAndResets(MAX_CLOCK_OFFSET.negated());
            setAllOffsets(Duration.ZERO);
            sleepSeconds(CONVERGENCE_SECONDS);
        } finally {
            long correctedMicros = recording.getTimeMicros();
            recording.permitFloorErrors(isBelowFloor.and(call -> call.startMicros() < correctedMicros));
        }
        audit.expectServed("the clocks are correct again", audit.cluster.getNodes(), () -> sleepSeconds(5));
        writtenAhead.checkRefusalsAndResets(Duration.ZERO);
    }

    /**
     * The clients' reports are from decades ago or later than every write, and they repeat the former only on keys that
     * were set or deleted before the first fault.
     */
    private Predicate<Call> createFloorTest(long fallStartMicros) {
        Map<String, Long> lastWriteMillis = recording.getCalls().stream()
                .filter(call -> call.access().type() == Access.Type.WRITE && call.isSuccessful())
                .collect(Collectors.toMap(call -> call.access().key(), call -> call.startMicros() / 1000, Math::max));
        return call -> call.result().equals(Call.WRONG_FLOOR)
                && call.access().type() == Access.Type.REPORT
                && call.endMicros() > fallStartMicros
                && call.access().eventTimeMillis()
                        < lastWriteMillis.getOrDefault(call.access().key(), Long.MIN_VALUE);
    }

    private void stepClocksBack() throws IOException, InterruptedException {
        for (NodeProcess node : audit.cluster.getNodes()) {
            audit.setClockOffset(node, MAX_CLOCK_OFFSET.negated());
            sleepSeconds(3);
        }
    }

    private void setAllOffsets(Duration offset) throws IOException {
        for (NodeProcess node : audit.cluster.getNodes()) {
            audit.setClockOffset(node, offset);
        }
    }
}
