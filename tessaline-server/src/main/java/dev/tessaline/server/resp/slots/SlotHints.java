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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the slot map in step with membership, liveness and the members' {@link SlotReport}s, for as long as this node has
 * clients. Confined to the control loop, except for the methods that say otherwise.
 *
 * <p>A client that loses a node reloads its map at once, before that node is DOWN. So the map also omits the peers to which this
 * node has just lost its own connection, that refuse a new one, or that ignore its polls. A node that is unfit itself may be the cause of a lost
 * connection, and believes only refusals.
 */
public final class SlotHints {
    private static final Duration UPDATE_INTERVAL = Duration.ofMillis(250);
    /** By then, a redirected client gets the new map from whichever node it asks. */
    private static final Duration SETTLING_TIME = Duration.ofMillis(1250);
    /** A node that reduces its own share tells its peers directly, and its clients should not wait. */
    private static final Duration SHEDDING_SETTLING_TIME = Duration.ofMillis(500);

    private static final Duration SETTLING_TIME_PER_MEMBER = Duration.ofMillis(2);
    /** A pause of two seconds makes a peer miss this many polls. */
    private static final int MAX_MISSED_POLLS = 2;
    /** Limits a node to 200 probes per second, however often clients load the map. */
    private static final Duration PROBE_DELAY_PER_PEER = Duration.ofMillis(5);

    private final EventLoop controlLoop;
    private final ClusterView cluster;
    private final SlotReports reports;
    private final PeerReachability reachability;
    private final NodeId localId;
    private final BooleanSupplier hasClients;
    private final Map<NodeId, Long> processIds = new HashMap<>();
    private final List<Runnable> probeWaiters = new ArrayList<>();
    private Set<NodeAddress> refusingPeers = Set.of();
    private boolean probeAllowed = true;
    private boolean updateScheduled;
    private boolean stopping;
    private List<SlotCandidate> candidates;
    private ClusterTopology topology;
    private volatile HintHistory history;
    /** The history up to the newest map that has settled, or null if no client may be redirected. */
    private volatile @Nullable HintHistory settledHistory;

    private volatile Set<NodeAddress> silentPeers = Set.of();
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
        this.reports = reports;
        this.reachability = reachability;
        this.localId = localId;
        this.hasClients = hasClients;
        this.candidates = listCandidates();
        this.history = new HintHistory(SlotAssigner.assignSlots(cluster.getTokenMap(), candidates), localId);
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
                && (isUnfit()
                        || !(silentPeers.contains(target)
                                || reachability.getDisconnectedPeers().contains(target)));
    }

    /** Returns whether this node reports that it should get no requests. Any thread may call this method. */
    public boolean isUnfit() {
        return localShare == 0;
    }

    /** Removes this node from its map, and redirects at once. Call it once the peers know that this node is stopping. */
    public void excludeLocalNode() {
        stopping = true;
        startUpdates();
        settledHistory = history;
    }

    /** Passes the present topology to {@code action}, after a probe of its nodes unless one has just ended. */
    public void loadTopology(Consumer<ClusterTopology> action) {
        probePeers(() -> {
            startUpdates();
            action.accept(topology);
        });
    }

    private void probePeers(Runnable onDone) {
        if (!probeAllowed) {
            onDone.run();
            return;
        }
        probeWaiters.add(onDone);
        if (probeWaiters.size() > 1) {
            return;
        }
        List<NodeAddress> peers = cluster.getMembers().stream()
                .filter(member -> !member.id().equals(localId) && !reports.isReportedDown(member.id()))
                .map(Member::address)
                .toList();
        reachability.probePeers(peers, refusals -> {
            refusingPeers = refusals;
            probeAllowed = false;
            controlLoop.schedule(PROBE_DELAY_PER_PEER.multipliedBy(peers.size()), () -> probeAllowed = true);
            probeWaiters.forEach(Runnable::run);
            probeWaiters.clear();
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
        if (!hasClients.getAsBoolean()) {
            updating = false;
        } else if (hasNoShare() && !reachability.getDisconnectedPeers().isEmpty()) {
            probePeers(this::startUpdates);
        } else {
            refusingPeers = Set.of();
            startUpdates();
        }
    }

    private void updateMap() {
        cluster.getMembers().forEach(this::forgetFailureOfEarlierProcess);
        List<SlotCandidate> current = listCandidates();
        boolean changed = !current.equals(candidates);
        if (changed) {
            candidates = current;
            history = history.withMap(SlotAssigner.assignSlots(cluster.getTokenMap(), candidates));
            topology = createTopology();
        }
        int share = getReport(getLocalMember()).share();
        Duration settlingTime = share < localShare ? SHEDDING_SETTLING_TIME : SETTLING_TIME;
        localShare = share;
        silentPeers = cluster.getMembers().stream()
                .filter(member -> reports.getMissedPollCount(member.id()) > 0)
                .map(Member::address)
                .collect(Collectors.toSet());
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

    private void forgetFailureOfEarlierProcess(Member member) {
        Long previousProcessId = processIds.put(member.id(), member.processId());
        if (previousProcessId != null && previousProcessId != member.processId()) {
            reachability.recordReachable(member.address());
        }
    }

    private List<SlotCandidate> listCandidates() {
        Set<NodeAddress> failedPeers = hasNoShare() ? refusingPeers : reachability.getDisconnectedPeers();
        int maxMissedPolls = hasNoShare() ? Integer.MAX_VALUE : MAX_MISSED_POLLS;
        List<SlotCandidate> current = listCandidates(member -> member.id().equals(localId)
                ? !stopping
                : !reports.isReportedDown(member.id())
                        && !failedPeers.contains(member.address())
                        && reports.getMissedPollCount(member.id()) <= maxMissedPolls);
        return current.stream().anyMatch(SlotCandidate::available)
                ? current
                : listCandidates(member -> member.id().equals(localId));
    }

    private List<SlotCandidate> listCandidates(Predicate<Member> isAvailable) {
        return cluster.getMembers().stream()
                .filter(member -> !member.state().isDeparted() || member.id().equals(localId))
                .map(member -> new SlotCandidate(member, getReport(member), isAvailable.test(member)))
                .toList();
    }

    private SlotReport getReport(Member member) {
        return Objects.requireNonNullElse(cluster.findSlotReport(member.id()), SlotReport.getDefault(member));
    }

    private boolean hasNoShare() {
        return getReport(getLocalMember()).share() == 0;
    }

    private ClusterTopology createTopology() {
        List<Member> available = candidates.stream()
                .filter(SlotCandidate::available)
                .map(SlotCandidate::member)
                .toList();
        return new ClusterTopology(history.getSlotMap(), available, getLocalMember());
    }

    private Member getLocalMember() {
        return Objects.requireNonNull(cluster.getMember(localId));
    }
}
