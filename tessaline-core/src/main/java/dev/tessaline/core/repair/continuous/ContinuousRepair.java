package dev.tessaline.core.repair.continuous;

import dev.tessaline.core.repair.copy.SharedRanges;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Polls the peers in turn. An idle node polls one per tick, whatever their number. Writes speed the polling up, so that
 * each peer is visited while its recent changes and this node's fingerprints are still in memory.
 */
public final class ContinuousRepair {
    /** The visits to each peer while local writes fill the {@link ChangeLogServer} once. */
    private static final int VISITS_PER_TURNOVER = 6;

    /** Idle ticks are one interval longer per this many peers, since large clusters have a tight idle budget. */
    private static final int PEERS_PER_IDLE_INTERVAL = 16;

    /** They also grow by one interval per this many successive ticks without a local write. */
    private static final int WRITELESS_TICKS_PER_INTERVAL = 8;

    private static final int MAX_IDLE_INTERVALS = 5;
    private static final int MAX_CONCURRENT_POLLS = 32;
    private static final int TICKS_PER_CURSOR_SAVE = 10;

    private final PullContext context;
    private final Duration pollInterval;
    private final SharedRanges sharedRanges;
    private final BooleanSupplier transferring;
    private final Map<NodeId, PeerFollower> followers = new TreeMap<>();
    private final List<PeerFollower> runningPolls = new ArrayList<>();
    private NodeId lastPolledPeer;
    private double lastTurnoverCount;
    private long tickCount;
    private long lastMergeCount;
    private long writelessTickCount;
    private int urgentPollCount;
    private boolean rangesChanged = true;
    private boolean savingCursors;

    public ContinuousRepair(
            PullContext context, Duration pollInterval, SharedRanges sharedRanges, BooleanSupplier transferring) {
        this.context = context;
        this.pollInterval = pollInterval;
        this.sharedRanges = sharedRanges;
        this.transferring = transferring;
        this.lastPolledPeer = new NodeId(context.environment().random().nextLong());
    }

    public void start() {
        Metrics metrics = context.environment().metrics();
        metrics.registerGauge(
                "repair_lag_seconds",
                "Time since this node last held every write of its least recently repaired peer",
                this::getLagSeconds);
        metrics.registerGauge(
                "repair_uncompared_peers",
                "Peers with shared ranges that await a full comparison",
                this::countUncomparedPeers);
        context.copy().getPublishedRanges().addListener(() -> rangesChanged = true);
        scheduleTick(1);
    }

    private void scheduleTick(int intervalCount) {
        context.environment().loop().schedule(pollInterval.multipliedBy(intervalCount), this::runTick);
    }

    private void runTick() {
        if (++tickCount % TICKS_PER_CURSOR_SAVE == 0) {
            pruneIfRangesChanged();
            saveCursors();
        }
        context.copy().getFeed().markNewChanges();
        pollNextPeers();
    }

    private void pollNextPeers() {
        runningPolls.removeIf(follower -> !follower.isPolling());
        NavigableMap<NodeId, RangeSet> rangesByPeer = sharedRanges.getRangesByPeer();
        double visitsPerPeer = (context.copy().getFeed().getTurnoverCount() - lastTurnoverCount) * VISITS_PER_TURNOVER;
        lastTurnoverCount = context.copy().getFeed().getTurnoverCount();
        int pollCount = (int) Math.min(rangesByPeer.size(), 1 + visitsPerPeer * rangesByPeer.size());
        for (int index = 0; index < pollCount && runningPolls.size() < MAX_CONCURRENT_POLLS; index++) {
            lastPolledPeer =
                    Objects.requireNonNullElse(rangesByPeer.higherKey(lastPolledPeer), rangesByPeer.firstKey());
            pollPeer(lastPolledPeer);
        }
        // One missed write suggests more, so it earns a whole turn at full speed.
        long mergeCount = context.copy().getMergeCount();
        urgentPollCount = mergeCount != lastMergeCount ? rangesByPeer.size() : Math.max(0, urgentPollCount - pollCount);
        lastMergeCount = mergeCount;
        boolean idle = visitsPerPeer * rangesByPeer.size() < 1 && urgentPollCount == 0;
        writelessTickCount = idle && visitsPerPeer == 0 ? writelessTickCount + 1 : 0;
        long intervalCount =
                1 + rangesByPeer.size() / PEERS_PER_IDLE_INTERVAL + writelessTickCount / WRITELESS_TICKS_PER_INTERVAL;
        scheduleTick(idle ? (int) Math.min(MAX_IDLE_INTERVALS, intervalCount) : 1);
    }

    private void pollPeer(NodeId peer) {
        PeerFollower follower = followers.computeIfAbsent(
                peer, _ -> new PeerFollower(context, pollInterval, peer, this::canStartComparison));
        if (!follower.isPolling() && context.peers().cluster().isUp(peer)) {
            runningPolls.add(follower);
            follower.poll(sharedRanges.getRanges(peer));
        }
    }

    /** Comparisons scan whole ranges, so they run one at a time and give way to transfers. */
    private boolean canStartComparison() {
        return !transferring.getAsBoolean() && runningPolls.stream().noneMatch(PeerFollower::isComparing);
    }

    private void pruneIfRangesChanged() {
        if (!rangesChanged) {
            return;
        }
        // A poll that began before the change may still add a cursor.
        rangesChanged = runningPolls.stream().anyMatch(PeerFollower::isPolling);
        // Where this node does not vote yet, transfers are creating the cursors that it will need.
        context.copy()
                .getCursors()
                .removeCursorsOfAllPeers((peer, ranges) ->
                        ranges.subtract(sharedRanges.getRanges(peer)).intersect(sharedRanges.getVotingRanges()));
        followers
                .entrySet()
                .removeIf(entry -> !entry.getValue().isPolling()
                        && sharedRanges.getRanges(entry.getKey()).isEmpty());
    }

    /** A failed save is harmless: the cursors stay dirty, and an older cursor only repeats work. */
    private void saveCursors() {
        if (!savingCursors) {
            savingCursors = true;
            context.copy().getCursors().save(_ -> savingCursors = false);
        }
    }

    private double getLagSeconds() {
        return (double) followers.values().stream()
                        .mapToLong(PeerFollower::getLagNanos)
                        .max()
                        .orElse(0)
                / 1e9;
    }

    private double countUncomparedPeers() {
        return (double) sharedRanges.getRangesByPeer().entrySet().stream()
                .filter(entry -> !context.copy()
                        .getCursors()
                        .findUncoveredRanges(entry.getKey(), entry.getValue())
                        .isEmpty())
                .count();
    }
}
