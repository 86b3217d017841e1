package dev.tessaline.simulator.schedule;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenSetAllocator;
import dev.tessaline.core.ring.TokenSets;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/** Gives operator commands during faults. A command may be refused, or lost in a crash; methods return false then. */
final class SimulatedOperator {
    private static final int MAX_RACK_SIZE = 4;
    private static final int MAX_WEIGHT = 3;

    private static final Duration REMOVAL_RETRY_INTERVAL = Duration.ofMillis(500);
    private static final Duration SEED_WAIT_DURATION = Duration.ofSeconds(4);
    private static final Duration CONVICTION_DURATION = Duration.ofSeconds(8);

    private final FaultContext context;
    private final NodeRegistry nodes;
    private final List<PendingCommand> pendingCommands = new ArrayList<>();
    private final DamageLimit limit;
    private final NetworkFaults networkFaults;
    /** The nodes that were ever asked to leave, or chosen for removal. */
    private final Set<SimulatedNode> departingNodes = new HashSet<>();

    /** The nodes that healing must replace, so that this operator removes none. */
    private final List<SimulatedNode> deadNodes = new ArrayList<>();

    SimulatedOperator(FaultContext context, DamageLimit limit, NetworkFaults networkFaults) {
        this.context = context;
        this.nodes = context.nodes;
        this.limit = limit;
        this.networkFaults = networkFaults;
    }

    boolean joinRack(int rack) {
        if (isFull(rack)) {
            return false;
        }
        addNode(rack);
        return true;
    }

