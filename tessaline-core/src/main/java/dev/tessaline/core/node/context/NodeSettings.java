package dev.tessaline.core.node.context;

import dev.tessaline.core.node.identity.Candidate;
import dev.tessaline.core.node.identity.ClusterName;
import dev.tessaline.core.ring.NodeAddress;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one node.
 *
 * @param requiresClusterName whether a blank node needs {@code clusterName}, because it can reach other clusters
 * @param address the client address that the node advertises
 * @param seedSource the first contacts of a blank node, which change with the DNS records of their names
 * @param addressResolver gives the IP addresses that are known so far for an address, without blocking
 * @param weight the number of token sets that the node takes
 * @param replacedName the member whose token sets the node takes when it joins
 * @param spare whether a new member takes no tokens until healing needs it
 */
public record NodeSettings(
        String name,
        String rackName,
        ClusterName clusterName,
        boolean requiresClusterName,
        NodeAddress address,
        Supplier<List<NodeAddress>> seedSource,
        Function<NodeAddress, List<NodeAddress>> addressResolver,
        int tokenLimit,
        int weight,
        @Nullable String replacedName,
        boolean spare,
        ProtocolSettings protocol) {
    public NodeSettings {
        Candidate.checkArguments(name, rackName, tokenLimit, weight);
    }

    /** Returns the present seeds. One of them may be this node under another address. */
    public List<NodeAddress> seeds() {
        return seedSource.get().stream()
                .filter(seed -> !seed.equals(address))
                .distinct()
                .toList();
    }
}
