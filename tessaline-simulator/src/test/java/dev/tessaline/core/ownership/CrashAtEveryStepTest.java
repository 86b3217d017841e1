package dev.tessaline.core.ownership;

import static dev.tessaline.core.ownership.OwnershipScenario.KEY;
import static dev.tessaline.core.ownership.OwnershipScenario.TOKEN;
import static dev.tessaline.core.ownership.OwnershipScenario.getRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tessaline.core.ownership.persistence.RangeRecord;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.node.NodeObserver;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Repeats a procedure, and fails one participant right after the first, second, third... durable change of the range. */
class CrashAtEveryStepTest {
    enum Procedure {
        HANDOFF,
        TAKEOVER,
        RESTART
    }

    enum Victim {
        OLD_OWNER,
        NEW_OWNER,
        WITNESS,
        ALL
    }

    enum Fault {
        CRASH,
        WIPE
    }

    @ParameterizedTest
    @CsvSource({
        "HANDOFF, OLD_OWNER, CRASH",
        "HANDOFF, OLD_OWNER, WIPE",
        "HANDOFF, NEW_OWNER, CRASH",
        "HANDOFF, NEW_OWNER, WIPE",
        "HANDOFF, WITNESS, CRASH",
        "HANDOFF, WITNESS, WIPE",
        "HANDOFF, ALL, CRASH",
        "TAKEOVER, NEW_OWNER, CRASH",
        "TAKEOVER, NEW_OWNER, WIPE",
        "TAKEOVER, WITNESS, CRASH",
        "TAKEOVER, ALL, CRASH",
        "RESTART, OLD_OWNER, CRASH",
        "RESTART, OLD_OWNER, WIPE",
        "RESTART, WITNESS, CRASH",
        "RESTART, WITNESS, WIPE",
        "RESTART, ALL, CRASH"
    })
    void procedureFinishesAndLosesNothing(Procedure procedure, Victim victim, Fault fault) {
        int stepCount = 1;
        while (runWithFault(procedure, victim, fault, stepCount)) {
            stepCount++;
        }

        assertThat(stepCount).isGreaterThan(4);
    }

    /** Returns false if the procedure has fewer than {@code stepCount} steps. */
    private static boolean runWithFault(Procedure procedure, Victim victim, Fault fault, int stepCount) {
        OwnershipScenario scenario = new OwnershipScenario(4);
        SimulatedCluster cluster = scenario.cluster;
        Collection<SimulatedNode> victims = selectVictims(scenario, victim);
        cluster.watchToken(TOKEN);
        scenario.writeKey(scenario.ownerA);
        startProcedure(scenario, procedure);
        StepCounter counter = new StepCounter(scenario);
        cluster.getNodes().addObserver(counter);
        if (!cluster.getSimulation()
                .getScheduler()
                .runUntil(() -> counter.stepCount >= stepCount, Duration.ofSeconds(5))) {
            return false;
        }

        cluster.getClient().startSet(scenario.ownerC, Key.of(KEY));
        victims.stream()
                .filter(SimulatedNode::isRunning)
                .forEach(node -> node.restartWithDisk(fault == Fault.WIPE ? SimulatedDisk::wipe : _ -> {}));
        assertThatCode(scenario::healAndVerify)
                .as("fault after step %d", stepCount)
                .doesNotThrowAnyException();
        return true;
    }

    private static Collection<SimulatedNode> selectVictims(OwnershipScenario scenario, Victim victim) {
        return switch (victim) {
            case OLD_OWNER -> List.of(scenario.ownerA);
            case NEW_OWNER -> List.of(scenario.getSuccessor(scenario.ownerA));
            case WITNESS -> List.of(scenario.ownerB);
            case ALL -> scenario.cluster.getNodes().getAllNodes();
        };
    }

    private static void startProcedure(OwnershipScenario scenario, Procedure procedure) {
        switch (procedure) {
            case HANDOFF -> scenario.cluster.leave(scenario.ownerA.getName());
            case TAKEOVER -> {
                scenario.ownerA.stopGracefully();
                scenario.cluster.remove(scenario.ownerC.getName(), scenario.ownerA.getName());
            }
            case RESTART -> scenario.ownerA.restart();
        }
    }

    /** Counts the durable changes to the key's range record on all nodes. */
    private static final class StepCounter implements NodeObserver {
        private final Map<String, RangeRecord> recordsByNode = new HashMap<>();
        private int stepCount;

        StepCounter(OwnershipScenario scenario) {
            scenario.cluster
                    .getNodes()
                    .getActiveNodes()
                    .forEach(node -> recordsByNode.put(node.getName(), getRecord(node)));
        }

        @Override
        public void onMetadataStored(SimulatedNode node, MetadataBatch batch) {
            if (node.getHost().isRunning()) {
                RangeRecord record = getRecord(node);
                stepCount += record.equals(recordsByNode.put(node.getName(), record)) ? 0 : 1;
            }
        }
    }
}
