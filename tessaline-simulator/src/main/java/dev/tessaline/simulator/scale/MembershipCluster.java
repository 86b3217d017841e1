package dev.tessaline.simulator.scale;

import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.liveness.MembershipSettings;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenAllocator;
import dev.tessaline.core.ring.TokenChoices;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.environment.Simulation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** A simulated cluster of {@link MembershipNode}s in three racks, with the default settings. */
final class MembershipCluster {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration DISK_WRITE_TIME = Duration.ofMillis(20);
    static final Duration WARM_UP_TIME = Duration.ofSeconds(3);

    private final Simulation simulation;
    private final RandomGenerator random;
    private final MembershipSettings settings;
    private final List<MembershipNode> nodes = new ArrayList<>();
    private int hostCount;

    MembershipCluster(long seed, int nodeCount) {
        this(seed, nodeCount, MembershipSettings.DEFAULT);
    }

    /** A new process allows one second per 50 members for first heartbeats, so faults begin after that. */
    MembershipCluster(long seed, int nodeCount, MembershipSettings settings) {
        this(seed, nodeCount, settings, WARM_UP_TIME.plusSeconds(nodeCount / 50));
    }

    MembershipCluster(long seed, int nodeCount, MembershipSettings settings, Duration warmUpTime) {
        this.simulation = new Simulation(seed);
        this.random = simulation.createRandom();
        this.settings = SharedViews.addTo(settings);
        List<Member> founders = new ArrayList<>();
        TokenMap map = TokenMap.EMPTY;
        for (int index = 0; index < nodeCount; index++) {
            founders.add(addNode(map, index % Member.RACK_COUNT, NodeState.NORMAL));
            map = map.withMember(founders.getLast());
        }
        MetadataBatch memberTable = createMemberTable(founders);
        nodes.forEach(node -> node.startFromTable(memberTable));
        simulation.runFor(warmUpTime);
    }

    static MetadataBatch createMemberTable(Collection<Member> members) {
        MetadataBatch batch = new MetadataBatch();
        MembershipService.addMembers(batch, members);
        return batch;
    }

    static List<SimulatedHost> listHosts(List<MembershipNode> nodes) {
        return nodes.stream().map(MembershipNode::getHost).toList();
    }

    private Member addNode(TokenMap map, int rack, NodeState state) {
        SimulatedHost host = simulation.addHost("n" + hostCount++);
        NodeId id = new NodeId(random.nextLong());
        nodes.add(new MembershipNode(host, settings, id));
        TokenChoices tokens = TokenAllocator.chooseTokens(map, id, rack, TokenChoices.MAX_TOKEN_COUNT);
        long processId = host.startProcess(0).getLocalProcess().getProcessId();
        return new Member(id, host.getName(), rack, host.getAddress(), state, tokens, 1, 0, processId);
    }

    /** Starts {@code count} JOINING nodes at once from the view of {@code seed}, in successive racks. */
    List<MembershipNode> startJoins(MembershipNode seed, int count, int firstRack) {
        for (int index = 0; index < count; index++) {
            List<Member> members = new ArrayList<>(seed.getService().getMembers());
            int rack = (firstRack + index) % Member.RACK_COUNT;
            members.add(addNode(seed.getService().getTokenMap(), rack, NodeState.JOINING));
            nodes.getLast().startFromTable(createMemberTable(members));
        }
        simulation.runFor(DISK_WRITE_TIME);
        return List.copyOf(nodes.subList(nodes.size() - count, nodes.size()));
    }

    Simulation getSimulation() {
        return simulation;
    }

    RandomGenerator getRandom() {
        return random;
    }

    List<MembershipNode> listRunningNodes() {
        return nodes.stream().filter(MembershipNode::isRunning).toList();
    }

    List<MembershipNode> listRack(int rack) {
        return listRunningNodes().stream()
                .filter(node -> node.getMember().rack() == rack)
                .toList();
    }

    List<MembershipNode> listOthers(List<MembershipNode> excluded) {
        Set<MembershipNode> excludedSet = new HashSet<>(excluded);
        return listRunningNodes().stream()
                .filter(node -> !excludedSet.contains(node))
                .toList();
    }

    /** Returns {@code count} distinct running nodes, drawn at random. */
    List<MembershipNode> drawNodes(int count) {
        List<MembershipNode> shuffled = new ArrayList<>(listRunningNodes());
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, count);
    }

    /** Returns how often any of {@code viewers} has changed any member from UP to DOWN. */
    static long countDownVerdicts(List<MembershipNode> viewers) {
        return viewers.stream()
                .mapToLong(node -> node.getHost().getMetrics().getCount("down_verdicts"))
                .sum();
    }

    /** Returns the time until {@code condition} holds on all of {@code viewers} at once. */
    Duration waitUntilAll(List<MembershipNode> viewers, String description, Predicate<ClusterView> condition) {
        return simulation.runUntil(
                description, TIMEOUT, () -> viewers.stream().allMatch(node -> condition.test(node.getService())));
    }

    /** Returns the time until {@code viewers} have one token map, counting the write of a change just requested. */
    Duration waitForOneTokenMap(List<MembershipNode> viewers) {
        simulation.runFor(DISK_WRITE_TIME);
        ClusterView reference = viewers.getFirst().getService();
        return DISK_WRITE_TIME.plus(waitUntilAll(
                viewers,
                "one token map",
                view -> view.getTokenMap().getDigest()
                        == reference.getTokenMap().getDigest()));
    }

    /** Returns the time until each of {@code viewers} has regarded all of {@code subjects} as DOWN. */
    Duration waitUntilDown(List<MembershipNode> viewers, List<MembershipNode> subjects) {
        return waitUntilEach(
                viewers, "DOWN verdicts", view -> subjects.stream().noneMatch(node -> view.isUp(node.getId())));
    }

    /** Returns the time until each running node has seen the present process of all running nodes as UP. */
    Duration waitUntilAllUp() {
        List<MembershipNode> running = listRunningNodes();
        return waitUntilEach(
                running,
                "all members UP in their present generation",
                view -> running.stream()
                        .allMatch(node ->
                                view.isUp(node.getId()) && node.getMember().equals(view.getMember(node.getId()))));
    }

    /** Like {@link #waitUntilAll} for a costly condition: a viewer that has met it is not checked again. */
    private Duration waitUntilEach(List<MembershipNode> viewers, String description, Predicate<ClusterView> condition) {
        Queue<MembershipNode> remaining = new ArrayDeque<>(viewers);
        return simulation.runUntil(description, TIMEOUT, () -> {
            while (!remaining.isEmpty() && condition.test(remaining.element().getService())) {
                remaining.remove();
            }
            return remaining.isEmpty();
        });
    }
}
