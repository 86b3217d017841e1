package dev.tessaline.core.ownership;

import static dev.tessaline.core.ownership.OwnershipScenario.KEY;
import static dev.tessaline.core.ownership.OwnershipScenario.LONG_WAIT;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.simulator.client.WorkloadSettings;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Damages any number of racks in the middle of moves. One {@code recover} must then give a working cluster. */
class RandomDisasterTest {
    private enum Damage {
        NONE,
        CRASH,
        WIPE,
        RESTORE_COPY
    }

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("tessaline.disaster.seeds", 30));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void recoverEndsEveryDisaster(int seed) {
        assertThatCode(() -> runDisaster(SimulatedCluster.create(seed, 6)))
                .as("seed %d", seed)
                .doesNotThrowAnyException();
    }

    private static void runDisaster(SimulatedCluster cluster) {
        RandomGenerator random = cluster.getSimulation().createRandom();
        IntStream.range(0, 20).forEach(index -> cluster.set("a1", KEY + index));
        cluster.acceptDataLoss();
        takeBackupsDuringMoves(cluster, random).forEach((node, backup) -> {
            switch (selectElement(List.of(Damage.values()), random)) {
                case NONE -> {}
                case CRASH -> node.restart();
                // One seed node keeps the cluster identity, which blank nodes need in order to join.
                case WIPE ->
                    node.restartWithDisk(
                            node.getName().equals("a1") ? disk -> disk.restoreCopy(backup) : SimulatedDisk::wipe);
                case RESTORE_COPY -> node.restartWithDisk(disk -> disk.restoreCopy(backup));
            }
            cluster.runFor(Duration.ofMillis(random.nextInt(1500)));
        });
        cluster.runFor(LONG_WAIT.multipliedBy(2));

        cluster.<RangeSet>runCommand(
                "recover", callback -> cluster.getNode("a1").getAdmin().recoverUnavailableRanges(callback::onSuccess));
        cluster.awaitSettled();

        cluster.startWorkload(WorkloadSettings.DEFAULT);
        cluster.runFor(Duration.ofSeconds(1));
        cluster.verifyFinalState();
    }

    /** Copies each founder's disk at a different time, with a restart, a takeover or a join before each copy. */
    private static Map<SimulatedNode, DiskImage> takeBackupsDuringMoves(
            SimulatedCluster cluster, RandomGenerator random) {
        Map<SimulatedNode, DiskImage> backups = new LinkedHashMap<>();
        List<SimulatedNode> founders = cluster.getNodes().getActiveNodes();
        for (SimulatedNode founder : founders) {
            cluster.awaitSettled();
            SimulatedNode node = selectElement(founders.subList(1, founders.size()), random);
            switch (random.nextInt(3)) {
                case 0 -> node.restart();
                case 1 -> node.restartWithDisk(SimulatedDisk::wipe);
                default -> cluster.join(cluster.getNodes().createName(node.getRack()));
            }
            cluster.runFor(Duration.ofMillis(random.nextInt(3000)));
            backups.put(founder, founder.getDisk().getImage().copy());
        }
        return backups;
    }

    private static <T> T selectElement(List<T> elements, RandomGenerator random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
