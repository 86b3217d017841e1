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
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Lists the members as inputs of the slot map, and decides which of them clients can reach. Confined to the control loop, except
 * for {@link #mayHaveFailed} and {@link #isDisconnected}.
 *
 * <p>A client that loses a node reloads its map at once, before that node is DOWN. So the map also omits the peers to which this
 * node has just lost its own connection, that refuse a new one, or that ignore its polls. A node that is unfit itself may be the cause of a lost
 * connection, and believes only refusals.
 */
final class CandidateTracker {
    /** A pause of two seconds makes a peer miss this many polls. */
    private static final int MAX_MISSED_POLLS = 2;
    /** Limits a node to 200 probes per second, however often clients load the map. */
    private static final Duration PROBE_DELAY_PER_PEER = Duration.ofMillis(5);

    private final EventLoop controlLoop;
    private final ClusterView cluster;
    private final SlotReports reports;
    private final PeerReachability reachability;
    private final NodeId localId;
    private final Map<NodeId, Long> processIds = new HashMap<>();
    private final List<Runnable> probeWaiters = new ArrayList<>();
    private Set<NodeAddress> refusingPeers = Set.of();
    private boolean probeAllowed = true;
    private boolean stopping;
    private volatile Set<NodeAddress> silentPeers = Set.of();

    CandidateTracker(
            EventLoop controlLoop,
            ClusterView cluster,
            SlotReports reports,
            PeerReachability reachability,
            NodeId localId) {
        this.controlLoop = controlLoop;
        this.cluster = cluster;
        this.reports = reports;
        this.reachability = reachability;
        this.localId = localId;
    }

    List<SlotCandidate> refreshCandidates() {
        cluster.getMembers().forEach(this::forgetFailureOfEarlierProcess);
        silentPeers = cluster.getMembers().stream()
                .filter(member -> reports.getMissedPollCount(member.id()) > 0)
                .map(Member::address)
                .collect(Collectors.toSet());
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

    /** Returns whether {@code peer} has missed a poll or lost a connection, which may not have changed the candidates yet. */
    boolean mayHaveFailed(NodeAddress peer) {
        return silentPeers.contains(peer) || isDisconnected(peer);
    }

    boolean isDisconnected(NodeAddress peer) {
        return reachability.getDisconnectedPeers().contains(peer);
    }

    void excludeLocalNode() {
        stopping = true;
    }

    int getLocalShare() {
        return getReport(getLocalMember()).share();
    }

    Member getLocalMember() {
        return Objects.requireNonNull(cluster.getMember(localId));
    }

    /** Runs {@code onDone} after a probe of the peers, or at once if one has just ended. */
    void probePeers(Runnable onDone) {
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

    /** Runs {@code onDone}, after a probe if this node is unfit and has lost a connection. */
    void confirmFailures(Runnable onDone) {
        if (hasNoShare() && !reachability.getDisconnectedPeers().isEmpty()) {
            probePeers(onDone);
        } else {
            refusingPeers = Set.of();
            onDone.run();
        }
    }

    private void forgetFailureOfEarlierProcess(Member member) {
        Long previousProcessId = processIds.put(member.id(), member.processId());
        if (previousProcessId != null && previousProcessId != member.processId()) {
            reachability.recordReachable(member.address());
        }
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
        return getLocalShare() == 0;
    }
}
