package dev.tessaline.simulator.healing;

import static dev.tessaline.simulator.healing.HealingScenario.DELAY;
import static dev.tessaline.simulator.healing.HealingScenario.KEY;
import static dev.tessaline.simulator.healing.HealingScenario.REMOVAL_DELAY;
import static dev.tessaline.simulator.healing.HealingScenario.SETTINGS;
import static dev.tessaline.simulator.healing.HealingScenario.STOP_DELAY;
import static dev.tessaline.simulator.healing.HealingScenario.TOKEN;
import static dev.tessaline.simulator.healing.HealingScenario.countEvents;
import static dev.tessaline.simulator.healing.HealingScenario.getState;
import static dev.tessaline.simulator.healing.HealingScenario.reportDiskUsage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.healing.HealingSettings;
import dev.tessaline.core.healing.HealingWait;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.node.identity.ProcessRank;
import dev.tessaline.core.node.status.ConfirmationOutcome;
import dev.tessaline.core.node.status.ProblemFinder;
import dev.tessaline.core.ownership.OwnershipScenario;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.message.OwnershipRpc;
import dev.tessaline.core.ownership.message.RangeRequest;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.NodeTokens;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A spare replaces a node, which may return at any step. */
@Tag("slow")
class SpareReplacementTest {
    private static final int COMPARE_RANKS_TYPE = 9;
    private static final int HEARTBEAT_TYPE = 32;

    enum Step {
        ANNOUNCED,
        EXCLUDED,
        CLAIMED,
        FINISHED
    }

    enum Absence {
        CRASH,
        REBOOT,
        WIPE,
        PARTITION
    }

    @ParameterizedTest
    @EnumSource(TokenScheme.class)
    void spareTakesExactlyTheRangesOfADeadNode(TokenScheme scheme) {
        HealingScenario scenario = new HealingScenario(9, scheme, SETTINGS);
        SimulatedNode spare = scenario.addSpare(0);
        SimulatedNode otherRackSpare = scenario.addSpare(1);
        RangeSet expectedRanges = scenario.ownerC.getView().getTokenMap().getTargetRanges(scenario.ownerA.getId());

        scenario.ownerA.retire();
        scenario.assertNothingMoves(DELAY);
        assertThat(scenario.listWaitReasons()).containsExactly(HealingWait.DELAY);
        scenario.awaitState(spare, NodeState.NORMAL);

        assertThat(spare.getStates().findRanges(ReplicaState::voting)).isEqualTo(expectedRanges);
        assertThat(getState(scenario.ownerC, scenario.ownerA)).isEqualTo(NodeState.OUT);
        assertThat(otherRackSpare.getMember().state()).isEqualTo(NodeState.SPARE);
        scenario.verifyFinalState();
        assertThat(scenario.cluster.getNodes().sumCounter("ownership_events", "event", "handoff_started"))
                .isZero();
        assertThat(scenario.cluster.getNodes().sumCounter("ownership_events", "event", "takeover_started"))
                .isEqualTo(countEvents(spare, "takeover_started"));
    }

    static Stream<Arguments> listReturns() {
        return Stream.of(Step.values())
                .flatMap(step -> Stream.of(Absence.values()).map(absence -> Arguments.of(step, absence)));
    }

    @ParameterizedTest
    @MethodSource("listReturns")
    void nodeThatReturnsCausesNoSecondMove(Step step, Absence absence) {
        HealingScenario scenario = new HealingScenario(6);
        SimulatedNode spare = scenario.addSpare(0);
        SimulatedNode node = scenario.ownerA;
        NetworkRule transferBlock = scenario.blockTransfers(spare);
        Runnable endAbsence = beginAbsence(scenario, absence);
        scenario.writeKeys();
        switch (step) {
            case ANNOUNCED -> scenario.awaitState(spare, NodeState.JOINING);
            case EXCLUDED -> scenario.cluster.runUntil("the exclusion", () -> getState(spare, node) == NodeState.OUT);
            case CLAIMED -> scenario.awaitClaim();
            case FINISHED -> {
                transferBlock.remove();
                scenario.awaitState(spare, NodeState.NORMAL);
            }
        }

        endAbsence.run();
        scenario.cluster.runFor(Duration.ofSeconds(10));
        scenario.writeKeys();
        if (absence != Absence.WIPE && step != Step.FINISHED) {
            assertThat(node.getStoredValue(Key.of(KEY)))
                    .as("the copy of the returned node")
                    .isNotNull();
        }
        transferBlock.remove();
        scenario.verifyFinalState();

        boolean replaced = step != Step.ANNOUNCED;
        assertThat(node.getMember().state()).isEqualTo(replaced ? NodeState.SPARE : NodeState.NORMAL);
        assertThat(spare.getMember().state()).isEqualTo(replaced ? NodeState.NORMAL : NodeState.SPARE);
        if (replaced) {
            assertThat(scenario.cluster.getNodes().sumCounter("ownership_events", "event", "takeover_started"))
                    .isEqualTo(countEvents(spare, "takeover_started"));
            assertThat(countEvents(spare, "handoff_started")).isZero();
        }
    }

