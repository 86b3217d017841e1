package dev.tessaline.simulator.healing;

import static dev.tessaline.simulator.healing.HealingScenario.DELAY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.status.StopCheck;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.client.Call;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the verdicts of status and {@code check-stop} with the writes that follow, while every transfer is stalled. */
@Tag("slow")
class AvailabilityVerdictTest {
    private static final int DESCRIBE_COPY_TYPE = 112;
    private static final int STEP_COUNT = 8;
    private static final List<Key> KEYS =
            IntStream.range(0, 60).mapToObj(index -> Key.of("probe:" + index)).toList();

    private final HealingScenario scenario = new HealingScenario(3);
    private final SimulatedCluster cluster = scenario.cluster;
    private final SimulatedNode coordinator = scenario.addSpare(2);

    @Test
    void receiverOfAnExcludedOwnerRestartsWithoutAnOutage() {
        scenario.addSpare(0);
        SimulatedNode receiver = startStalledJoin();
        scenario.ownerA.retire();
        cluster.runUntil(
                "every range is fenced",
                () -> scenario.ownerB
                        .getStates()
                        .findRanges(state -> !state.descriptor().isFenced(0))
                        .isEmpty());

        assertThat(checkStop(receiver).safe()).isTrue();
        receiver.crash();
        assertThat(findRefusedKeys()).isEmpty();
        receiver.start();
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(findRefusedKeys()).isEmpty();
    }

    @Test
    void statusReportsAHandoffWhoseNodesAreBothDown() {
        SimulatedNode receiver = startStalledJoin();
        scenario.ownerA.crash();
        receiver.crash();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(findRefusedKeys()).isNotEmpty().isEqualTo(findKeysReportedUnavailable());
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 30);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void verdictsMatchTheWritesAfterRandomFaults(int seed) {
        var random = new SplittableRandom(seed);
        startStalledJoin();
        for (int step = 0; step < STEP_COUNT; step++) {
            List<SimulatedNode> nodes = cluster.getNodes().getActiveNodes().stream()
                    .filter(node -> !node.equals(coordinator))
                    .toList();
            SimulatedNode node = nodes.get(random.nextInt(nodes.size()));
            int choice = random.nextInt(6);
            if (!node.isRunning()) {
                node.start();
            } else if (choice == 0) {
                SimulatedNode spare =
                        cluster.getNodes().addNode(cluster.getNodes().createName(random.nextInt(2)));
                spare.markSpare();
                spare.start();
            } else if (choice == 1) {
                cluster.join(cluster.getNodes().createName(random.nextInt(2)));
            } else if (node.isMember()) {
                StopCheck check = checkStop(node);
                node.crash();
                if (check.safe()) {
                    assertThat(findRefusedKeys())
                            .as("step %d: writes without %s", step, node)
                            .isEmpty();
                }
            }
            cluster.runFor(DELAY.multipliedBy(1 + random.nextInt(3)));

            List<Key> reportedKeys = findKeysReportedUnavailable();
            List<Key> refusedKeys = findRefusedKeys();
            if (reportedKeys.equals(findKeysReportedUnavailable())) {
                assertThat(refusedKeys).as("step %d: refused keys", step).isEqualTo(reportedKeys);
            }
        }
    }

    private SimulatedNode startStalledJoin() {
        cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK && packet.type() > DESCRIBE_COPY_TYPE);
        SimulatedNode receiver = cluster.join(cluster.getNodes().createName(0));
        cluster.runUntil(
                "a handoff is recorded",
                () -> !scenario.ownerB
                        .getStates()
                        .findRanges(state -> state.descriptor().hasMove())
                        .isEmpty());
        cluster.runFor(Duration.ofSeconds(2));
        return receiver;
    }

    private StopCheck checkStop(SimulatedNode node) {
        return cluster.runCommand(
                "check-stop",
                callback -> coordinator.getAdmin().checkStop(List.of(node.getName()), callback::onSuccess));
    }

    private List<Key> findKeysReportedUnavailable() {
        RangeSet ranges = cluster.getStatus(coordinator.getName()).unavailableRanges();
        return KEYS.stream().filter(key -> ranges.contains(key.getToken())).toList();
    }

    private List<Key> findRefusedKeys() {
        List<Call> calls = KEYS.stream()
                .map(key -> cluster.getClient().startSet(coordinator, key))
                .toList();
        return IntStream.range(0, KEYS.size())
                .filter(index -> !cluster.awaitReply(calls.get(index)).isSuccessful())
                .mapToObj(KEYS::get)
                .toList();
    }
}
