package dev.tessaline.simulator.node;

import dev.tessaline.core.node.Node;
import dev.tessaline.core.node.admin.NodeAdmin;
import dev.tessaline.core.node.context.LoopContext;
import dev.tessaline.core.node.context.NodeListener;
import dev.tessaline.core.node.context.NodeSettings;
import dev.tessaline.core.node.identity.ClusterName;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.environment.SimulatedLoop;
import dev.tessaline.simulator.environment.SimulatedProcess;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One node of a simulated cluster, across its processes. Its methods take no virtual time. */
public final class SimulatedNode {
    private final NodeRegistry registry;
    private final SimulatedHost host;
    private String memberName;
    private ClusterName clusterName = ClusterName.NONE;
    private boolean requiresClusterName;
    private @Nullable List<NodeAddress> seeds;
    private Function<NodeAddress, List<NodeAddress>> addressResolver = List::of;
    private String stopMessage = "";
    private @Nullable Node node;
    private NodeId lastId = NodeId.NONE;
    private NodeListener.@Nullable StopReason stopReason;
    private int weight = 1;
    private @Nullable String replacedName;
    private boolean spare;
    private boolean retired;
    private boolean rangesPublished;

    SimulatedNode(NodeRegistry registry, SimulatedHost host) {
        this.registry = registry;
        this.host = host;
        this.memberName = host.getName();
        getDisk()
                .setWriteListener(
                        record -> registry.notifyObservers(observer -> observer.onRecordStored(this, record)));
        getDisk().setErasureListener(() -> registry.notifyObservers(observer -> observer.onRecordsErased(this)));
        getDisk()
                .setMetadataListener(
                        batch -> registry.notifyObservers(observer -> observer.onMetadataStored(this, batch)));
    }

    /** Starts a process on the disk as it is. */
    public void start() {
        ClusterSettings settings = registry.getSettings();
        SimulatedProcess process = host.startProcess(settings.dataLoopCount());
        retired = false;
        stopReason = null;
        List<NodeAddress> initialSeeds = Objects.requireNonNullElseGet(seeds, registry::getSeeds);
        node = new Node(
                new NodeSettings(
                        memberName,
                        getRackName(),
                        clusterName,
                        requiresClusterName,
                        host.getAddress(),
                        () -> initialSeeds,
                        addressResolver,
                        settings.tokenCount(),
                        weight,
                        replacedName,
                        spare,
                        settings.protocol()),
                process.getLocalProcess(),
                createContext(process.getControlLoop()),
                process.getDataLoops().stream()
                        .map(SimulatedNode::createContext)
                        .toList(),
                process.getMetadataStore(),
                getDisk().inspect(),
                this::handleStop);
        node.getPublishedRanges().addListener(this::reportRangesChanged);
        node.start();
    }

    /** Sets {@code --name} for the later processes of this node. It is the host's name by default. */
    public void setMemberName(String name) {
        memberName = name;
    }

    public String getMemberName() {
        return memberName;
    }

    public void setWeight(int newWeight) {
        weight = newWeight;
    }

    public void setReplacedName(String name) {
        replacedName = name;
    }

    /** Sets {@code --spare} for the later processes of this node. */
    public void markSpare() {
        spare = true;
    }

    public void setClusterName(String name) {
        clusterName = new ClusterName(name);
    }

    /** Makes the later processes of this node listen beyond loopback, without {@code --insecure}. */
    public void requireClusterName() {
        requiresClusterName = true;
    }

    /** Sets {@code --seeds} for the later processes of this node, in place of the oldest nodes. */
    public void setSeeds(List<SimulatedNode> seedNodes) {
        seeds = seedNodes.stream().map(seed -> seed.getHost().getAddress()).toList();
    }

    /** Sets the DNS records that the later processes of this node find for an address. By default each address is its only record. */
    public void setAddressResolver(Function<NodeAddress, List<NodeAddress>> resolver) {
        addressResolver = resolver;
    }

    /** Ends the process, if any, and drops its unsynced writes. The host keeps the proof for its disk. */
    public void crash() {
        if (node != null) {
            lastId = getId();
            node = null;
            reportRangesChanged();
            host.crash();
        }
    }