    private static Runnable beginAbsence(HealingScenario scenario, Absence absence) {
        SimulatedNode node = scenario.ownerA;
        switch (absence) {
            case PARTITION -> {
                return scenario.cluster.partition(node.getName())::remove;
            }
            case CRASH -> node.crash();
            case REBOOT -> node.losePower();
            case WIPE -> {
                node.crash();
                node.getDisk().wipe();
            }
        }
        return node::start;
    }

    @Test
    @ExpectedToFail(value = "an exclusion needs both witnesses for every range", withExceptions = AssertionError.class)
    void badBlockOfAWitnessDoesNotPreventTheRebuildOfOtherRanges() {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode spare = scenario.addSpare(0);
        long lostToken = TOKEN + 1;
        scenario.cluster.acceptDataLoss();
        scenario.ownerA.retire();
        scenario.ownerB.restartWithDisk(disk -> disk.loseRanges(RangeSet.of(new TokenRange(lostToken, lostToken))));
        scenario.cluster.runUntil(
                "the witness votes for its intact ranges",
                () -> scenario.ownerB.hasPublishedRanges()
                        && scenario.ownerB.getState(TOKEN).voting());

        scenario.cluster.runFor(DELAY.multipliedBy(15));

        assertThat(spare.getState(TOKEN).voting())
                .as("the spare votes for an intact range")
                .isTrue();
    }

    @Test
    void concurrentRestartDoesNotUndoTheExclusion() {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode spare = scenario.addSpare(0);
        SimulatedNode node = scenario.ownerA;
        node.crash();
        scenario.awaitState(spare, NodeState.JOINING);
        scenario.cluster.runFor(Duration.ofMillis(2900));
        // The exclusion names the old generation, and spreads only after the others have seen the new one.
        NetworkRule gossipBlock = scenario.cluster
                .getNetwork()
                .drop(packet -> packet.involvesHost(spare.getHost()) && packet.lane() == Lane.DATAGRAM);
        scenario.cluster.runUntil("the exclusion", () -> getState(spare, node) == NodeState.OUT);
        node.start();
        scenario.awaitState(node, NodeState.NORMAL);
        scenario.cluster.runFor(Duration.ofMillis(500));
        NetworkRule partition = scenario.cluster.partition(node.getName());

        gossipBlock.remove();
        scenario.cluster.runFor(Duration.ofSeconds(3));

        assertThat(getState(spare, node)).isEqualTo(NodeState.OUT);
        assertThat(getState(scenario.ownerC, node)).isEqualTo(NodeState.OUT);
        partition.remove();
        scenario.verifyFinalState();
        assertThat(node.getMember().state()).isEqualTo(NodeState.SPARE);
    }

    @Test
    void nodeThatSeesTheClaimBeforeItsExclusionMakesNoClaim() {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode spare = scenario.addSpare(0);
        SimulatedNode node = scenario.ownerA;
        scenario.blockTransfers(spare);
        NetworkRule partition = scenario.cluster.partition(node.getName());
        scenario.awaitClaim();
        NetworkRule gossipBlock = scenario.cluster
                .getNetwork()
                .drop(packet -> packet.involvesHost(node.getHost())
                        && packet.lane() == Lane.DATAGRAM
                        && packet.requestType() != OwnershipRpc.GET_DIGEST.type());

        partition.remove();
        scenario.cluster.runUntil(
                "the node sees the claim",
                () -> node.getState(TOKEN).descriptor().isFenced(0));
        scenario.cluster.runFor(Duration.ofSeconds(2));
        assertThat(node.getMember().state()).isEqualTo(NodeState.NORMAL);
        gossipBlock.remove();
        scenario.verifyFinalState();

        assertThat(countEvents(node, "takeover_started")).isZero();
    }

