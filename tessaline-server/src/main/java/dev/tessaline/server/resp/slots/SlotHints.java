package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.ring.SlotReports;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.server.transport.PeerReachability;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the slot map in step with membership, liveness and the members' {@link SlotReport}s, for as long as this node has
 * clients. Confined to the control loop, except for the methods that say otherwise.
 */
public final class SlotHints {
    private static final Duration UPDATE_INTERVAL = Duration.ofMillis(250);
    /** By then, a redirected client gets the new map from whichever node it asks. */
    private static final Duration SETTLING_TIME = Duration.ofMillis(1250);
    /** A node that reduces its own share tells its peers directly, and its clients should not wait. */
    private static final Duration SHEDDING_SETTLING_TIME = Duration.ofMillis(500);

    private static final Duration SETTLING_TIME_PER_MEMBER = Duration.ofMillis(2);

    private final EventLoop controlLoop;
    private final ClusterView cluster;
    private final CandidateTracker tracker;
    private final NodeId localId;
    private final BooleanSupplier hasClients;
    private boolean updateScheduled;
    private List<SlotCandidate> candidates;
    private ClusterTopology topology;
    private volatile HintHistory history;
    /** The history up to the newest map that has settled, or null if no client may be redirected. */
    private volatile @Nullable HintHistory settledHistory;

    private volatile Set<NodeAddress> availableAddresses;
    private volatile int localShare = SlotReport.FULL_SHARE;
    private volatile boolean updating;
    private volatile boolean updateRequested;

    public SlotHints(
            EventLoop controlLoop,
            ClusterView cluster,
            SlotReports reports,
            PeerReachability reachability,
            NodeId localId,
            BooleanSupplier hasClients) {
        this.controlLoop = controlLoop;
        this.cluster = cluster;
        this.tracker = new CandidateTracker(controlLoop, cluster, reports, reachability, localId);
        this.localId = localId;
        this.hasClients = hasClients;
        this.candidates = tracker.refreshCandidates();
        this.history = new HintHistory(SlotAssigner.assignSlots(cluster.getTokenMap(), candidates), localId);
        this.availableAddresses = collectAvailableAddresses();
        this.topology = createTopology();
    }

    /** Returns null while the map is brought up to date after a time without clients. Any thread may call this method. */
    public @Nullable HintHistory findHistory() {
        if (updating) {
            return history;
        }
        if (!updateRequested) {
            updateRequested = true;
            controlLoop.execute(this::startUpdates);
        }
        return null;
    }

    /**
     * Returns whether a client may be redirected to {@code target} for {@code slot}. Any thread may call this method.
     *
     * <p>Both the newest and the settled map must name it. It has computed the settled map too, and can redirect the client again
     * only by a later one, so redirects form no cycle. A peer that may have failed is excluded: if it is cut off, it sends its clients here.
     */
    public boolean isSettledTarget(int slot, NodeAddress target) {
        HintHistory settled = settledHistory;
        HintHistory newest = history;
        return settled != null
                && !newest.wasLocalSince(slot, settled.getVersion())
                && settled.getAddress(slot).equals(target)
                && newest.getAddress(slot).equals(target)
                && (isUnfit() || !tracker.mayHaveFailed(target));
    }

    /** Returns whether the newest map omits {@code peer} as failed or departed. Any thread may call this method. */
    public boolean isGone(NodeAddress peer) {
        return !availableAddresses.contains(peer) || (!isUnfit() && tracker.isDisconnected(peer));
    }

    /** Returns whether this node reports that it should get no requests. Any thread may call this method. */
    public boolean isUnfit() {
        return localShare == 0;
    }

    /** Removes this node from its map, and redirects at once. Call it once the peers know that this node is stopping. */
    public void excludeLocalNode() {
        tracker.excludeLocalNode();
        startUpdates();
        settledHistory = history;
    }

    /** Passes the present topology to {@code action}, after a probe of its nodes unless one has just ended. */
    public void loadTopology(Consumer<ClusterTopology> action) {
        tracker.probePeers(() -> {
            startUpdates();
            action.accept(topology);
        });
    }

    private void startUpdates() {
        updateMap();
        updating = true;
        updateRequested = false;
        if (!updateScheduled) {
            updateScheduled = true;
            controlLoop.schedule(UPDATE_INTERVAL, this::continueUpdates);
        }
    }

    private void continueUpdates() {
        updateScheduled = false;
        if (hasClients.getAsBoolean()) {
            tracker.confirmFailures(this::startUpdates);
        } else {
            updating = false;
        }
    }

    private void updateMap() {
        List<SlotCandidate> current = tracker.refreshCandidates();
        boolean changed = !current.equals(candidates);
        if (changed) {
            candidates = current;
            availableAddresses = collectAvailableAddresses();
            history = history.withMap(SlotAssigner.assignSlots(cluster.getTokenMap(), candidates));
            topology = createTopology();
        }
        int share = tracker.getLocalShare();
        Duration settlingTime = share < localShare ? SHEDDING_SETTLING_TIME : SETTLING_TIME;
        localShare = share;
        // Until this node reports, some peers may run a release with other maps, and would send a client back.
        if ((changed || settledHistory == null) && cluster.findSlotReport(localId) != null) {
            HintHistory newest = history;
            controlLoop.schedule(
                    settlingTime.plus(SETTLING_TIME_PER_MEMBER.multipliedBy(candidates.size())),
                    () -> settleMap(newest));
        }
    }

    private void settleMap(HintHistory candidate) {
        HintHistory settled = settledHistory;
        if (settled == null || candidate.getVersion() > settled.getVersion()) {
            settledHistory = candidate;
        }
    }

    private ClusterTopology createTopology() {
        return new ClusterTopology(
                history.getSlotMap(), streamAvailableMembers().toList(), tracker.getLocalMember());
    }

    private Set<NodeAddress> collectAvailableAddresses() {
        return streamAvailableMembers().map(Member::address).collect(Collectors.toUnmodifiableSet());
    }

    private Stream<Member> streamAvailableMembers() {
        return candidates.stream().filter(SlotCandidate::available).map(SlotCandidate::member);
    }
}
