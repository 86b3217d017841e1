package dev.tessaline.core.ownership;

import static dev.tessaline.core.ownership.OwnershipScenario.LONG_WAIT;
import static dev.tessaline.core.ownership.OwnershipScenario.TOKEN;
import static dev.tessaline.core.ownership.OwnershipScenario.createSettings;
import static dev.tessaline.core.ownership.OwnershipScenario.getEntry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.Term;
import dev.tessaline.core.ownership.settings.OwnershipSettings;
import dev.tessaline.core.ring.Member;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.node.ClusterSettings;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Epoch alignment: it bounds the number of intervals, and never supersedes a takeover. */
class CompactionScenarioTest {
    private static final Duration COMPACTION_INTERVAL = Duration.ofSeconds(1);
    private static final int WEEKS_PER_YEAR = 52;
    private static final int MONTHS_PER_YEAR = 12;

    private final OwnershipScenario scenario = new OwnershipScenario(
            4, createSettings(OwnershipSettings.DEFAULT.withCompactionInterval(COMPACTION_INTERVAL)));
    private final SimulatedCluster cluster = scenario.cluster;

    @Test
    void intervalsStayBoundedOverThreeMonthsOfChurn() {
        runChurn(WEEKS_PER_YEAR / 4);
    }

    @Test
    @Tag("slow")
    void intervalsStayBoundedOverFiveYearsOfChurn() {
        runChurn(5 * WEEKS_PER_YEAR);
    }

    @Test
    void takeoverChoosesATermAboveARecordedReservation() {
        SimulatedNode owner = startAlignmentThatRaisesTheTerm();
        Term reservedTerm = getEntry(owner).getHighestTerm();
        cluster.runUntil("the reserved epoch is in use", () -> getEntry(owner).reservedEpoch() == null);

        owner.restartWithDisk(SimulatedDisk::wipe);
        scenario.awaitVoting(owner);

        assertThat(getEntry(owner).epoch().term().counter()).isGreaterThan(reservedTerm.counter());
        scenario.healAndVerify();
    }

    @Test
    void reservationOfAHigherTermNeedsBothWitnessesAndCostsNoAvailability() {
        SimulatedNode owner = startAlignmentThatRaisesTheTerm();

        scenario.ownerC.crash();
        cluster.runFor(LONG_WAIT);

        assertThat(getEntry(owner).epoch().term()).isEqualTo(Term.GENESIS);
        scenario.writeKey(owner);
        scenario.ownerC.start();
        scenario.healAndVerify();
    }

    /** Removes the other node of rack a, and stops when the key's owner has reserved the term of its takeovers. */
    private SimulatedNode startAlignmentThatRaisesTheTerm() {
        SimulatedNode owner = scenario.ownerA;
        cluster.watchToken(TOKEN);
        scenario.writeKey(owner);
        SimulatedNode other = scenario.getSuccessor(owner);
        other.stopGracefully();
        cluster.remove(owner.getName(), other.getName());
        cluster.runUntil(
                "a term is reserved", () -> getEntry(owner).getHighestTerm().isAbove(Term.GENESIS));
        return owner;
    }

    private void replaceNode(SimulatedNode node) {
        node.stopGracefully();
        cluster.remove(cluster.getNodes().getRunningMembers().getFirst().getName(), node.getName());
        cluster.awaitSettled();
        cluster.join(cluster.getNodes().createName(node.getRack()));
    }

    /** Each week a node dies, is removed, and a new one joins; each month another joins. Idle time is skipped. */
    private void runChurn(int weekCount) {
        Map<String, Integer> valueIds = scenario.writeKeys(scenario.ownerA);
        Stream.of("a3", "b2", "b3", "c2", "c3").forEach(cluster::join);
        cluster.awaitSettled();
        RandomGenerator random = cluster.getSimulation().createRandom();
        for (int week = 1; week <= weekCount; week++) {
            List<SimulatedNode> members = cluster.getNodes().getRunningMembers();
            replaceNode(members.get(random.nextInt(members.size())));
            int month = week * MONTHS_PER_YEAR / WEEKS_PER_YEAR;
            if (month > (week - 1) * MONTHS_PER_YEAR / WEEKS_PER_YEAR) {
                cluster.join(cluster.getNodes().createName(month % Member.RACK_COUNT));
            }
            cluster.awaitSettled();
            cluster.runFor(COMPACTION_INTERVAL.multipliedBy(4));
        }
        cluster.runFor(LONG_WAIT);

        List<SimulatedNode> members = cluster.getNodes().getRunningMembers();
        double intervalCount = members.stream()
                .mapToDouble(node -> node.getHost().getMetrics().getGauge("ownership_intervals"))
                .sum();
        // Each live token ends one range, the ends of the ring add one, and each range has three owners.
        int minimalCount = Member.RACK_COUNT * (members.size() * ClusterSettings.DEFAULT.tokenCount() + 1);
        System.out.printf(
                "%d weeks: %d nodes hold %.0f intervals, the token map needs %d%n",
                weekCount, members.size(), intervalCount, minimalCount);
        assertThat(intervalCount).isLessThanOrEqualTo(minimalCount);
        scenario.assertReadable(members.getFirst(), valueIds);
    }
}
