package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.server.transport.PeerReachability;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The slot hints of one of three nodes, with its own view, a settled first map, and timers that the test runs. */
public final class ManualSlotHints implements EventLoop, PeerReachability {
    public final TestClusterView view = new TestClusterView(3);
    public final Set<NodeAddress> disconnectedPeers = new HashSet<>();
    public final NodeAddress address;
    public final SlotHints hints;
    private final List<Runnable> timers = new ArrayList<>();

    public ManualSlotHints(int memberIndex) {
        address = view.getMembers().get(memberIndex).address();
        hints = new SlotHints(
                this, view, view, this, view.getMembers().get(memberIndex).id(), () -> true);
        updateMap();
        runTimers();
    }

    /** Computes the map from {@link #view}. It settles at the next {@link #runTimers}. */
    public void updateMap() {
        hints.loadTopology(_ -> {});
    }

    public NodeAddress getMappedNode(int slot) {
        return hints.findHistory().getAddress(slot);
    }

    public void runTimers() {
        List<Runnable> dueTimers = List.copyOf(timers);
        timers.clear();
        dueTimers.forEach(Runnable::run);
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        timers.add(task);
        return () -> timers.remove(task);
    }

    @Override
    public Set<NodeAddress> getDisconnectedPeers() {
        return disconnectedPeers;
    }

    @Override
    public void recordReachable(NodeAddress peer) {}

    @Override
    public void probePeers(List<NodeAddress> peers, Consumer<Set<NodeAddress>> onDone) {
        onDone.accept(Set.of());
    }
}
