package dev.tessaline.simulator.node;

import dev.tessaline.core.liveness.MembershipSettings;
import dev.tessaline.core.node.context.ProtocolSettings;
import dev.tessaline.core.ownership.settings.OwnershipSettings;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.replication.context.ReplicationSettings;

/**
 * The settings that all nodes of a simulated cluster share.
 *
 * @param seedCount how many of the oldest nodes a starting process gets as seeds
 */
public record ClusterSettings(int tokenCount, int dataLoopCount, int seedCount, ProtocolSettings protocol) {
    private static final long NODE_MEMORY_BYTES = 2 << 20;

    /** The product's protocol settings, with small buffers and few tokens. */
    public static final ClusterSettings DEFAULT = new ClusterSettings(
            4,
            2,
            3,
            new ProtocolSettings(
                    MembershipSettings.DEFAULT,
                    OwnershipSettings.DEFAULT,
                    ReplicationSettings.DEFAULT,
                    RepairSettings.DEFAULT.fitToMemory(NODE_MEMORY_BYTES)));

    public ClusterSettings withTokenCount(int newTokenCount) {
        return new ClusterSettings(newTokenCount, dataLoopCount, seedCount, protocol);
    }

    public ClusterSettings withProtocol(ProtocolSettings newProtocol) {
        return new ClusterSettings(tokenCount, dataLoopCount, seedCount, newProtocol);
    }
}
