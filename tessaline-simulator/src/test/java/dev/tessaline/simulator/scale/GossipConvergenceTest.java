package dev.tessaline.simulator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.environment.NetworkConditions;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.SimulatedNetwork;
import dev.tessaline.simulator.environment.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Gossip in small clusters, including the ways in which it has gone wrong in other systems. */
class GossipConvergenceTest {
    private final MembershipCluster cluster = new MembershipCluster(1, 24);
    private final Simulation simulation = cluster.getSimulation();
    private final SimulatedNetwork network = simulation.getNetwork();
    private final MembershipNode subject = cluster.drawNodes(1).getFirst();
    private final List<MembershipNode> others = cluster.listOthers(List.of(subject));

    @Test
    void tablesAndTokenMapsAreEqualAfterChurnOnAnUnreliableNetwork() {
        network.setConditions(NetworkConditions.RELIABLE
                .withLoss(0.3)
                .withDuplication(0.2)
                .withLongDelays(0.2, Duration.ofSeconds(3)));
        for (int step = 0; step < 120; step++) {
            MembershipNode node = cluster.drawNodes(1).getFirst();
            switch (cluster.getRandom().nextInt(4)) {
                case 0 -> node.restart();
                case 1 -> node.publishState(NodeState.LEAVING);
                case 2 -> node.publishState(NodeState.NORMAL);
                default -> cluster.startJoins(node, 1, step);
            }
            simulation.runFor(Duration.ofMillis(cluster.getRandom().nextInt(100)));
        }
        simulation.runFor(Duration.ofSeconds(30));

        List<Member> expected = cluster.listRunningNodes().stream()
                .map(MembershipNode::getMember)
                .sorted(Comparator.comparing(Member::id))
                .toList();
        TokenMap rebuilt = TokenMap.of(expected);
        for (MembershipNode node : cluster.listRunningNodes()) {
            TokenMap live = node.getService().getTokenMap();
            assertThat(node.getService().getMembers()).isEqualTo(expected);
            assertThat(live.getDigest()).isEqualTo(rebuilt.getDigest());
            assertThat(live.getTargetRanges(node.getId())).isEqualTo(rebuilt.getTargetRanges(node.getId()));
        }
    }

    @Test
    void messagesOfAStoppedProcessDoNotAffectItsSuccessor() {
        long oldProcessId = subject.getMember().processId();
        NetworkRule heldPackets = network.hold(packet -> packet.stamp().processId() == oldProcessId);
        cluster.waitUntilDown(others, List.of(subject));
        subject.getService().announceStop();
        subject.restart();
        cluster.waitUntilAllUp();
        long verdictCount = MembershipCluster.countDownVerdicts(others);

        heldPackets.release();
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(MembershipCluster.countDownVerdicts(others)).isEqualTo(verdictCount);
        assertThat(cluster.waitUntilAllUp()).isZero();
    }

    @Test
    void processThatReusesAGenerationRaisesIt() {
        simulation.runFor(Duration.ofSeconds(1));
        DiskImage oldImage = subject.getHost().getDisk().getImage().copy();
        for (int restart = 0; restart < 3; restart++) {
            subject.restart();
            simulation.runFor(Duration.ofSeconds(1));
        }
        long publishedGeneration = subject.getMember().generation();

        subject.crash();
        subject.getHost().getDisk().rollBack(oldImage);
        subject.restart();
        assertThat(subject.getMember().generation()).isLessThan(publishedGeneration);

        cluster.waitUntilAllUp();
        assertThat(subject.getMember().generation()).isGreaterThan(publishedGeneration);
    }

    @Test
    void removalOutlastsALongPartitionAndLaterGenerations() {
        network.partition(List.of(subject.getHost(), others.getLast().getHost()));
        others.getFirst().publishRemoval(subject);
        subject.restart();
        simulation.runFor(Duration.ofMinutes(20));
        others.forEach(MembershipNode::restart);
        network.heal();

        cluster.waitUntilAll(
                cluster.listRunningNodes(),
                "the removal",
                view -> view.getMember(subject.getId()).state() == NodeState.REMOVED);
        simulation.runFor(Duration.ofSeconds(1));
        subject.restart();

        assertThat(subject.getMember().state()).isEqualTo(NodeState.REMOVED);
        assertThat(others.getLast().getService().getTokenMap().getOwnership(subject.getId()))
                .isZero();
    }

    @Test
    void departureIsConfirmedOnlyOnceAPeerHasSavedIt() {
        AtomicInteger confirmationCount = new AtomicInteger();
        network.partition(List.of(subject.getHost()));
        subject.getService()
                .publishState(
                        NodeState.LEFT,
                        _ -> subject.getService().confirmLocalState(confirmationCount::incrementAndGet));
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(confirmationCount).hasValue(0);

        network.heal();
        simulation.runUntil("the confirmation", Duration.ofSeconds(5), () -> confirmationCount.get() == 1);
        subject.crash();
        others.forEach(MembershipNode::crash);
        simulation.runFor(Duration.ofSeconds(1));
        others.forEach(MembershipNode::restart);

        cluster.waitUntilAll(
                others, "the departure", view -> view.getMember(subject.getId()).state() == NodeState.LEFT);
    }

    @Test
    void changeThatCannotBeSavedIsNotPublished() {
        List<Exception> failures = new ArrayList<>();
        subject.getHost().getDisk().setFull(true);
        subject.getService().publishState(NodeState.LEAVING, failures::add);
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(failures).hasSize(1).doesNotContainNull();
        assertThat(others.getFirst().getService().getMember(subject.getId()).state())
                .isEqualTo(NodeState.NORMAL);
    }
}
