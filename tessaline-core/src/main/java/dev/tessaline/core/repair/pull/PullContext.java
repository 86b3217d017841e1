package dev.tessaline.core.repair.pull;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.repair.copy.LocalCopy;
import dev.tessaline.core.repair.pacing.StreamingRate;
import dev.tessaline.core.repair.pacing.Throttle;
import dev.tessaline.core.repair.protocol.PeerRpc;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.time.ClusterClock;

/**
 * What a node needs to merge records from its peers.
 *
 * @param receiveThrottle paces the chunks that the node requests
 * @param loadThrottle bounds the number of open loaders
 */
public record PullContext(
        RepairSettings.Streaming settings,
        Environment environment,
        ClusterClock clusterClock,
        LocalProcess localProcess,
        PeerRpc peers,
        LocalCopy copy,
        StreamingRate rate,
        Throttle receiveThrottle,
        Throttle loadThrottle,
        CorruptFileReporter corruptFiles,
        PullMetrics metrics) {
    public static PullContext create(
            RepairSettings.Streaming settings,
            Environment environment,
            ClusterClock clusterClock,
            LocalProcess localProcess,
            PeerRpc peers,
            LocalCopy copy,
            StreamingRate rate) {
        return new PullContext(
                settings,
                environment,
                clusterClock,
                localProcess,
                peers,
                copy,
                rate,
                new Throttle(environment, settings.maxConcurrentChunks(), rate, copy.getStore()::isBacklogged),
                new Throttle(environment, settings.maxConcurrentChunks(), rate, () -> false),
                new CorruptFileReporter(environment.loop(), peers, copy),
                PullMetrics.register(environment.metrics()));
    }

    /** Returns the size of the next chunk, which is smaller while the node serves clients. */
    public int getChunkBytes() {
        return rate.limitChunkBytes(settings.chunkBytes());
    }

    public long getTimeNanos() {
        return environment.clock().getTimeNanos();
    }
}
