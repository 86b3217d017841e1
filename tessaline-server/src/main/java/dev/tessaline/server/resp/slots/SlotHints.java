package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.ring.SlotReports;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.server.resp.slots.SlotView.LocalState;
import dev.tessaline.server.transport.PeerNetwork;
import dev.tessaline.server.transport.PeerReachability;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the slot map in step with membership, liveness and the members' {@link SlotReport}s, for as long as this node has
 * clients. Confined to the control loop, except for the methods that say otherwise.
 */
public final class SlotHints {
    private static final Duration UPDATE_INTERVAL = Duration.ofMillis(250);
    private static final int RECENT_CHANGE_COUNT = 64;

    /** The parts of a member that the slot map is computed from. */
    public record Inputs(
            ClusterView cluster,
            SlotReports reports,
            PeerReachability reachability,
            PeerNetwork.Endpoint controlEndpoint,
            NodeId localId,
            Supplier<AdvertisedPorts> ports) {}

    private final EventLoop controlLoop;
    private final Clock clock;
    private final Inputs inputs;
    private final CrashDetector crashes;
    private final CandidateTracker tracker;
    private final DrainingPeers drainingPeers;
    private final BooleanSupplier hasClients;
    private final Runnable settlementListener;
    private final NodeAddress localAddress;
    private final SlotAssigner assigner = new SlotAssigner();
    private final ConnectionDrain drain = new ConnectionDrain();
    /** The last values of the local slots, the present one last. */
    private final Deque<BitSet> localSlotHistory = new ArrayDeque<>();

    private List<SlotCandidate> candidates = List.of();
    private Set<NodeId> drainingIds = Set.of();
    private SlotMap map;
    private BitSet recentSlots = new BitSet();
    private long localChangeNanos;
    private int localShare = SlotReport.FULL_SHARE;
    private boolean shedding;
    private boolean settlementAnnounced;
    private boolean updateScheduled;
    private @Nullable ClusterTopology topology;
    private volatile @Nullable SlotView view;
    private volatile boolean updateRequested;

    /** {@code settlementListener} runs once the other nodes have had time to learn of a change of the local slots. */
    public SlotHints(
            EventLoop controlLoop,
            Clock clock,
            Inputs inputs,
            BooleanSupplier hasClients,
            Runnable settlementListener) {
        this.controlLoop = controlLoop;
        this.clock = clock;
        this.inputs = inputs;
        this.crashes = new CrashDetector(controlLoop, inputs);
        this.tracker = new CandidateTracker(inputs, crashes);
        this.drainingPeers = new DrainingPeers(inputs);
        this.hasClients = hasClients;
        this.settlementListener = settlementListener;
        this.localAddress = tracker.getLocalMember().address();
        this.map = assignSlots(tracker.refreshCandidates());
    }

    /** Returns null while the map is brought up to date after a time without clients. Any thread may call this method. */
    @Nullable
    SlotView findView() {
        SlotView current = view;
        if (current == null && !updateRequested) {
            updateRequested = true;
            controlLoop.execute(this::startUpdates);
        }
        return current;
    }

    /** Any thread may call this method. */
    NodeAddress getLocalAddress() {
        return localAddress;
    }

    /** Any thread may call this method. */
    public ConnectionDrain getDrain() {
        return drain;
    }

    /** Removes this node from its map, and redirects at once. Call it once the peers know that this node is stopping. */
    public void excludeLocalNode() {
        tracker.excludeLocalNode();
        startUpdates();
    }

    public ClusterTopology getTopology() {
        AdvertisedPorts ports = startUpdates().ports();
        Set<NodeId> currentDrainingIds = drainingPeers.findIds(clock.getTimeNanos());
        if (topology == null || topology.getPorts() != ports || !currentDrainingIds.equals(drainingIds)) {
            drainingIds = currentDrainingIds;
            List<Member> availableMembers = candidates.stream()
                    .filter(candidate -> candidate.available()
                            || drainingIds.contains(candidate.member().id()))
                    .map(SlotCandidate::member)
                    .toList();
            topology = new ClusterTopology(map, availableMembers, tracker.getLocalMember(), ports);
        }
        return topology;
    }

    private SlotView startUpdates() {
        SlotView current = createView();
        view = current;
        updateRequested = false;
        if (!settlementAnnounced && current.isSettled(clock.getTimeNanos())) {
            settlementAnnounced = true;
            settlementListener.run();
        }
        if (!updateScheduled) {
            updateScheduled = true;
            controlLoop.schedule(UPDATE_INTERVAL, this::continueUpdates);
        }
        return current;
    }

    private void continueUpdates() {
        updateScheduled = false;
        if (hasClients.getAsBoolean()) {
            crashes.probeDisconnectedPeers(this::startUpdates);
        } else {
            view = null;
        }
    }

    private SlotView createView() {
        List<SlotCandidate> current = tracker.refreshCandidates();
        if (!current.equals(candidates)) {
            map = assignSlots(current);
        }
        int share = tracker.getLocalShare();
        shedding = share == localShare ? shedding : share < localShare;
        localShare = share;
        return new SlotView(
                map,
                localSlotHistory.getLast(),
                recentSlots,
                localChangeNanos,
                getLocalState(),
                tracker.findSuspectedPeers(),
                candidates.stream().allMatch(tracker::isGossiped),
                inputs.ports().get());
    }

    private LocalState getLocalState() {
        if (tracker.isStopping()) {
            return LocalState.STOPPING;
        }
        return localShare == 0 ? LocalState.DEGRADED : shedding ? LocalState.SHEDDING : LocalState.NORMAL;
    }

    private SlotMap assignSlots(List<SlotCandidate> newCandidates) {
        drainingPeers.recordReplacedCandidates(candidates, clock.getTimeNanos());
        candidates = newCandidates;
        topology = null;
        SlotMap newMap = assigner.assignSlots(inputs.cluster().getTokenMap(), candidates);
        BitSet localSlots = newMap.findSlots(inputs.localId());
        if (!localSlots.equals(localSlotHistory.peekLast())) {
            if (localSlotHistory.size() == RECENT_CHANGE_COUNT) {
                localSlotHistory.removeFirst();
            }
            localSlotHistory.add(localSlots);
            recentSlots = new BitSet();
            localSlotHistory.forEach(recentSlots::or);
            localChangeNanos = clock.getTimeNanos();
            settlementAnnounced = false;
        }
        return newMap;
    }
}
