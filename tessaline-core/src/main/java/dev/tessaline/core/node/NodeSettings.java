package dev.tessaline.core.node;

import dev.tessaline.core.node.identity.Candidate;
import dev.tessaline.core.node.identity.ClusterName;
import dev.tessaline.core.ring.NodeAddress;
import java.util.List;

/**
 * The configuration of one node.
 *
 * @param address the client address that the node advertises
 * @param seeds the first contacts of a blank node
 */
public record NodeSettings(
        String name,
        String rackName,
        ClusterName clusterName,
        NodeAddress address,
        List<NodeAddress> seeds,
        int tokenCount,
        ProtocolSettings protocol) {
    public NodeSettings {
        Candidate.checkArguments(name, rackName, tokenCount);
        seeds = seeds.stream().filter(seed -> !seed.equals(address)).distinct().toList();
    }
}
