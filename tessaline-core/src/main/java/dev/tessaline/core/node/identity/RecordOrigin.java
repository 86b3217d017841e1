package dev.tessaline.core.node.identity;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.DiskInspection;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Tells whether the local records are of this node's cluster. That is in doubt only for salvaged records, which no metadata
 * describes. Confined to the control loop.
 */
public final class RecordOrigin {
    private static final Duration LABEL_RETRY_DELAY = Duration.ofSeconds(1);

    private final EventLoop loop;
    private final LocalProcess localProcess;
    private final DiskInspection disk;
    private final Supplier<RangeSet> salvagedRangeSource;

    /** @param salvagedRangeSource returns the ranges whose salvaged records are neither erased nor recovered yet */
    public RecordOrigin(
            EventLoop loop, LocalProcess localProcess, DiskInspection disk, Supplier<RangeSet> salvagedRangeSource) {
        this.loop = loop;
        this.localProcess = localProcess;
        this.disk = disk;
        this.salvagedRangeSource = salvagedRangeSource;
    }

    /** Returns whether storage has salvaged records of another cluster than {@code clusterId}. */
    public boolean hasForeignRecords(long clusterId) {
        return !disk.salvagedRanges().isEmpty() && disk.label().clusterId().orElse(clusterId) != clusterId;
    }

    /** Returns the ranges in which this member may hold records of another cluster. */
    public RangeSet findUnidentifiedRanges() {
        return isLabelled() ? RangeSet.EMPTY : salvagedRangeSource.get();
    }

    /** Labels the records of this member, as soon as the feature level allows it and none of them is unidentified. */
    public void startLabelling() {
        if (isLabelled()) {
            return;
        }
        if (localProcess.isActive(FeatureLevel.LEVEL_5)
                && findUnidentifiedRanges().isEmpty()) {
            disk.label().writer().accept(localProcess.getClusterId());
        } else {
            loop.schedule(LABEL_RETRY_DELAY, this::startLabelling);
        }
    }

    private boolean isLabelled() {
        return disk.label().clusterId().equals(OptionalLong.of(localProcess.getClusterId()));
    }
}
