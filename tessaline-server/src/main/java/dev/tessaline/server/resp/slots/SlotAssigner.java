package dev.tessaline.server.resp.slots;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.PendingRange;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.ring.TokenMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes {@link SlotMap}s. The result is a pure function of the inputs, so nodes with the same view give clients the same
 * map.
 *
 * <p>First, the slots are spread evenly over the nodes that hold them now, whatever their relative latency. A holder is passed over if
 * it shares few slots with either of the other two, because it would exchange small batches with many peers. That leaves the
 * slot to the two members of a group beside a vacancy, beside a node without a group, and during a move.
 *
 * <p>Then each node that is less fit than another holder releases a part of its slots. A change of relative latency therefore moves few
 * other slots, and two nodes that disagree about a third do not redirect a client to each other.
 *
 * <p>In a large cluster some member's share changes all the time, and every node with clients follows it. So the first step is
 * repeated only when its own inputs change. Not thread-safe.
 */
final class SlotAssigner {
    /** A client whose map named only one node would know no other node to reload it from. */
    private static final int MAX_SLOTS_PER_NODE = KeyTokens.SLOT_COUNT * 2 / 3;

    private static final double MIN_RELATIVE_COVERAGE = 0.75;
    private static final int BALANCING_PASS_COUNT = 6;
    /** Adjacent slots stay together in chunks, which keeps the encoded map short. */
    private static final int SLOTS_PER_CHUNK = 16;

    private static final int[] FIRST_ORDER = shuffleChunks(1);
    private static final int[] SECOND_ORDER = shuffleChunks(2);

    private final Map<NodeId, Assignee> nodes = new LinkedHashMap<>();
    private final SlotPool[] poolBySlot = new SlotPool[KeyTokens.SLOT_COUNT];
    private final Assignee[] nodeBySlot = new Assignee[KeyTokens.SLOT_COUNT];
    private Assignee[] usualNodeBySlot = {};
    private TokenMap tokenMap = TokenMap.EMPTY;
    private List<RackHolders> racks = List.of();

    /** Assigns every slot to one of the available {@code candidates}, of which there must be one. */
    SlotMap assignSlots(TokenMap newTokenMap, List<SlotCandidate> candidates) {
        boolean tokenMapChanged = racks.isEmpty() || !newTokenMap.equals(tokenMap);
        if (tokenMapChanged) {
            tokenMap = newTokenMap;
            List<PendingRange> pendingRanges = tokenMap.getPendingRanges();
            racks = IntStream.range(0, Member.RACK_COUNT)
                    .mapToObj(rack -> new RackHolders(tokenMap, pendingRanges, rack))
                    .toList();
        }
        if (tokenMapChanged || !hasSameHolders(candidates)) {
            assignUsualSlots(candidates);
        }
        Iterator<SlotCandidate> remainingCandidates = candidates.iterator();
        nodes.values().forEach(node -> node.resetToUsualSlots(remainingCandidates.next()));
        System.arraycopy(usualNodeBySlot, 0, nodeBySlot, 0, nodeBySlot.length);
        relieveDegradedNodes();
        limitLargestNode();
        return new SlotMap(
                Arrays.stream(nodeBySlot).map(node -> node.candidate.member()).toList());
    }

    private boolean hasSameHolders(List<SlotCandidate> candidates) {
        List<Assignee> previousNodes = List.copyOf(nodes.values());
        return candidates.size() == previousNodes.size()
                && IntStream.range(0, candidates.size())
                        .allMatch(index -> previousNodes.get(index).holdsSameSlots(candidates.get(index)));
    }

    private void assignUsualSlots(List<SlotCandidate> candidates) {
        nodes.clear();
        candidates.forEach(candidate -> nodes.put(candidate.member().id(), new Assignee(candidate, nodes.size())));
        Collection<SlotPool> pools = createPools();
        selectCoordinators(pools);
        distributeSlots(pools, poolBySlot, FIRST_ORDER, node -> node.weight);
        nodes.values().forEach(node -> node.usualSlotCount = node.slotCount);
        usualNodeBySlot = nodeBySlot.clone();
    }

    private Collection<SlotPool> createPools() {
        Map<List<Assignee>, SlotPool> poolsByHolders = new LinkedHashMap<>();
        List<Assignee> allNodes = List.copyOf(nodes.values());
        for (int slot = 0; slot < KeyTokens.SLOT_COUNT; slot++) {
            List<Assignee> holders = listHolders(slot);
            if (holders.isEmpty()) {
                holders.add(pickNode(allNodes, slot));
            }
            poolBySlot[slot] = poolsByHolders.computeIfAbsent(holders, SlotPool::new);
            poolBySlot[slot].slotCount++;
        }
        return List.copyOf(poolsByHolders.values());
    }

    private List<Assignee> listHolders(int slot) {
        double minCoverage = 0;
        for (RackHolders rack : racks) {
            minCoverage = Math.max(minCoverage, MIN_RELATIVE_COVERAGE * rack.getCoverage(slot));
        }
        List<Assignee> holders = new ArrayList<>(Member.RACK_COUNT);
        for (RackHolders rack : racks) {
            Assignee target = nodes.get(rack.getTarget(slot));
            if (target != null && rack.getCoverage(slot) >= minCoverage) {
                target.targetSlotCount++;
                Assignee holder = target.candidate.report().isMissing(slot) ? nodes.get(rack.getSource(slot)) : target;
                if (holder != null) {
                    holders.add(holder);
                }
            }
        }
        return holders;
    }

