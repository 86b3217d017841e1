package dev.tessaline.core.repair;

import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.repair.pacing.StreamingRate;
import dev.tessaline.core.repair.pacing.Throttle;
import dev.tessaline.core.repair.persistence.CursorTable;
import dev.tessaline.core.repair.persistence.PurgeBoundsTable;
import dev.tessaline.core.repair.protocol.Intervals;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.RecordStore;
import java.util.function.Predicate;

/** The services and the state that the classes of this package share. */
record RepairContext(
        RepairSettings settings,
        Environment environment,
        Rpc rpc,
        ClusterView cluster,
        PublishedRanges publishedRanges,
        RecordStore store,
        RepairMetrics metrics,
        PurgeBoundsTable bounds,
        CursorTable cursors,
        ChangeFeed feed,
        LocalCopy localCopy,
        RangeLoads loads,
        StreamingRate rate,
        Throttle sendThrottle,
        Throttle receiveThrottle,
        Throttle loadThrottle) {
    long getTimeNanos() {
        return environment.clock().getTimeNanos();
    }

    /** Returns the part of {@code ranges} whose local state satisfies {@code predicate}. */
    RangeSet findLocalRanges(RangeSet ranges, Predicate<ReplicaState> predicate) {
        return Intervals.findRanges(
                Intervals.select(publishedRanges.getSnapshot(), ranges), interval -> predicate.test(interval.value()));
    }

    RangeSet findOwnedRanges(RangeSet ranges) {
        return findLocalRanges(ranges, state -> state.role() == Role.OWNER);
    }
}
