package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.ring.SlotReports;
import dev.tessaline.server.transport.PeerReachability;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Lists the members as inputs of the slot map, and decides which of them clients can reach. Confined to the control loop.
 *
 * <p>A client that loses a node reloads its map at once, before that node is DOWN. So the map also omits the peers to which this
 * node has just lost its own connection, that refuse a new one, or that ignore its polls. A node that is degraded itself may be the cause of a lost
 * connection, and believes only refusals.
 */
final class CandidateTracker {
    /** A pause of two seconds makes a peer miss this many polls. */
    private static final int MAX_MISSED_POLLS = 2;

    private final ClusterView cluster;
    private final SlotReports reports;
    private final PeerReachability reachability;
    private final NodeId localId;
    private final Map<NodeId, Long> processIds = new HashMap<>();
    private final CrashDetector crashes;
    private boolean stopping;

    CandidateTracker(SlotHints.Inputs inputs, CrashDetector crashes) {
        this.cluster = inputs.cluster();
        this.reports = inputs.reports();
        this.reachability = inputs.reachability();
        this.localId = inputs.localId();
        this.crashes = crashes;
    }

    List<SlotCandidate> refreshCandidates() {
        cluster.getMembers().forEach(this::forgetFailureOfEarlierProcess);
        Set<NodeAddress> failedPeers = hasNoShare() ? crashes.getRefusingPeers() : reachability.getDisconnectedPeers();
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

    /** Returns the members that have missed a poll or lost a connection, which may not have changed the candidates yet. */
    Set<NodeId> findSuspectedPeers() {
        Set<NodeAddress> disconnectedPeers = reachability.getDisconnectedPeers();
        return cluster.getMembers().stream()
                .filter(member ->
                        reports.getMissedPollCount(member.id()) > 0 || disconnectedPeers.contains(member.address()))
                .map(Member::id)
                .collect(Collectors.toSet());
    }

    /** Returns false if only this node's own observations make {@code candidate} unavailable. */
    boolean isGossiped(SlotCandidate candidate) {
        return candidate.available()
                || reports.isReportedDown(candidate.member().id());
    }

    boolean isStopping() {
        return stopping;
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
