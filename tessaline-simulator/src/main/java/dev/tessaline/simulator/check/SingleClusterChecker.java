package dev.tessaline.simulator.check;

import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.simulator.environment.Packet;

/** Checks {@link Check#SINGLE_CLUSTER} on the stamp of every message. */
public final class SingleClusterChecker {
    private long firstClusterId = ProcessStamp.NO_CLUSTER;

    public void checkPacket(Packet packet) {
        long clusterId = packet.stamp().clusterId();
        if (firstClusterId == ProcessStamp.NO_CLUSTER) {
            firstClusterId = clusterId;
        } else if (clusterId != ProcessStamp.NO_CLUSTER && clusterId != firstClusterId) {
            throw new CheckFailure(
                    Check.SINGLE_CLUSTER,
                    "%s belongs to cluster %x, but cluster %x exists"
                            .formatted(packet.source(), clusterId, firstClusterId));
        }
    }
}