    boolean joinAllRacks() {
        boolean joined = false;
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            joined |= joinRack(rack);
        }
        return joined;
    }

    /** Starts two joiners in one rack, which claim the same token set, and often partitions them from each other. */
    boolean joinRackTwice(int rack) {
        if (isFull(rack)) {
            return false;
        }
        List<SimulatedNode> side = new ArrayList<>(networkFaults.drawNodes());
        SimulatedNode first = createNode(rack);
        SimulatedNode second = createNode(rack);
        if (nodes.getActiveNodes().stream()
                .filter(node -> !node.equals(first) && !node.equals(second))
                .allMatch(node -> isKnownGrouped(node, rack))) {
            second.setWeight(context.random.drawInt(1, MAX_WEIGHT));
        }
        if (context.parameters.profile().isSevere() && context.random.drawBoolean(0.5)) {
            side.add(second);
            networkFaults.partitionNodes(side, SEED_WAIT_DURATION.plus(context.drawFaultDuration()));
        }
        first.start();
        second.start();
        return true;
    }

    boolean joinNameTwice(int firstRack) {
        int secondRack = (firstRack + context.random.drawInt(1, Member.RACK_COUNT - 1)) % Member.RACK_COUNT;
        if (isFull(firstRack) || isFull(secondRack)) {
            return false;
        }
        List<SimulatedNode> side = new ArrayList<>(networkFaults.drawNodes());
        SimulatedNode first = createNode(firstRack);
        SimulatedNode second = createNode(secondRack);
        second.setMemberName(first.getName());
        side.add(second);
        departingNodes.addAll(List.of(first, second));
        networkFaults.partitionNodes(side, SEED_WAIT_DURATION.plus(context.drawFaultDuration()));
        context.log("%s takes the name %s".formatted(second, first));
        first.start();
        second.start();
        return true;
    }

    boolean startLeave(SimulatedNode node) {
        return runDepartureCommand(node, "leave", admin -> admin.startLeave(trackCommand(node)));
    }

    /** Unlike the command line, this does not wait for other racks or for nodes that are DOWN. */
    boolean rebalanceRack(SimulatedNode node) {
        String rackName = context.random.drawElement(nodes.getActiveNodes()).getRackName();
        return context.tryCommand(node, "rebalance rack " + rackName, admin -> admin.startRebalance(rackName));
    }

    boolean cancelMove() {
        List<SimulatedNode> movingNodes = nodes.getRunningMembers().stream()
                .filter(node -> node.getMember().state() != NodeState.NORMAL)
                .toList();
        if (movingNodes.isEmpty()) {
            return false;
        }
        SimulatedNode node = context.random.drawElement(movingNodes);
        return runDepartureCommand(node, "cancel", admin -> admin.cancelMove(trackCommand(node)));
    }

    /** Returns whether a running process has accepted a command that its member state does not show yet. */
    boolean hasPendingCommand() {
        return pendingCommands.stream()
                .anyMatch(command -> command.node.isRunning() && command.node.getProcessId() == command.processId);
    }

    private record PendingCommand(SimulatedNode node, long processId) {}

    private Completion trackCommand(SimulatedNode node) {
        var command = new PendingCommand(node, node.getProcessId());
        pendingCommands.add(command);
        return _ -> pendingCommands.remove(command);
    }

    boolean removeDeadNode(SimulatedNode node) {
        if (!tryReserveRemoval(node)) {
            return false;
        }
        context.log("destroy " + node);
        if (context.random.drawBoolean(0.5)) {
            node.stopGracefully();
        }
        node.retire();
        startRemoval(node, CONVICTION_DURATION.multipliedBy(2));
        return true;
    }

    /** Destroys {@code node} and leaves it to healing. Several dead nodes would suspend that, so they die in turn. */
    boolean destroyNode(SimulatedNode node) {
        if (!node.isMember()
                || !node.getNode().getHealing().isSupported()
                || node.hasActiveDuplicate()
                || !listUnhealedNodes().isEmpty()
                || !limit.tryDamageRack(node.getRack())) {
            return false;
        }
        context.log("destroy " + node + " and leave it to healing");
        departingNodes.add(node);
        deadNodes.add(node);
        node.retire();
        if (nodes.getActiveNodes(node.getRack()).isEmpty()) {
            addSpare(node.getRack());
        }
        limit.trackAcceptedRemoval(() -> !listUnhealedNodes().contains(node));
        return true;
    }

    /** Returns the destroyed nodes that an active node regards as JOINING, NORMAL or LEAVING, or may do so when it runs. */
    private List<SimulatedNode> listUnhealedNodes() {
        return deadNodes.stream()
                .filter(dead -> nodes.getActiveNodes().stream()
                        .filter(node -> !node.getId().equals(NodeId.NONE))
                        .anyMatch(node -> !node.isMember() || isKnownActive(node, dead)))
                .toList();
    }

    private static boolean isKnownActive(SimulatedNode observer, SimulatedNode node) {
        Member member = observer.getView().getMember(node.getId());
        return member != null && member.isActive();
    }

    /** Lets {@link #superviseCluster} remove the dead nodes, for which a recovery would wait. */
    void removeHealedNodes() {
        deadNodes.clear();
    }

    boolean addSpare(int rack) {
        if (isFull(rack)) {
            return false;
        }

        SimulatedNode spare = createNode(rack);
        spare.markSpare();
        spare.start();
        return true;
    }

    boolean replaceNode(SimulatedNode node) {
        boolean knownToAll = nodes.getActiveNodes().stream()
                .allMatch(other ->
                        isKnownGrouped(other, node.getRack()) && other.getView().getMember(node.getId()) != null);
        if (!knownToAll || !tryReserveRemoval(node)) {
            return false;
        }
        SimulatedNode spare = createNode(node.getRack());
        context.log("%s replaces %s".formatted(spare, node));
        if (context.random.drawBoolean(0.5)) {
            context.log("destroy " + node);
            node.retire();
        }
        spare.setReplacedName(node.getMemberName());
        spare.start();
        awaitReplacement(spare, node.getId(), limit.trackRemoval());
        return true;
    }

    private void awaitReplacement(SimulatedNode spare, NodeId replacedId, Runnable onEnd) {
        if (spare.isRetired() || (spare.isMember() && spare.isKnownDeparted(replacedId))) {
            onEnd.run();
        } else {
            context.scheduler.schedule(REMOVAL_RETRY_INTERVAL, () -> awaitReplacement(spare, replacedId, onEnd));
        }
    }

    boolean removeLiveNode(SimulatedNode node) {
        if (!tryReserveRemoval(node)) {
            return false;
        }
        Duration duration = CONVICTION_DURATION.plus(context.drawFaultDuration());
        networkFaults.isolateNode(node, duration);
        startRemoval(node, duration);
        return true;
    }

    /**
     * From now on does what the manual asks of an operator: adds a node to a rack whose nodes are all leaving, and
     * removes members that will not return. A node that has left needs that only if damage erased the news.
     */
    void superviseCluster() {
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            List<SimulatedNode> rackNodes = nodes.getActiveNodes(rack);
            if (rackNodes.stream()
                            .allMatch(node -> node.isMember()
                                    && !node.getMember().state().isStaying()
                                    && !node.getMember().state().isDeparted())
                    && (rackNodes.isEmpty() || rackNodes.stream().anyMatch(SimulatedOperator::awaitsNewNode))) {
                addNode(rack);
            }
        }
        for (SimulatedNode node : List.copyOf(nodes.getAllNodes())) {
            if (node.isRetired()
                    && !deadNodes.contains(node)
                    && !node.hasActiveDuplicate()
                    && limit.hasDamagedAnyRack()) {
                addNodeIfLastOfRack(node);
                tryRemoval(node);
            }
        }
        context.scheduler.schedule(CONVICTION_DURATION, this::superviseCluster);
    }

    /** The removal of a rack's last member with tokens is refused with this advice, even if the rack has a spare. */
    private void addNodeIfLastOfRack(SimulatedNode retired) {
        if (nodes.getActiveNodes(retired.getRack()).stream()
                .allMatch(node ->
                        node.isMember() && node.getMember().state().isStandby() && isKnownActive(node, retired))) {
            addNode(retired.getRack());
        }
    }

    /** A spare takes only the tokens of a dead member, so it does not help a rack that has none to take. */
    private static boolean awaitsNewNode(SimulatedNode node) {
        return node.getMember().state() == NodeState.LEAVING
                || node.getView().getMembers().stream()
                        .noneMatch(member -> member.rack() == node.getRack()
                                && member.state().isStaying());
    }

    /** A joiner with a weight is rejected by a seed for which this is false. */
    private static boolean isKnownGrouped(SimulatedNode node, int rack) {
        return node.isMember()
                && (node.getMember().tokens() instanceof TokenSets
                        || node.getMember().state().isStandby())
                && new TokenSetAllocator(node.getView().getMembers(), rack, 1).isRackGrouped();
    }

    private boolean isFull(int rack) {
        return nodes.getActiveNodes(rack).size() >= MAX_RACK_SIZE;
    }

    private void addNode(int rack) {
        createNode(rack).start();
    }

    private SimulatedNode createNode(int rack) {
        SimulatedNode node = nodes.addNode(nodes.createName(rack));
        context.log("join " + node);
        node.getDisk().setChangeLogCapacity(context.parameters.changeLogCapacity());
        return node;
    }

    private boolean tryReserveRemoval(SimulatedNode node) {
        boolean rackRemains = nodes.getActiveNodes(node.getRack()).stream()
                .anyMatch(other -> !other.equals(node) && other.isMember() && !departingNodes.contains(other));
        if (!node.isMember() || node.hasActiveDuplicate() || !rackRemains || !limit.tryDamageRack(node.getRack())) {
            return false;
        }
        departingNodes.add(node);
        return true;
    }

    /** The schedule often waits for the removal, so that its next faults strike the takeovers. */
    private void startRemoval(SimulatedNode node, Duration timeout) {
        repeatRemoval(node, context.scheduler.getTime().plus(timeout), limit.trackRemoval());
        if (context.random.drawBoolean(0.7)) {
            context.scheduler.runUntil(() -> !limit.hasPendingRemoval(), timeout);
        }
    }

    private void repeatRemoval(SimulatedNode node, Duration deadline, Runnable onEnd) {
        if (context.scheduler.getTime().compareTo(deadline) > 0 || tryRemoval(node)) {
            onEnd.run();
        } else {
            context.scheduler.schedule(REMOVAL_RETRY_INTERVAL, () -> repeatRemoval(node, deadline, onEnd));
        }
    }

    private boolean tryRemoval(SimulatedNode node) {
        List<SimulatedNode> members = nodes.getRunningMembers();
        if (members.isEmpty()) {
            return false;
        }
        SimulatedNode coordinator = context.random.drawElement(members);
        long processId = coordinator.getProcessId();
        AtomicBoolean completed = new AtomicBoolean();
        return context.tryCommand(coordinator, "remove " + node, admin -> {
            admin.removeMember(node.getMemberName() + "@" + node.getHost().getAddress(), _ -> completed.set(true));
            limit.trackAcceptedRemoval(
                    () -> completed.get() || !coordinator.isRunning() || coordinator.getProcessId() != processId);
        });
    }

    private boolean runDepartureCommand(SimulatedNode node, String description, FaultContext.AdminCall call) {
        int pendingCount = pendingCommands.size();
        boolean accepted = context.tryCommand(node, description, call);
        if (accepted) {
            departingNodes.add(node);
        } else {
            pendingCommands.subList(pendingCount, pendingCommands.size()).clear();
        }
        return accepted;
    }
}