    @Test
    void returnedNodeRestoresTheQuorumAfterAWitnessDiesDuringTheRebuild() {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode spare = scenario.addSpare(0);
        SimulatedNode secondSpare = scenario.addSpare(1);
        NetworkRule transferBlock = scenario.blockTransfers(spare);
        NetworkRule partition = scenario.cluster.partition(scenario.ownerA.getName());
        scenario.writeKeys();
        scenario.awaitClaim();

        scenario.ownerB.retire();
        partition.remove();
        scenario.cluster.runFor(Duration.ofSeconds(15));

        // The blocked spare accepts no handoff, and each attempt would take 5 s from the range's only two replicas.
        for (int second = 0; second < 20; second++) {
            scenario.assertKeysAreReadable();
            scenario.cluster.runFor(Duration.ofSeconds(1));
        }
        scenario.assertNothingMoves(DELAY.multipliedBy(2));
        transferBlock.remove();
        scenario.awaitState(secondSpare, NodeState.NORMAL);
        scenario.verifyFinalState();
    }

    @Test
    void statusNamesTheRebootedNodeWhoseConfirmationEndsTheOutage() {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode node = scenario.ownerA;
        scenario.blockTransfers(scenario.addSpare(0));
        node.losePower();
        scenario.awaitClaim();
        node.start();
        scenario.cluster.runUntil(
                "the node votes", () -> node.isMember() && node.getState(TOKEN).voting());
        scenario.cluster.runFor(Duration.ofSeconds(5));
        scenario.ownerB.crash();
        scenario.cluster.runFor(Duration.ofSeconds(30));

        assertThat(listUnconfirmedNames(scenario)).containsExactly(node.getName());

        scenario.cluster.<ConfirmationOutcome>runCommand(
                "confirm-disk", callback -> node.getAdmin().confirmDisk(node.getName(), callback));
        for (int pollCount = 0;
                pollCount < 100 && !listUnconfirmedNames(scenario).isEmpty();
                pollCount++) {
            scenario.cluster.runFor(Duration.ofMillis(100));
        }
        scenario.assertKeysAreReadable();
    }

