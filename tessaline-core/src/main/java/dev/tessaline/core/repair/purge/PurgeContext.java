package dev.tessaline.core.repair.purge;

import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.repair.persistence.PurgeBoundsTable;
import dev.tessaline.core.repair.protocol.PeerRpc;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.time.ClusterClock;

/** What both sides of a purge round need. */
public record PurgeContext(
        RepairSettings settings,
        Environment environment,
        ClusterClock clusterClock,
        PeerRpc peers,
        PublishedRanges publishedRanges,
        RecordStore store,
        PurgeBoundsTable bounds) {}