    private void selectCoordinators(Collection<SlotPool> pools) {
        pools.forEach(pool -> pool.holders.forEach(holder -> holder.pools.add(pool)));
        int[] sharedSlotCounts = new int[nodes.size()];
        nodes.values().forEach(node -> node.findPartners(sharedSlotCounts));
        for (SlotPool pool : pools) {
            List<Assignee> partners = new ArrayList<>();
            for (Assignee holder : pool.holders) {
                if (holder.hasPartnerIn(pool)) {
                    partners.add(holder);
                }
            }
            pool.coordinators = partners.isEmpty() ? pool.holders : partners;
        }
    }

    private void distributeSlots(
            Collection<SlotPool> pools,
            @Nullable SlotPool[] slotPools,
            int[] slotOrder,
            ToDoubleFunction<Assignee> capacity) {
        for (int pass = 0; pass < BALANCING_PASS_COUNT; pass++) {
            pools.forEach(pool -> pool.balanceQuotas(capacity));
        }
        for (int slot : slotOrder) {
            SlotPool pool = slotPools[slot];
            if (pool != null) {
                nodeBySlot[slot] = pool.takeCoordinator();
            }
        }
    }

    private void relieveDegradedNodes() {
        List<Assignee> fitNodes = selectFitNodes(nodes.values());
        Map<List<Assignee>, SlotPool> poolsByReceivers = new LinkedHashMap<>();
        @Nullable SlotPool[] releasedSlots = new SlotPool[KeyTokens.SLOT_COUNT];
        for (int slot : FIRST_ORDER) {
            Assignee node = nodeBySlot[slot];
            List<Assignee> holders = poolBySlot[slot].holders;
            if (node.visitedSlotCount++ >= node.usualSlotCount * computeKeptFraction(node, holders)) {
                List<Assignee> receivers = selectFitNodes(holders);
                receivers.remove(node);
                if (receivers.isEmpty()) {
                    receivers.add(pickNode(fitNodes, slot));
                }
                SlotPool pool = poolsByReceivers.computeIfAbsent(receivers, SlotPool::new);
                pool.slotCount++;
                node.slotCount--;
                releasedSlots[slot] = pool;
            }
        }
        distributeSlots(
                poolsByReceivers.values(),
                releasedSlots,
                SECOND_ORDER,
                node -> node.weight * Math.max(1.0, node.share));
    }

    /** Shares are relative, so if all holders are degraded, all serve. */
    private static double computeKeptFraction(Assignee node, List<Assignee> holders) {
        if (node.share == SlotCandidate.UNAVAILABLE) {
            return 0;
        }
        if (node.share == SlotReport.FULL_SHARE) {
            return 1;
        }
        int maxShare = getMaxShare(holders);
        return maxShare == 0 ? 1 : (double) node.share / maxShare;
    }

    /** Returns the nodes that have a share, or else those that are available. */
    private static List<Assignee> selectFitNodes(Collection<Assignee> candidates) {
        int minShare = Math.min(1, getMaxShare(candidates));
        List<Assignee> fitNodes = new ArrayList<>(candidates);
        fitNodes.removeIf(node -> node.share < minShare);
        return fitNodes;
    }

    private static int getMaxShare(Collection<Assignee> candidates) {
        int maxShare = 0;
        for (Assignee node : candidates) {
            maxShare = Math.max(maxShare, node.share);
        }
        return maxShare;
    }

    private void limitLargestNode() {
        List<Assignee> receivers = selectFitNodes(nodes.values().stream()
                .filter(node -> node.slotCount <= MAX_SLOTS_PER_NODE)
                .toList());
        for (int slot : SECOND_ORDER) {
            if (nodeBySlot[slot].slotCount > MAX_SLOTS_PER_NODE && !receivers.isEmpty()) {
                nodeBySlot[slot].slotCount--;
                nodeBySlot[slot] = pickNode(receivers, slot);
            }
        }
    }

    private static Assignee pickNode(List<Assignee> candidates, int slot) {
        return candidates.get(slot / SLOTS_PER_CHUNK % candidates.size());
    }

    /**
     * CRC16 is linear, so under a regular order, long runs of numbered keys would fall on one node. Slot 0
     * stays first, and so in the first rack: redis-py 4.3 does not survive the death of that slot's node.
     */
    private static int[] shuffleChunks(long seed) {
        return IntStream.range(0, KeyTokens.SLOT_COUNT / SLOTS_PER_CHUNK)
                .boxed()
                .sorted(Comparator.comparingLong(
                        chunk -> chunk == 0 ? Long.MIN_VALUE : Hashing.xxh3_64().hashLongLongToLong(seed, chunk)))
                .flatMapToInt(chunk -> IntStream.range(chunk * SLOTS_PER_CHUNK, (chunk + 1) * SLOTS_PER_CHUNK))
                .toArray();
    }
}
