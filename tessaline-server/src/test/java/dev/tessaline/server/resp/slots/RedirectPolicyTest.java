package dev.tessaline.server.resp.slots;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.ring.TestClusterView;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RedirectPolicyTest {
    private static final TestClusterView CLUSTER = new TestClusterView(3);
    private static final NodeId LOCAL = CLUSTER.getMembers().getFirst().id();
    private static final SlotMap OLD_MAP = SlotMapTest.computeSlotMap(CLUSTER);
    private static final SlotMap NEW_MAP = SlotMapTest.computeSlotMap(new TestClusterView(4));
    private static final HintHistory BEFORE_JOIN = new HintHistory(OLD_MAP, LOCAL);
    private static final HintHistory AFTER_JOIN = BEFORE_JOIN.withMap(NEW_MAP);

    private final SplittableRandom random = new SplittableRandom(1);
    private final RedirectPolicy policy = new RedirectPolicy();

    @Test
    void redirectsAClientThatFollowsAnOutdatedMap() {
        assertThat(findRedirectedSlots(policy, BEFORE_JOIN, chooseLocalSlots(OLD_MAP, 100)))
                .isEmpty();
        List<Integer> slots = findRedirectedSlots(policy, AFTER_JOIN, chooseLocalSlots(OLD_MAP, 1000));
        assertThat(slots)
                .isNotEmpty()
                .allSatisfy(slot -> assertThat(AFTER_JOIN.getAddress(slot))
                        .isEqualTo(NEW_MAP.getNode(slot).address())
                        .isNotEqualTo(CLUSTER.getMember(LOCAL).address()));
        assertThat(findRedirectedSlots(policy, AFTER_JOIN, chooseLocalSlots(NEW_MAP, 1000)))
                .isEmpty();
    }

    @Test
    void slotCountsAsLocalUntilTheMapThatMovedItHasSettled() {
        assertThat(chooseLocalSlots(OLD_MAP, 100).filter(slot -> !AFTER_JOIN.isLocal(slot)))
                .isNotEmpty()
                .allMatch(slot -> AFTER_JOIN.wasLocalSince(slot, BEFORE_JOIN.getVersion()))
                .noneMatch(slot -> AFTER_JOIN.wasLocalSince(slot, AFTER_JOIN.getVersion()));
    }

    @Test
    void redirectsANewConnectionOfSuchAClient() {
        assertThat(findRedirectedSlots(policy, AFTER_JOIN, chooseLocalSlots(OLD_MAP, 40)))
                .isNotEmpty();
    }

    @Test
    void redirectsANewConnectionThatAlsoGetsTheSlotsOfALostNode() {
        IntStream slots = random.ints(0, KeyTokens.SLOT_COUNT)
                .filter(slot ->
                        !OLD_MAP.getNode(slot).equals(CLUSTER.getMembers().getLast()))
                .limit(200);

        assertThat(findRedirectedSlots(policy, BEFORE_JOIN, slots)).isNotEmpty();
    }

    @Test
    void neverRedirectsAConnectionThatOptedOut() {
        policy.setEnabled(false);
        assertThat(findRedirectedSlots(policy, AFTER_JOIN, chooseLocalSlots(OLD_MAP, 1000)))
                .isEmpty();
    }

    @Test
    void connectionMayFollowAMapFromItsFirstKeyUntilOneContradictsIt() {
        assertThat(policy.mayFollowSlotMap()).isFalse();

        findRedirectedSlots(policy, AFTER_JOIN, chooseLocalSlots(OLD_MAP, 1));
        assertThat(policy.mayFollowSlotMap()).isTrue();

        findRedirectedSlots(policy, AFTER_JOIN, random.ints(100, 0, KeyTokens.SLOT_COUNT));
        findRedirectedSlots(policy, AFTER_JOIN, chooseLocalSlots(OLD_MAP, 1));
        assertThat(policy.mayFollowSlotMap()).isFalse();
    }

    @Test
    void keysSentUnderAForgottenMapAreNoEvidence() {
        HintHistory history = new HintHistory(SlotMapTest.computeSlotMap(new TestClusterView(1)), LOCAL);
        findRedirectedSlots(policy, history, random.ints(100, 0, KeyTokens.SLOT_COUNT));
        for (int count = 0; count < 70; count++) {
            history = history.withMap(OLD_MAP);
        }

        assertThat(policy.observeSlot(history, chooseLocalSlots(OLD_MAP, 1).sum()))
                .isFalse();
    }

    @Test
    void neverRedirectsAPlainClientThatRepeatsTheKeysOfSomeNodes() {
        findRedirectedSlots(policy, BEFORE_JOIN, random.ints(300, 0, KeyTokens.SLOT_COUNT));
        IntStream failedSlots = random.ints(0, KeyTokens.SLOT_COUNT)
                .filter(slot -> NEW_MAP.getNode(slot)
                        .id()
                        .equals(CLUSTER.getMembers().getLast().id()))
                .limit(200);

        assertThat(findRedirectedSlots(policy, AFTER_JOIN, failedSlots)).isEmpty();
    }

    /** The members with indexes 0 to 2 form one replica group, which lost its quorum, and of which {@code downCount} are still down. */
    @ParameterizedTest
    @CsvSource({"0,0", "0,1", "0,2", "3,0", "3,1"})
    void neverRedirectsANewConnectionThatRepeatsTheKeysOfOneReplicaGroup(int localIndex, int downCount) {
        TestClusterView cluster = new TestClusterView(6);
        List<Member> group = cluster.getMembers().subList(0, 3);
        SlotMap healthyMap = SlotMapTest.computeSlotMap(cluster);
        HintHistory history = new HintHistory(
                        healthyMap, cluster.getMembers().get(localIndex).id())
                .withMap(computeMapWithout(cluster, group.subList(1, 3)))
                .withMap(computeMapWithout(cluster, group.subList(1, 1 + downCount)));
        IntStream failedSlots = random.ints(0, KeyTokens.SLOT_COUNT)
                .filter(slot -> group.contains(healthyMap.getNode(slot)))
                .limit(500);

        assertThat(findRedirectedSlots(
                        policy, history, IntStream.concat(failedSlots, random.ints(100, 0, KeyTokens.SLOT_COUNT))))
                .isEmpty();
    }

    /** In these clusters a node can be in several replica groups. Each pair of nodes has been down, and is up again. */
    @ParameterizedTest
    @ValueSource(ints = {4, 5, 7})
    void neverRedirectsRepeatedKeysWithUnequalRacks(int nodeCount) {
        TestClusterView cluster = new TestClusterView(nodeCount);
        List<Member> members = cluster.getMembers();
        SlotMap healthyMap = SlotMapTest.computeSlotMap(cluster);
        for (int pairIndex = 0; pairIndex < nodeCount; pairIndex++) {
            List<Member> downMembers = List.of(members.get(pairIndex), members.get((pairIndex + 1) % nodeCount));
            List<NodeId> downIds = downMembers.stream().map(Member::id).toList();
            SlotMap outageMap = computeMapWithout(cluster, downMembers);
            int[] failedSlots = random.ints(2000, 0, KeyTokens.SLOT_COUNT)
                    .filter(slot -> healthyMap.getHolders(slot).containsAll(downIds))
                    .toArray();
            for (Member local : members) {
                HintHistory history = new HintHistory(healthyMap, local.id())
                        .withMap(outageMap)
                        .withMap(healthyMap);

                assertThat(findRedirectedSlots(new RedirectPolicy(), history, IntStream.of(failedSlots)))
                        .as("redirects at node %d after an outage of pair %d", members.indexOf(local), pairIndex)
                        .isEmpty();
            }
        }
    }

    /** One in three keys of the group is local, but each counts as if one in 60 were. */
    @Test
    @ExpectedToFail(
            value = "a plain connection that repeats the keys of one replica group can pass for a cluster client",
            withExceptions = AssertionError.class)
    void neverRedirectsRepeatedKeysOfOneGroupInALargeCluster() {
        SlotMap slotMap = SlotMapTest.computeSlotMap(new TestClusterView(60));
        HintHistory history = new HintHistory(slotMap, LOCAL);
        int[] groupSlots = IntStream.range(0, KeyTokens.SLOT_COUNT)
                .filter(slot -> slotMap.getHolders(slot).contains(LOCAL))
                .toArray();

        assertThat(IntStream.range(0, 20_000)
                        .filter(_ -> !findRedirectedSlots(
                                        new RedirectPolicy(),
                                        history,
                                        random.ints(20, 0, groupSlots.length).map(index -> groupSlots[index]))
                                .isEmpty())
                        .count())
                .as("redirected connections")
                .isZero();
    }

    @Test
    void redirectsAClientThatHasLostANodeWithUnequalRacks() {
        TestClusterView cluster = new TestClusterView(4);
        Member lostMember = cluster.getMembers().getFirst();
        HintHistory history =
                new HintHistory(NEW_MAP, cluster.getMembers().get(2).id());
        IntStream slots = random.ints(1000, 0, KeyTokens.SLOT_COUNT)
                .filter(slot -> !NEW_MAP.getNode(slot).id().equals(lostMember.id()));

        assertThat(findRedirectedSlots(policy, history, slots)).isNotEmpty();
    }

    @Test
    void neverRedirectsRandomKeys() {
        assertThat(findRedirectedSlots(policy, AFTER_JOIN, random.ints(2_000_000, 0, KeyTokens.SLOT_COUNT)))
                .isEmpty();
    }

    @Test
    void neverRedirectsAFewHotKeysThatHappenToBeLocal() {
        int[] slots = chooseLocalSlots(OLD_MAP, 10).toArray();
        assertThat(findRedirectedSlots(
                        policy, AFTER_JOIN, random.ints(10_000, 0, slots.length).map(index -> slots[index])))
                .isEmpty();
    }

    @Test
    void neverRedirectsKeysInScanOrder() {
        for (int keyCount = 10; keyCount < 100_000; keyCount += keyCount / 4) {
            IntStream slots = random.ints(keyCount, 0, KeyTokens.SLOT_COUNT).sorted();
            assertThat(findRedirectedSlots(new RedirectPolicy(), AFTER_JOIN, slots))
                    .isEmpty();
        }
    }

    /** CRC16 is linear, so numbered keys are the likeliest input to break the assumption of independent slots. */
    @ParameterizedTest
    @ValueSource(ints = {4, 6, 12})
    void neverRedirectsNumberedKeys(int nodeCount) {
        HintHistory history = BEFORE_JOIN.withMap(SlotMapTest.computeSlotMap(new TestClusterView(nodeCount)));
        for (int firstNumber = 0; firstNumber < 200_000; firstNumber += 50) {
            IntStream slots = IntStream.range(firstNumber, firstNumber + 100)
                    .map(number -> KeyTokens.computeSlot(("vehicle:" + number).getBytes(StandardCharsets.UTF_8)));
            assertThat(findRedirectedSlots(new RedirectPolicy(), history, slots))
                    .isEmpty();
        }
    }

    private static SlotMap computeMapWithout(TestClusterView cluster, List<Member> downMembers) {
        return SlotAssigner.assignSlots(
                cluster.getTokenMap(),
                cluster.getMembers().stream()
                        .map(member ->
                                new SlotCandidate(member, SlotReport.getDefault(member), !downMembers.contains(member)))
                        .toList());
    }

    private IntStream chooseLocalSlots(SlotMap slotMap, int count) {
        return random.ints(0, KeyTokens.SLOT_COUNT)
                .filter(slot -> slotMap.getNode(slot).id().equals(LOCAL))
                .limit(count);
    }

    private static List<Integer> findRedirectedSlots(RedirectPolicy policy, HintHistory history, IntStream slots) {
        return slots.filter(slot -> policy.observeSlot(history, slot) && !history.isLocal(slot))
                .distinct()
                .boxed()
                .toList();
    }
}
