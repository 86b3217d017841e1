package dev.tessaline.core.repair.copy;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.repair.protocol.Intervals;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** For each peer, the ranges that this node votes on and that its descriptors say the peer owns. Computed on demand. */
public final class SharedRanges {
    private final LocalProcess localProcess;
    private final PublishedRanges publishedRanges;
    private final NavigableMap<NodeId, RangeSet> rangesByPeer = new TreeMap<>();
    private RangeSet votingRanges = RangeSet.EMPTY;
    private boolean outdated = true;

    public SharedRanges(LocalProcess localProcess, PublishedRanges publishedRanges) {
        this.localProcess = localProcess;
        this.publishedRanges = publishedRanges;
        publishedRanges.addListener(() -> outdated = true);
    }

    public NavigableMap<NodeId, RangeSet> getRangesByPeer() {
        refreshIfOutdated();
        return Collections.unmodifiableNavigableMap(rangesByPeer);
    }

    public RangeSet getRanges(NodeId peer) {
        refreshIfOutdated();
        return rangesByPeer.getOrDefault(peer, RangeSet.EMPTY);
    }

    public RangeSet getVotingRanges() {
        refreshIfOutdated();
        return votingRanges;
    }

    private void refreshIfOutdated() {
        if (!outdated) {
            return;
        }
        outdated = false;
        votingRanges = publishedRanges.getSnapshot().findRanges(ReplicaState::voting);
        Map<NodeId, List<TokenRange>> listsByPeer = new TreeMap<>();
        for (Interval<ReplicaState> interval : Intervals.select(publishedRanges.getSnapshot(), votingRanges)) {
            for (Entry entry : interval.value().descriptor().entries()) {
                if (!entry.isVoid() && !entry.owner().equals(localProcess.getNodeId())) {
                    listsByPeer
                            .computeIfAbsent(entry.owner(), _ -> new ArrayList<>())
                            .add(interval.range());
                }
            }
        }
        rangesByPeer.clear();
        listsByPeer.forEach((peer, ranges) -> rangesByPeer.put(peer, RangeSet.of(ranges)));
    }
}