    /** Ends the process, if any, together with the host's memory. */
    public void losePower() {
        crash();
        host.reboot();
    }

    /** Ends the process after it has told its peers. */
    public void stopGracefully() {
        getNode().announceStop();
        crash();
    }

    public void restart() {
        crash();
        start();
    }

    /** Crashes the node, applies {@code damage} to its disk, and starts it again. */
    public void restartWithDisk(Consumer<SimulatedDisk> damage) {
        crash();
        damage.accept(getDisk());
        start();
    }

    /** Crashes the node for good: the cluster is expected to settle without it. */
    public void retire() {
        crash();
        retired = true;
    }

    public boolean isRunning() {
        return node != null;
    }

    public boolean isMember() {
        return node != null && node.isMember();
    }

    /** Returns whether the node votes on every range that it is the target of in its own view. */
    public boolean isReady() {
        return node != null && node.getAdmin().isReady();
    }

    /** Returns whether the running process has loaded its range states. */
    public boolean hasPublishedRanges() {
        return rangesPublished;
    }

    public long getProcessId() {
        return host.getProcess().getLocalProcess().getProcessId();
    }

    public boolean isRetired() {
        return retired;
    }

    /** Returns why the last process stopped by itself, or null if it did not. */
    public NodeListener.@Nullable StopReason getStopReason() {
        return stopReason;
    }

    public String getStopMessage() {
        return stopMessage;
    }

    /** Returns the id under which the node last ran as a member, or {@link NodeId#NONE}. */
    public NodeId getId() {
        return isMember() ? host.getProcess().getLocalProcess().getNodeId() : lastId;
    }

    /** Returns whether this running node knows that member {@code id} has left or was removed. */
    public boolean isKnownDeparted(NodeId id) {
        Member member = getView().getMember(id);
        return member != null && member.state().isDeparted();
    }

    /** Returns the running member's own gossip state. */
    public Member getMember() {
        return Objects.requireNonNull(getView().getMember(getId()));
    }

    /** Returns the state under which the node serves {@code token}; a stopped node has no role. */
    public ReplicaState getState(long token) {
        return node == null ? ReplicaState.NONE : node.getPublishedRanges().getState(token);
    }

    public IntervalSnapshot<ReplicaState> getStates() {
        return getNode().getPublishedRanges().getSnapshot();
    }

    /** Returns what the disk holds for {@code key}, whatever the node's role. */
    public @Nullable VersionedValue getStoredValue(Key key) {
        return getDisk().getImage().getValue(key);
    }

    public Node getNode() {
        if (node == null) {
            throw new IllegalStateException("node %s is not running".formatted(this));
        }
        return node;
    }

    public NodeAdmin getAdmin() {
        return getNode().getAdmin();
    }

    public ClusterView getView() {
        return getNode().getClusterView();
    }

    public String getName() {
        return host.getName();
    }

    /** Returns whether another node that is expected to run has the same member name and rack. */
    public boolean hasActiveDuplicate() {
        return registry.getActiveNodes(getRack()).stream()
                .anyMatch(other -> !other.equals(this) && other.memberName.equals(memberName));
    }

    public String getRackName() {
        return getName().substring(0, 1);
    }

    public int getRack() {
        return getName().charAt(0) - 'a';
    }

    public SimulatedHost getHost() {
        return host;
    }

    public SimulatedDisk getDisk() {
        return host.getDisk();
    }

    @Override
    public String toString() {
        return getName();
    }

    private void handleStop(NodeListener.StopReason reason, String message) {
        registry.getSimulation().log(getName(), "stops: " + message);
        stopReason = reason;
        stopMessage = message;
        retire();
    }

    private void reportRangesChanged() {
        rangesPublished = isRunning();
        registry.notifyObservers(observer -> observer.onRangesChanged(this));
    }

    private static LoopContext createContext(SimulatedLoop loop) {
        return new LoopContext(loop.environment(), loop.transport(), loop.dispatcher(), loop.store());
    }
}
