package dev.tessaline.server.exchange;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.server.client.ClientSettings;
import dev.tessaline.server.client.ClusterIdentity;
import dev.tessaline.server.client.RetryingPipeline;
import java.util.List;

/** The nodes that coordinate an export or import, and the number of connections that it spreads over them. */
public record TransferSettings(
        List<NodeAddress> addresses, ClientSettings clientSettings, int connectionCount, ClusterIdentity cluster) {
    RetryingPipeline createPipeline(int connectionIndex) {
        return new RetryingPipeline(addresses, connectionIndex, clientSettings, cluster);
    }
}
