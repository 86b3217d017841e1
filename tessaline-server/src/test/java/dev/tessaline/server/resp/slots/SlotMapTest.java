package dev.tessaline.server.resp.slots;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.core.ring.TokenChoices;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenSets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlotMapTest {
    static SlotMap computeSlotMap(TestClusterView cluster) {
        return computeSlotMap(cluster.getMembers(), Map.of());
    }

    /** {@code reports} is keyed by the index in {@code members}. */
    private static SlotMap computeSlotMap(List<Member> members, Map<Integer, SlotReport> reports) {
        return new SlotAssigner()
                .assignSlots(
                        TokenMap.of(members),
                        IntStream.range(0, members.size())
                                .mapToObj(index -> new SlotCandidate(
                                        members.get(index),
                                        reports.getOrDefault(index, SlotReport.getDefault(members.get(index))),
                                        true))
                                .toList());
    }

    private static SlotReport createReport(int share) {
        return SlotReport.of(share, RangeSet.EMPTY);
    }

    private static List<Integer> listSlots(SlotMap slotMap, Member member) {
        return IntStream.range(0, KeyTokens.SLOT_COUNT)
                .filter(slot -> slotMap.getNode(slot).equals(member))
                .boxed()
                .toList();
    }

    /** Returns the fraction of all tokens whose slot names one of their targets. */
    private static double computeReplicaShare(SlotMap slotMap, TokenMap tokenMap) {
        DoubleAdder share = new DoubleAdder();
        for (int slot = 0; slot < KeyTokens.SLOT_COUNT; slot++) {
            Member node = slotMap.getNode(slot);
            tokenMap.forEachTarget(
                    KeyTokens.getSlotRange(slot),
                    node.rack(),
                    (range, target) -> share.add(target.equals(node.id()) ? range.getRingFraction() : 0));
        }
        return share.sum();
    }

    /** Nodes have seen different sequences of reports, and must still give clients the same map. */
    @Test
    void mapDoesNotDependOnEarlierInputs() {
        SplittableRandom random = new SplittableRandom(1);
        List<Member> members = new TestClusterView(10).getMembers();
        List<SlotCandidate> candidates = new ArrayList<>();
        members.forEach(member -> candidates.add(new SlotCandidate(member, SlotReport.SERVING, true)));
        TokenMap tokenMap = TokenMap.of(members);
        SlotAssigner reusedAssigner = new SlotAssigner();

        for (int step = 0; step < 40; step++) {
            int index = random.nextInt(1, candidates.size());
            Member member = candidates.get(index).member();
            SlotReport report = candidates.get(index).report();
            switch (step % 4) {
                case 0 -> member = member.withState(NodeState.LEAVING);
                case 1 -> report = new SlotReport(report.share(), List.of(0, random.nextInt(KeyTokens.SLOT_COUNT)));
                default -> report = new SlotReport(random.nextInt(SlotReport.FULL_SHARE), report.missingBounds());
            }
            candidates.set(index, new SlotCandidate(member, report, random.nextInt(4) > 0));
            tokenMap = tokenMap.withMember(member);

            assertThat(reusedAssigner.assignSlots(tokenMap, candidates).getRuns())
                    .as("step %d", step)
                    .isEqualTo(
                            new SlotAssigner().assignSlots(tokenMap, candidates).getRuns());
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 0.999", "4, 0.999", "7, 0.999", "30, 0.99", "99, 0.99", "399, 0.95", "999, 0.9"})
    void spreadsSlotsEvenlyOverTheirReplicas(int nodeCount, double minReplicaShare) {
        TestClusterView cluster = new TestClusterView(nodeCount);
        SlotMap slotMap = computeSlotMap(cluster);
        Map<NodeId, Integer> slotCounts = new HashMap<>();
        for (int slot = 0; slot < KeyTokens.SLOT_COUNT; slot++) {
            NodeId node = slotMap.getNode(slot).id();
            slotCounts.merge(node, 1, Integer::sum);
        }
        assertThat(computeReplicaShare(slotMap, cluster.getTokenMap())).isGreaterThan(minReplicaShare);
        assertThat(slotCounts).hasSize(nodeCount);
        assertThat((double) Collections.max(slotCounts.values()))
                .isLessThan(1.03 * KeyTokens.SLOT_COUNT / nodeCount + 3);
    }

    @Test
    void givesSlotsInProportionToWeight() {
        List<Member> members = new ArrayList<>(new TestClusterView(6).getMembers());
        members.subList(3, 6).replaceAll(member -> member.withTokens(new TokenSets(256, List.of(1, 2, 3))));

        SlotMap slotMap = computeSlotMap(members, Map.of());

        assertThat(IntStream.range(0, KeyTokens.SLOT_COUNT)
                        .mapToObj(slotMap::getNode)
                        .filter(members.getLast()::equals)
                        .count())
                .isBetween(4000L, 4200L);
    }

    @ParameterizedTest
    @ValueSource(ints = {25, 400})
    void givesNoSlotToANodeWithoutAGroupInALargeCluster(int nodeCount) {
        TestClusterView cluster = new TestClusterView(nodeCount);
        List<Member> members = cluster.getMembers();

        SlotMap slotMap = computeSlotMap(cluster);

        assertThat(listSlots(slotMap, members.getLast())).isEmpty();
        assertThat(computeReplicaShare(slotMap, cluster.getTokenMap())).isGreaterThan(0.99);
        assertThat(members)
                .allMatch(member -> slotMap.findSlots(member.id()).cardinality()
                        < 1.03 * KeyTokens.SLOT_COUNT / (nodeCount - 1) + 3);
    }

    @Test
    void leavesTheSlotsBesideAVacancyToTheRestOfItsGroup() {
        List<Member> members = new TestClusterView(24).getMembers().subList(1, 24);

        SlotMap slotMap = computeSlotMap(members, Map.of());

        assertThat(members.subList(0, 2))
                .allSatisfy(member -> assertThat(listSlots(slotMap, member)).hasSizeBetween(1000, 1050));
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "2, 2048", "3, 2048"})
    void newGroupTakesItsSlotsOnceTwoMembersHoldThem(int holderCount, int expectedSlotCount) {
        TestClusterView cluster = new TestClusterView(21);
        List<Member> joiners = IntStream.range(0, 3)
                .mapToObj(_ -> cluster.addMember(NodeState.JOINING))
                .toList();
        Map<Integer, SlotReport> reports = new HashMap<>();
        IntStream.range(21, 21 + holderCount).forEach(index -> reports.put(index, createReport(SlotReport.FULL_SHARE)));

        SlotMap slotMap = computeSlotMap(cluster.getMembers(), reports);

        assertThat(joiners.stream()
                        .mapToInt(joiner -> slotMap.findSlots(joiner.id()).cardinality())
                        .sum())
                .isCloseTo(expectedSlotCount, withinPercentage(1));
        assertThat(joiners.subList(holderCount, 3))
                .allMatch(joiner -> slotMap.findSlots(joiner.id()).cardinality() == 0);
    }

    @Test
    void growingShareOnlyAddsSlotsAndLeavesOtherNodesTheirUsualOnes() {
        List<Member> members = new TestClusterView(6).getMembers();
        SlotMap usualMap = computeSlotMap(members, Map.of());
        List<Integer> previousSlots = List.of();
        for (int share : List.of(0, 1, 16, 48, 64)) {
            SlotMap slotMap = computeSlotMap(members, Map.of(0, createReport(share)));

            List<Integer> slots = listSlots(slotMap, members.getFirst());
            assertThat(slots.size()).isCloseTo(KeyTokens.SLOT_COUNT / 6 * share / 64, withinPercentage(3));
            assertThat(previousSlots).allMatch(slot -> slotMap.getNode(slot).equals(members.getFirst()));
            assertThat(IntStream.range(0, KeyTokens.SLOT_COUNT)
                            .filter(slot -> !slotMap.getNode(slot).equals(usualMap.getNode(slot))))
                    .allMatch(slot -> usualMap.getNode(slot).equals(members.getFirst()));
            assertThat(computeReplicaShare(slotMap, TokenMap.of(members))).isGreaterThan(0.999);
            previousSlots = slots;
        }
    }

    @Test
    void allServeIfAllAreDegraded() {
        List<Member> members = new TestClusterView(3).getMembers();

        SlotMap slotMap = computeSlotMap(members, Map.of(0, createReport(0), 1, createReport(0), 2, createReport(0)));

        assertThat(members)
                .allSatisfy(member -> assertThat(listSlots(slotMap, member)).hasSizeBetween(5461, 5462));
    }

    @Test
    void neverNamesOnlyOneOfSeveralAvailableNodes() {
        List<Member> members = new TestClusterView(3).getMembers();

        SlotMap slotMap = computeSlotMap(members, Map.of(1, createReport(0), 2, createReport(0)));

        assertThat(listSlots(slotMap, members.getFirst())).hasSize(KeyTokens.SLOT_COUNT * 2 / 3);
    }

    @ParameterizedTest
    @CsvSource({"30, 0.98", "99, 0.93", "399, 0.7"})
    void namesReplicasOfIndependentTokens(int nodeCount, double minReplicaShare) {
        List<Member> members = new TestClusterView(nodeCount)
                .getMembers().stream()
                        .map(member -> member.withTokens(TokenChoices.of(new int[256])))
                        .toList();

        SlotMap slotMap = computeSlotMap(members, Map.of());

        assertThat(computeReplicaShare(slotMap, TokenMap.of(members))).isGreaterThan(minReplicaShare);
        assertThat(members)
                .allMatch(member ->
                        slotMap.findSlots(member.id()).cardinality() < 1.03 * KeyTokens.SLOT_COUNT / nodeCount + 3);
    }

    @Test
    void runsCoverEverySlotExactlyOnce() {
        int nextSlot = 0;
        for (SlotMap.Run run : computeSlotMap(new TestClusterView(5)).getRuns()) {
            assertThat(run.firstSlot()).isEqualTo(nextSlot).isLessThanOrEqualTo(run.lastSlot());
            nextSlot = run.lastSlot() + 1;
        }
        assertThat(nextSlot).isEqualTo(KeyTokens.SLOT_COUNT);
    }
}
