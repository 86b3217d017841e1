package dev.tessaline.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.core.ring.NodeAddress;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks that all nodes of a command belong to one cluster, since a node of another may have taken over an address. It needs only
 * the read-only password. Thread-safe.
 */
public final class ClusterIdentity {
    private static final String CLUSTER_ID_FIELD = "tessaline_cluster_id:";

    /** The first node that was checked. It counts even if that node is cut off. */
    private @Nullable CheckedNode firstNode;

    private volatile Consumer<NodeClient> additionalCheck = _ -> {};

    private record CheckedNode(NodeAddress address, String clusterId) {}

    /** Makes every later {@link #checkNode} run {@code check} first, which throws to refuse the node. */
    public void setAdditionalCheck(Consumer<NodeClient> check) {
        additionalCheck = check;
    }

    /**
     * Throws a {@link ClientException} unless the node of {@code client} is a member of the same cluster as the earlier ones. It turns
     * the redirects of the connection off.
     */
    public void checkNode(NodeClient client) {
        additionalCheck.accept(client);
        String clusterId = new String((byte[]) Objects.requireNonNull(client.executeCommand("INFO", "cluster")), UTF_8)
                .lines()
                .filter(line -> line.startsWith(CLUSTER_ID_FIELD))
                .findFirst()
                .orElseThrow(() -> new ClientException(
                        ClientException.Kind.CONNECTION,
                        "%s reports no cluster id; it is starting, is no member, or runs a release before 0.6.0"
                                .formatted(client.getAddress()),
                        null));
        checkClusterId(new CheckedNode(client.getAddress(), clusterId));
        var _ = client.executeCommand("CLIENT", "NO-REDIRECT", "ON");
    }

    private synchronized void checkClusterId(CheckedNode node) {
        if (firstNode == null) {
            firstNode = node;
        } else if (!firstNode.clusterId.equals(node.clusterId)) {
            throw new ClientException(
                    ClientException.Kind.PERMANENT,
                    "%s and %s belong to different clusters; correct --host".formatted(firstNode.address, node.address),
                    null);
        }
    }
}
