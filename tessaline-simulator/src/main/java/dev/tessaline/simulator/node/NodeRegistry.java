package dev.tessaline.simulator.node;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.environment.Simulation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Every node that a simulation has had, in order of creation, and the observers of those nodes. */
public final class NodeRegistry {
    private final Simulation simulation;
    private final ClusterSettings settings;
    private final Map<String, SimulatedNode> nodesByName = new LinkedHashMap<>();
    private final Map<SimulatedNode, SimulatedProxy> proxiesByNode = new LinkedHashMap<>();
    private final List<NodeObserver> observers = new ArrayList<>();

    public NodeRegistry(Simulation simulation, ClusterSettings settings) {
        this.simulation = simulation;
        this.settings = settings;
    }

    /** Adds a stopped node with a blank disk. The first letter of {@code name}, a, b or c, is its rack. */
    public SimulatedNode addNode(String name) {
        SimulatedNode node = new SimulatedNode(this, simulation.addHost(name));
        nodesByName.put(name, node);
        notifyObservers(observer -> observer.onNodeAdded(node));
        return node;
    }

    /** Adds a stopped node on a new host, with the settings of {@code original} and a snapshot of its disk. */
    public SimulatedNode addClone(SimulatedNode original, DiskImage snapshot) {
        SimulatedNode clone = addNode(original.getName() + "-clone" + nodesByName.size());
        clone.setMemberName(original.getMemberName());
        clone.getDisk().rollBack(snapshot);
        return clone;
    }

    /** Adds a stopped proxy for the clients of {@code node}. With {@code inRack}, its {@code --rack} is that node's. */
    public SimulatedProxy addProxy(SimulatedNode node, boolean inRack) {
        var proxy = new SimulatedProxy(this, simulation.addHost("proxy-" + node), inRack ? node.getRackName() : null);
        proxiesByNode.put(node, proxy);
        return proxy;
    }

    /** Returns the proxy that takes the requests for {@code node} now, if any. */
    public @Nullable SimulatedProxy findServingProxy(SimulatedNode node) {
        SimulatedProxy proxy = proxiesByNode.get(node);
        return proxy != null && proxy.isServing() ? proxy : null;
    }

    public SimulatedNode getNode(String name) {
        SimulatedNode node = nodesByName.get(name);
        if (node == null) {
            throw new IllegalArgumentException("name must be one of %s, got %s".formatted(nodesByName.keySet(), name));
        }
        return node;
    }

    public SimulatedNode getNode(NodeId id) {
        return getAllNodes().stream()
                .filter(node -> node.getId().equals(id))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no node has id %s".formatted(id)));
    }

    /** Returns the lowest unused name in {@code rack}: a1, a2 and so on. */
    public String createName(int rack) {
        return IntStream.iterate(1, number -> number + 1)
                .mapToObj(number -> Character.toString('a' + rack) + number)
                .filter(name -> !nodesByName.containsKey(name))
                .findFirst()
                .orElseThrow();
    }

    public Collection<SimulatedNode> getAllNodes() {
        return Collections.unmodifiableCollection(nodesByName.values());
    }

    /** Returns the nodes that are expected to run, now or after a restart. */
    public List<SimulatedNode> getActiveNodes() {
        return getAllNodes().stream().filter(node -> !node.isRetired()).toList();
    }

    public List<SimulatedNode> getActiveNodes(int rack) {
        return getActiveNodes().stream().filter(node -> node.getRack() == rack).toList();
    }

    /** Returns the nodes whose process has started as a member. */
    public List<SimulatedNode> getRunningMembers() {
        return getAllNodes().stream().filter(SimulatedNode::isMember).toList();
    }

    /** Returns the sum of a counter over all nodes that have been members. */
    public long sumCounter(String name, String... labels) {
        return getAllNodes().stream()
                .filter(node -> !node.getId().equals(NodeId.NONE))
                .mapToLong(node -> node.getHost().getMetrics().getCount(name, labels))
                .sum();
    }

    public void addObserver(NodeObserver observer) {
        observers.add(observer);
    }

    public Simulation getSimulation() {
        return simulation;
    }

    public ClusterSettings getSettings() {
        return settings;
    }

    List<NodeAddress> getSeeds() {
        return getAllNodes().stream()
                .filter(node -> !node.isRetired())
                .limit(settings.seedCount())
                .map(node -> node.getHost().getAddress())
                .toList();
    }

    public void notifyObservers(Consumer<NodeObserver> notification) {
        observers.forEach(notification);
    }
}