    private static List<String> listUnconfirmedNames(HealingScenario scenario) {
        return ProblemFinder.findProblems(scenario.cluster.getStatus(scenario.ownerC.getName())).stream()
                .filter(problem -> problem.kind() == ProblemKind.DISK_UNCONFIRMED)
                .map(problem -> String.valueOf(problem.node()))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void witnessThatDiesBeforeItAcceptsTheEntryOfTheSpareIsHealed(int concurrencyLimit) {
        HealingScenario scenario = new HealingScenario(
                3, TokenScheme.GROUPED, new HealingSettings(DELAY, STOP_DELAY, REMOVAL_DELAY, concurrencyLimit, 3));
        SimulatedNode secondSpare = scenario.addSpare(1);

        killWitnessOfFinishedTakeover(scenario);

        scenario.awaitState(secondSpare, NodeState.NORMAL);
        scenario.verifyFinalState();
    }

    @Test
    void deadWitnessIsNotRemovedOnceTheOtherWitnessIsDownToo() {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode secondSpare = scenario.addSpare(1);
        killWitnessOfFinishedTakeover(scenario);
        scenario.cluster.runUntil("the exclusion", () -> getState(secondSpare, scenario.ownerB) == NodeState.OUT);

        scenario.ownerC.crash();
        scenario.cluster.runFor(DELAY.multipliedBy(4));

        assertThat(getState(secondSpare, scenario.ownerB)).isEqualTo(NodeState.OUT);
    }

    private static void killWitnessOfFinishedTakeover(HealingScenario scenario) {
        SimulatedNode spare = scenario.addSpare(0);
        scenario.ownerA.retire();
        scenario.cluster
                .getNetwork()
                .drop(OwnershipScenario.matchRequests(spare, RangeRequest.Kind.RECORD_ENTRY)
                        .and(packet -> packet.involvesHost(scenario.ownerB.getHost())));
        scenario.cluster.runUntil(
                "the spare has merged all ranges",
                () -> spare.getStates()
                        .findRanges(state -> state.role() != Role.OWNER)
                        .isEmpty());
        assertThat(spare.getState(TOKEN).voting()).isFalse();

        scenario.ownerB.retire();
    }

    @Test
    void deadNodeIsHealedWhileAnotherRackFillsAVacancy() {
        HealingScenario scenario = new HealingScenario(7);
        SimulatedNode spare = scenario.addSpare(1);
        SimulatedNode mover = scenario.cluster.getNode("a3");
        NodeTokens tokens = mover.getMember().tokens();
        scenario.cluster.leave("a2");
        scenario.cluster.runUntil(
                "a3 moves into the vacancy", () -> !mover.getMember().tokens().equals(tokens));
        scenario.blockTransfers(mover);
        scenario.cluster.runFor(Duration.ofSeconds(10));
        RangeSet formerRanges = mover.getStates()
                .findRanges(ReplicaState::voting)
                .subtract(mover.getView().getTokenMap().getTargetRanges(mover.getId()));
        SimulatedNode dead = scenario.cluster.getNodes().getActiveNodes(1).stream()
                .filter(node -> formerRanges.intersects(node.getStates().findRanges(ReplicaState::voting)))
                .findFirst()
                .orElseThrow();

        dead.retire();

        scenario.cluster.runUntil("the exclusion", () -> getState(spare, dead) == NodeState.OUT);
        scenario.verifyFinalState();
    }

    @Test
    void nodeThatHasBecomeASpareIsNoVoterForReadiness() {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode spare = scenario.addSpare(0);
        NetworkRule partition = scenario.cluster.partition(scenario.ownerA.getName());
        scenario.awaitState(spare, NodeState.NORMAL);
        partition.remove();
        scenario.awaitState(scenario.ownerA, NodeState.SPARE);

        spare.crash();
        scenario.ownerB.crash();
        scenario.cluster.runFor(Duration.ofSeconds(15));

        assertThat(scenario.ownerC.getNode().getReadiness().findProblem())
                .hasValueSatisfying(problem -> assertThat(problem).contains("no quorum"));
    }

    @Test
    void partlyRebuiltSpareRanksAsPartialAgainstAClone() {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode witness = scenario.cluster.join("c2");
        scenario.cluster.awaitSettled();
        SimulatedNode successor = scenario.addSpare(0);
        SimulatedNode spare = scenario.ownerA;
        NetworkRule absence = scenario.cluster.partition(spare.getName());
        scenario.awaitState(successor, NodeState.NORMAL);
        absence.remove();
        scenario.awaitState(spare, NodeState.SPARE);
        scenario.cluster
                .getNetwork()
                .drop(packet -> packet.lane() == Lane.BULK
                        && packet.involvesHost(spare.getHost())
                        && packet.involvesHost(witness.getHost()));
        successor.retire();
        scenario.cluster.runUntil(
                "the spare votes on a part",
                () -> !spare.getStates().findRanges(ReplicaState::voting).isEmpty());
        Member member = spare.getMember();
        byte[] expectedRank = new ProcessRank(
                        ProcessRank.Authority.PARTIAL_OWNER, member.generation(), member.processId(), member.address())
                .toBytes();
        List<byte[]> sentRanks = new ArrayList<>();
        scenario.cluster.getNetwork().addSendListener(packet -> {
            if (packet.source().equals(spare.getHost()) && packet.requestType() == COMPARE_RANKS_TYPE) {
                sentRanks.add(packet.payload());
            }
        });
        SimulatedNode clone =
                scenario.cluster.getNodes().addClone(spare, spare.getDisk().getImage());
        NetworkRule partition = scenario.cluster.partition(spare.getName());
        clone.start();
        scenario.cluster.runUntil("the clone has started", clone::isMember);

        partition.remove();

        scenario.cluster.runUntil("the spare sends its rank", () -> !sentRanks.isEmpty());
        assertThat(sentRanks.getFirst()).containsSequence(expectedRank);
    }

    @Test
    void nodeThatDiesAgainDuringItsHandoffIsRebuilt() {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode spare = scenario.addSpare(0);
        NetworkRule partition = scenario.cluster.partition(scenario.ownerA.getName());
        scenario.cluster.runUntil("the exclusion", () -> getState(spare, scenario.ownerA) == NodeState.OUT);
        partition.remove();
        scenario.cluster.runUntil("the handoff", () -> spare.getState(TOKEN).role() == Role.PENDING);

        scenario.ownerA.retire();

        scenario.verifyFinalState();
        assertThat(spare.getMember().state()).isEqualTo(NodeState.NORMAL);
    }

    @ParameterizedTest
    @EnumSource(TokenScheme.class)
    void secondSpareReplacesOneThatDiesDuringTheRebuild(TokenScheme scheme) {
        HealingScenario scenario = new HealingScenario(6, scheme, SETTINGS);
        SimulatedNode spare = scenario.addSpare(0);
        RangeSet expectedRanges = scenario.ownerC.getView().getTokenMap().getTargetRanges(scenario.ownerA.getId());
        scenario.blockTransfers(spare);
        scenario.ownerA.retire();
        scenario.awaitClaim();
        SimulatedNode secondSpare = scenario.addSpare(0);

        spare.retire();
        scenario.awaitState(secondSpare, NodeState.NORMAL);

        assertThat(secondSpare.getStates().findRanges(ReplicaState::voting)).isEqualTo(expectedRanges);
        scenario.verifyFinalState();
    }

    /** The ids decide which of the spares wins the tokens, so they differ with the count. */
    @ParameterizedTest
    @ValueSource(ints = {3, 6, 9})
    void secondSpareReplacesOneThatDiesDuringItsAnnouncement(int founderCount) {
        HealingScenario scenario = new HealingScenario(founderCount);
        SimulatedNode spare = scenario.addSpare(0);
        scenario.ownerA.retire();
        scenario.cluster.runUntil("the announcement", () -> getState(scenario.ownerC, spare) == NodeState.JOINING);
        spare.retire();
        SimulatedNode secondSpare = scenario.addSpare(0);

        scenario.awaitState(secondSpare, NodeState.NORMAL);

        scenario.assertKeysAreReadable();
    }

    /** The ids of the spares decide which of them wins the tokens before the exclusion, so they differ with the count. */
    @ParameterizedTest
    @CsvSource({"3, GROUPED, 0", "6, GROUPED, 0", "9, GROUPED, 0", "3, INDEPENDENT, 0", "6, INDEPENDENT, 1"})
    void secondSpareReplacesOneWhoseDiskIsTooSmall(int founderCount, TokenScheme scheme, long storedBytes) {
        HealingScenario scenario = new HealingScenario(founderCount, scheme, SETTINGS);
        SimulatedNode spare = scenario.addSpare(0);
        RangeSet expectedRanges = scenario.ownerC.getView().getTokenMap().getTargetRanges(scenario.ownerA.getId());
        scenario.ownerA.retire();
        scenario.cluster.runUntil("the disk fills", () -> spare.getDisk().getUsedBytes() >= storedBytes);
        spare.getDisk().setOnReserve(true);
        scenario.cluster.runUntil("the exclusion", () -> getState(scenario.ownerC, scenario.ownerA) == NodeState.OUT);
        scenario.assertNothingMoves(DELAY.multipliedBy(3));
        assertThat(spare.getMember().state()).isEqualTo(NodeState.JOINING);

        SimulatedNode secondSpare = scenario.addSpare(0);
        scenario.awaitState(secondSpare, NodeState.NORMAL);

        assertThat(secondSpare.getStates().findRanges(ReplicaState::voting)).isEqualTo(expectedRanges);
        scenario.awaitState(spare, NodeState.SPARE);
        assertThat(spare.getDisk().getUsedBytes()).isZero();
        scenario.verifyFinalState();
    }

    @Test
    void spareWhoseDiskIsFullForLessThanTheDelayFinishes() {
        HealingScenario scenario = new HealingScenario(3);
        List<SimulatedNode> spares = List.of(scenario.addSpare(0), scenario.addSpare(0));
        spares.forEach(spare -> spare.getDisk().setOnReserve(true));
        scenario.ownerA.retire();
        scenario.awaitClaim();

        scenario.assertNothingMoves(DELAY.dividedBy(2));
        spares.forEach(spare -> spare.getDisk().setOnReserve(false));

        scenario.verifyFinalState();
        assertThat(scenario.countExclusions()).isEqualTo(1);
    }

    @Test
    void twoSparesThatAreTooSmallDoNotReplaceEachOtherInTurns() {
        HealingScenario scenario = new HealingScenario(3);
        Stream.of(scenario.addSpare(0), scenario.addSpare(0))
                .forEach(spare -> spare.getDisk().setOnReserve(true));

        scenario.ownerA.retire();
        scenario.cluster.runFor(DELAY.multipliedBy(10));

        assertThat(scenario.countExclusions()).isEqualTo(2);
        scenario.assertKeysAreReadable();
    }

    @Test
    void returnedNodeReplacesASpareWhoseDiskIsTooSmall() {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode spare = scenario.addSpare(0);
        spare.getDisk().setOnReserve(true);
        scenario.ownerA.crash();
        scenario.awaitClaim();
        scenario.writeKeys();

        scenario.ownerA.start();
        scenario.awaitState(spare, NodeState.SPARE);

        scenario.awaitState(scenario.ownerA, NodeState.NORMAL);
        scenario.verifyFinalState();
    }

    @Test
    void onlySpareOfARackReportsItsFullDiskAndFinishesOnceItHasSpace() {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode spare = scenario.addSpare(0);
        spare.getDisk().setOnReserve(true);
        scenario.ownerA.retire();
        scenario.awaitClaim();
        scenario.assertNothingMoves(DELAY.multipliedBy(2));
        assertThat(scenario.listWaitReasons()).containsExactly(HealingWait.NO_SUCCESSOR);

        spare.getDisk().setOnReserve(false);

        scenario.verifyFinalState();
        assertThat(spare.getMember().state()).isEqualTo(NodeState.NORMAL);
        assertThat(scenario.listWaitReasons()).isEmpty();
    }

    @Test
    void formerReceiverOfADeadNodeDeletesItsPartialCopy() {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode spare = scenario.addSpare(0);
        SimulatedNode joiner = scenario.cluster.join("a3");
        scenario.cluster.runUntil(
                "the handoff",
                () -> !joiner.getStates()
                        .findRanges(state -> state.role() == Role.PENDING)
                        .isEmpty());

        scenario.ownerA.retire();
        scenario.cluster.leave(joiner.getName());

        scenario.verifyFinalState();
        assertThat(joiner.isRetired()).isTrue();
        assertThat(spare.getStates().findRanges(ReplicaState::voting)).isEqualTo(RangeSet.ALL);
    }

    @Test
    void nodeReturnsAfterAllItsWitnessesWereReplacedToo() {
        HealingScenario scenario = new HealingScenario(3);
        List<SimulatedNode> spares = IntStream.range(0, Member.RACK_COUNT)
                .mapToObj(scenario::addSpare)
                .toList();
        for (SimulatedNode founder : List.of(scenario.ownerA, scenario.ownerB, scenario.ownerC)) {
            founder.retire();
            scenario.awaitState(spares.get(founder.getRack()), NodeState.NORMAL);
        }
        scenario.ownerA.losePower();

        scenario.ownerA.start();

        scenario.awaitState(scenario.ownerA, NodeState.SPARE);
        scenario.cluster.verifyFinalState();
    }

    @Test
    void returnedNodeReplacesTheSpareThatDiesDuringTheRebuild() {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode spare = scenario.addSpare(0);
        scenario.blockTransfers(spare);
        scenario.ownerA.crash();
        scenario.awaitClaim();
        scenario.writeKeys();

        spare.retire();
        scenario.ownerA.start();

        scenario.verifyFinalState();
        assertThat(scenario.ownerA.getMember().state()).isEqualTo(NodeState.NORMAL);
    }

    @Test
    void oneOfTwoCompetingSparesBecomesASpareAgain() {
        HealingScenario scenario = new HealingScenario(6);
        List<SimulatedNode> spares = List.of(scenario.addSpare(0), scenario.addSpare(0));

        scenario.ownerA.retire(); // Neither spare reaches a witness until it is the turn of both.
        NetworkRule rule = scenario.cluster
                .getNetwork()
                .drop(packet -> packet.lane() == Lane.CONTROL
                        && spares.stream().map(SimulatedNode::getHost).anyMatch(packet::involvesHost));
        scenario.cluster.runFor(DELAY.multipliedBy(3));
        rule.remove();
        // Gossip tells neither that the other has taken the tokens.
        NetworkRule gossipBlock = scenario.cluster
                .getNetwork()
                .drop(packet -> packet.lane() == Lane.DATAGRAM
                        && spares.stream().map(SimulatedNode::getHost).anyMatch(packet.destination()::equals));
        scenario.cluster.runUntil(
                "both have the tokens",
                () -> spares.stream().allMatch(spare -> spare.getMember().isSuccessor()));
        gossipBlock.remove();

        scenario.verifyFinalState();

        assertThat(spares.stream().map(spare -> spare.getMember().state()))
                .containsExactlyInAnyOrder(NodeState.NORMAL, NodeState.SPARE);
    }

    /** The loser of the tokens excludes the node, and gossip does not tell the winner. */
    @Test
    void competingSparesDoNotBothReleaseTheTokens() {
        HealingScenario scenario = new HealingScenario(3);
        List<SimulatedNode> spares = Stream.of(scenario.addSpare(0), scenario.addSpare(0))
                .sorted(Comparator.comparing(SimulatedNode::getId))
                .toList();
        SimulatedNode winner = spares.getFirst();
        SimulatedNode loser = spares.getLast();
        NetworkRule consentBlock = scenario.cluster
                .getNetwork()
                .drop(packet -> packet.lane() == Lane.CONTROL
                        && spares.stream().map(SimulatedNode::getHost).anyMatch(packet::involvesHost));
        scenario.ownerA.retire();
        scenario.cluster.runFor(DELAY.multipliedBy(3));
        NetworkRule loserGossipBlock = blockGossipTo(scenario, loser);
        NetworkRule winnerGossipBlock = blockGossipTo(scenario, winner);
        consentBlock.remove();
        scenario.cluster.runUntil(
                "both have the tokens",
                () -> spares.stream().allMatch(spare -> spare.getMember().isSuccessor()));
        NetworkRule winnerConsentBlock = scenario.cluster
                .getNetwork()
                .drop(packet -> packet.lane() == Lane.CONTROL && packet.involvesHost(winner.getHost()));
        scenario.cluster.runUntil(
                "the exclusion",
                () -> getState(scenario.ownerB, scenario.ownerA) == NodeState.OUT
                        && getState(scenario.ownerC, scenario.ownerA) == NodeState.OUT);
        winnerConsentBlock.remove();
        loserGossipBlock.remove();
        scenario.cluster.runUntil(
                "the loser releases the tokens", () -> !loser.getMember().isSuccessor());
        scenario.cluster.runFor(DELAY);

        assertThat(winner.getMember().isSuccessor()).isTrue();

        winnerGossipBlock.remove();
        scenario.verifyFinalState();
    }

    private static NetworkRule blockGossipTo(HealingScenario scenario, SimulatedNode node) {
        return scenario.cluster
                .getNetwork()
                .drop(OwnershipScenario.matchGossip(node)
                        .and(packet -> packet.destination().equals(node.getHost()) && packet.type() != HEARTBEAT_TYPE));
    }

    @ParameterizedTest
    @EnumSource(
            value = Step.class,
            names = {"ANNOUNCED", "EXCLUDED", "CLAIMED"})
    void healingSurvivesARestartOfTheSpare(Step step) {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode spare = scenario.addSpare(0);
        scenario.ownerA.retire();
        scenario.awaitState(spare, NodeState.JOINING);
        if (step != Step.ANNOUNCED) {
            scenario.cluster.runUntil("the exclusion", () -> getState(spare, scenario.ownerA) == NodeState.OUT);
        }
        if (step == Step.CLAIMED) {
            scenario.awaitClaim();
        }

        spare.restart();

        scenario.verifyFinalState();
        assertThat(spare.getMember().state()).isEqualTo(NodeState.NORMAL);
    }

    @Test
    void largeClusterHealsTwoNodesOfOneRackAtOnce() {
        HealingScenario scenario = new HealingScenario(126);
        List<SimulatedNode> spares = List.of(scenario.addSpare(0), scenario.addSpare(0));
        List<SimulatedNode> nodes = List.of(scenario.cluster.getNode("a7"), scenario.cluster.getNode("a8"));
        List<NodeTokens> expectedTokens =
                nodes.stream().map(node -> node.getMember().tokens()).toList();

        nodes.forEach(SimulatedNode::retire);
        scenario.cluster.awaitSettled();

        assertThat(spares.stream().map(spare -> spare.getMember().tokens()))
                .containsExactlyInAnyOrderElementsOf(expectedTokens);
        assertThat(scenario.cluster.getNodes().sumCounter("ownership_events", "event", "handoff_started"))
                .isZero();
    }

    @Test
    void spareOnAnOldDiskKeepsTheTokensOfTheNodeThatItHasExcluded() {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode spare = scenario.addSpare(0);
        NetworkRule transferBlock = scenario.blockTransfers(spare);
        scenario.ownerA.retire();
        scenario.awaitState(spare, NodeState.JOINING);
        DiskImage image = spare.getDisk().getImage().copy();
        scenario.awaitClaim();
        NetworkRule gossipBlock = scenario.cluster
                .getNetwork()
                .drop(packet -> packet.destination().equals(spare.getHost())
                        && packet.lane() == Lane.DATAGRAM
                        && packet.requestType() != NodeMessages.GET_PROGRESS.type());

        spare.restartWithDisk(disk -> disk.rollBack(image));
        scenario.cluster.runFor(Duration.ofSeconds(30));
        gossipBlock.remove();
        transferBlock.remove();

        scenario.verifyFinalState();
        assertThat(spare.getMember().state()).isEqualTo(NodeState.NORMAL);
    }

    @Test
    void twentyDeathsInARowNeedNoCommand() {
        HealingScenario scenario = new HealingScenario(
                6, TokenScheme.GROUPED, new HealingSettings(DELAY, STOP_DELAY, REMOVAL_DELAY, 2, 20));
        for (int index = 0; index < 20; index++) {
            int rack = index % 2;
            SimulatedNode spare = scenario.addSpare(rack);

            scenario.cluster.getTarget(KEY, rack).retire();
            scenario.writeKeys();
            scenario.awaitState(spare, NodeState.NORMAL);
            scenario.cluster.awaitSettled();
        }
        scenario.verifyFinalState();
    }

    @ParameterizedTest
    @EnumSource(TokenScheme.class)
    void rackWithoutASpareAbsorbsTheRangesOnceItHasRoom(TokenScheme scheme) {
        HealingScenario scenario = new HealingScenario(
                6, scheme, new HealingSettings(Duration.ofSeconds(5), STOP_DELAY, REMOVAL_DELAY, 2, 3));
        scenario.ownerA.crash();
        SimulatedNode receiver =
                scenario.cluster.getNode(scenario.ownerA.getName().equals("a1") ? "a2" : "a1");
        Stream.of(receiver, scenario.ownerB, scenario.ownerC).forEach(node -> reportDiskUsage(node, 10));
        scenario.assertNothingMoves(Duration.ofSeconds(60));
        assertThat(scenario.listWaitReasons()).containsExactly(HealingWait.NO_SPARE);

        // The receiver would hold about twice as much as now.
        Stream.of(receiver, scenario.ownerB, scenario.ownerC).forEach(node -> reportDiskUsage(node, 55));
        scenario.assertNothingMoves(Duration.ofSeconds(30));
        assertThat(receiver.getNode().getHealth().findProblems())
                .anyMatch(problem -> problem.cause().contains("over 80% full"));
        Stream.of(receiver, scenario.ownerB, scenario.ownerC).forEach(node -> reportDiskUsage(node, 25));
        scenario.cluster.runUntil(
                "the takeover",
                () -> receiver.getStates().findRanges(ReplicaState::voting).equals(RangeSet.ALL));
        scenario.ownerA.start();

        scenario.verifyFinalState();
        assertThat(scenario.ownerA.getMember().state()).isEqualTo(NodeState.SPARE);
    }

    @Test
    void nodeThatLearnsOfItsExclusionBeforeItsSuccessorTakesNoTokens() {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode spare = scenario.addSpare(0);
        SimulatedNode node = scenario.ownerA;
        node.crash();
        scenario.awaitState(spare, NodeState.NORMAL);
        NetworkRule gossipBlock = scenario.cluster
                .getNetwork()
                .drop(packet -> packet.destination().equals(node.getHost())
                        && packet.lane() == Lane.DATAGRAM
                        && packet.requestType() != NodeMessages.GET_PROGRESS.type());

        node.start();
        scenario.awaitState(node, NodeState.OUT);
        scenario.cluster.runFor(Duration.ofSeconds(3));
        gossipBlock.remove();

        scenario.verifyFinalState();
        assertThat(node.getMember().state()).isEqualTo(NodeState.SPARE);
    }
}
