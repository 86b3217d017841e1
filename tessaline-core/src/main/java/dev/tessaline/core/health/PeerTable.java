package dev.tessaline.core.health;

import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.runtime.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What this node has observed of the present process of each peer. The failure detector and the probes write it, and
 * readiness, status, slot assignment, removal and healing read it. Confined to the control loop.
 *
 * <p>Missing or expired evidence means unknown: such a peer is neither answering nor unreachable. A row ends with its
 * process.
 */
public final class PeerTable {
    /** Two rounds of the {@link PeerStatusExchange}. */
    private static final long REPLY_VALIDITY_NANOS = Duration.ofSeconds(4).toNanos();

    /** A longer time without a finished probe, as in a pause of this process, may have hidden a reply. */
    private static final long TIMEOUT_VALIDITY_NANOS = Duration.ofSeconds(10).toNanos();

    private final Clock clock;
    private final ClusterView view;
    private final BooleanSupplier isIsolated;
    private final Map<NodeId, PeerRecord> records = new TreeMap<>();
    private final List<Predicate<Member>> watchConditions = new ArrayList<>();

    /** While {@code isIsolated} holds, the silence of a peer is no evidence. */
    public PeerTable(Clock clock, ClusterView view, BooleanSupplier isIsolated) {
        this.clock = clock;
        this.view = view;
        this.isIsolated = isIsolated;
        view.addListener(this::recordLivenessStates);
    }

    /** Has every DOWN member that meets {@code condition} probed in each round of the {@link PeerStatusExchange}. */
    public void watchPeers(Predicate<Member> condition) {
        watchConditions.add(condition);
    }

    /** Returns how long {@code id} has been DOWN in this node's view, or zero. That rests on datagrams alone. */
    public Duration getDownDuration(NodeId id) {
        PeerRecord peer = records.get(id);
        return peer == null || peer.downSinceNanos == null
                ? Duration.ZERO
                : Duration.ofNanos(clock.getTimeNanos() - peer.downSinceNanos);
    }

    /** Returns whether {@code id} is DOWN, and has not answered this node's latest TCP probe. */
    public boolean isUnreachable(NodeId id) {
        return findOutage(records.get(id)) != null;
    }

    /**
     * Returns how long {@code id} has been {@linkplain #isUnreachable unreachable} without a gap in the evidence, or
     * zero. Only a {@linkplain #watchPeers watched} member is certain to be probed.
     */
    public Duration getUnreachableDuration(NodeId id) {
        PeerRecord.Outage outage = findOutage(records.get(id));
        return outage == null ? Duration.ZERO : Duration.ofNanos(outage.lastTimeoutNanos() - outage.startNanos());
    }

    /** Returns the peers that are known to vote on some range, and that are UP or answer over TCP. */
    public List<Member> listVoters() {
        return records.values().stream()
                .filter(peer -> peer.voting && (view.isUp(peer.member.id()) || isAnswering(peer)))
                .map(peer -> peer.member)
                .toList();
    }

    /** Returns whether a peer that is DOWN answers over TCP, so that the verdicts do not show which members run. */
    public boolean hasRefutedVerdict() {
        return records.values().stream()
                .anyMatch(peer -> isAnswering(peer) && peer.downReplyCount > 0 && !view.isUp(peer.member.id()));
    }

    /** Records that {@code peer} has reached this process at its advertised address. */
    public void recordReachedBy(Member peer) {
        getRecord(peer).reachesLocalProcess = true;
    }

    public boolean wasReachedBy(NodeId id) {
        PeerRecord peer = records.get(id);
        return peer != null && peer.reachesLocalProcess;
    }

    /** Records a poll for load samples. It ends the series of missed polls of every peer but {@code silentPeers}. */
    public void recordLoadPoll(Set<Member> silentPeers) {
        List<PeerRecord> silentRecords =
                silentPeers.stream().map(this::getRecord).toList();
        records.values()
                .forEach(peer -> peer.missedPollCount = silentRecords.contains(peer) ? peer.missedPollCount + 1 : 0);
    }

    public int getMissedPollCount(NodeId id) {
        PeerRecord peer = records.get(id);
        return peer == null ? 0 : peer.missedPollCount;
    }

    /** Returns the row of {@code peer}. That of a process that has been succeeded is not part of the table. */
    PeerRecord getRecord(Member peer) {
        return isCurrent(peer) ? records.computeIfAbsent(peer.id(), _ -> new PeerRecord(peer)) : new PeerRecord(peer);
    }

    boolean isWatched(Member peer) {
        return isDown(peer.id()) && watchConditions.stream().anyMatch(condition -> condition.test(peer));
    }

    boolean isAnswering(PeerRecord peer) {
        return peer.lastReplyNanos != null && clock.getTimeNanos() - peer.lastReplyNanos < REPLY_VALIDITY_NANOS;
    }

    /** Records the reply to a TCP probe. */
    void recordReply(PeerRecord peer) {
        peer.lastReplyNanos = clock.getTimeNanos();
        peer.outage = null;
    }

    /** Records that the TCP probe of {@code requestNanos} has timed out. */
    void recordTimeout(PeerRecord peer, long requestNanos) {
        long nowNanos = clock.getTimeNanos();
        if (peer.downSinceNanos == null
                || nowNanos - requestNanos > TIMEOUT_VALIDITY_NANOS
                || (peer.lastReplyNanos != null && peer.lastReplyNanos - requestNanos >= 0)) {
            return;
        }
        PeerRecord.Outage outage = findOutage(peer);
        long startNanos = requestNanos + Math.max(0, peer.downSinceNanos - requestNanos);
        peer.outage = new PeerRecord.Outage(outage == null ? startNanos : outage.startNanos(), nowNanos);
    }

    private PeerRecord.@Nullable Outage findOutage(@Nullable PeerRecord peer) {
        return peer != null
                        && peer.outage != null
                        && clock.getTimeNanos() - peer.outage.lastTimeoutNanos() <= TIMEOUT_VALIDITY_NANOS
                ? peer.outage
                : null;
    }

    private void recordLivenessStates() {
        records.values().removeIf(peer -> !isCurrent(peer.member));
        for (PeerRecord peer : records.values()) {
            peer.voting &= !isSpare(peer);
            if (peer.downSinceNanos != null && !isDown(peer.member.id())) {
                peer.downSinceNanos = null;
                peer.outage = null;
            }
        }
        for (Member member : view.getMembers()) {
            if (!member.state().isDeparted() && isDown(member.id())) {
                PeerRecord peer = getRecord(member);
                peer.downSinceNanos = peer.downSinceNanos == null ? clock.getTimeNanos() : peer.downSinceNanos;
            }
        }
    }

    /** A process that healing has replaced stops voting without ending. */
    boolean isSpare(PeerRecord peer) {
        Member latest = view.getMember(peer.member.id());
        return latest != null && latest.state() == NodeState.SPARE;
    }

    private boolean isDown(NodeId id) {
        return !view.isUp(id) && !isIsolated.getAsBoolean();
    }

    private boolean isCurrent(Member peer) {
        Member latest = view.getMember(peer.id());
        return latest != null
                && latest.processId() == peer.processId()
                && !latest.state().isDeparted();
    }
}
