package dev.tessaline.server.resp.slots;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import dev.tessaline.server.transport.PeerNetwork;
import dev.tessaline.server.transport.PeerReachability;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The slot hints of one node, with its own view of the cluster, and a clock and timers that the test runs. */
final class ManualSlotHints implements EventLoop, Clock, PeerReachability, Sender {
    final TestClusterView view;
    final Set<NodeAddress> disconnectedPeers = new HashSet<>();
    final Set<NodeAddress> refusingPeers = new HashSet<>();
    final List<NodeAddress> probedPeers = new ArrayList<>();
    final List<Map.Entry<NodeAddress, Message>> sentMessages = new ArrayList<>();
    final NodeAddress address;
    final SlotHints hints;
    long nowNanos;
    private final LocalProcess process = new LocalProcess(1, () -> 0);
    private final MessageDispatcher dispatcher = new MessageDispatcher(process);
    private final List<Runnable> timers = new ArrayList<>();

    ManualSlotHints(int memberIndex, int memberCount) {
        view = new TestClusterView(memberCount);
        Member local = view.getMembers().get(memberIndex);
        address = local.address();
        process.setIdentity(1, local.id(), 1);
        var endpoint = new PeerNetwork.Endpoint(
                (_, destination, message) -> sentMessages.add(Map.entry(destination, message)), dispatcher);
        var inputs = new SlotHints.Inputs(view, view, this, endpoint, local.id(), () -> AdvertisedPorts.CLUSTER_PORT);
        hints = new SlotHints(this, this, inputs, () -> true, () -> {});
        updateMap();
        advanceClock(Duration.ofMinutes(1));
    }

    /** Computes the map from {@link #view}. */
    void updateMap() {
        hints.getTopology();
    }

    void setShare(int memberIndex, int share) {
        view.setSlotReport(memberIndex, new SlotReport(share, List.of()));
        updateMap();
    }

    NodeAddress getAddress(int memberIndex) {
        return view.getMembers().get(memberIndex).address();
    }

    NodeAddress getMappedNode(int slot) {
        return hints.findView().map().getNode(slot).address();
    }

    void advanceClock(Duration duration) {
        nowNanos += duration.toNanos();
    }

    void runTimers() {
        List<Runnable> dueTimers = List.copyOf(timers);
        timers.clear();
        dueTimers.forEach(Runnable::run);
    }

    void receiveMessage(Sender sender, Message message) {
        WireWriter writer = new WireWriter();
        message.encode(writer);
        dispatcher.dispatch(sender, message.getType(), new WireReader(writer.toByteArray()));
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
    public long getTimeNanos() {
        return nowNanos;
    }

    @Override
    public long getWallTimeMicros() {
        throw new AssertionError("slot hints must not use the wall clock");
    }

    @Override
    public Set<NodeAddress> getDisconnectedPeers() {
        return disconnectedPeers;
    }

    @Override
    public void recordReachable(NodeAddress peer) {}

    @Override
    public void probePeers(List<NodeAddress> peers, Consumer<Set<NodeAddress>> onDone) {
        probedPeers.addAll(peers);
        Set<NodeAddress> refusals =
                peers.stream().filter(refusingPeers::contains).collect(Collectors.toSet());
        disconnectedPeers.addAll(refusals);
        onDone.accept(refusals);
    }

    @Override
    public ProcessStamp getStamp() {
        return process.createStamp();
    }

    @Override
    public FeatureLevel getFeatureLevel() {
        return FeatureLevel.LATEST;
    }

    @Override
    public void reply(Message message) {
        throw new AssertionError("a crash notice has no reply");
    }
}
