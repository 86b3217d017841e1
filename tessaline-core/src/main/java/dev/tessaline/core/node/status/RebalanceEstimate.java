package dev.tessaline.core.node.status;

import org.jspecify.annotations.Nullable;

/**
 * One node's part in the rebalance of its rack. Fractions are of all keys.
 *
 * @param receivedBytes an estimate, and the extra disk space that the node needs if it receives all before it sends any
 * @param freeDiskBytes null if the node did not report it
 */
public record RebalanceEstimate(
        String name,
        String rackName,
        double sentFraction,
        double receivedFraction,
        long receivedBytes,
        @Nullable Long freeDiskBytes) {
    public boolean exceedsFreeSpace() {
        return freeDiskBytes != null && receivedBytes > freeDiskBytes;
    }
}
