package dev.tessaline.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collections;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks that all nodes of a command belong to one cluster, since a node of another may have taken over an address. It needs only
 * the read-only password. Thread-safe.
 */
public final class ClusterIdentity {
    private static final String CLUSTER_ID_FIELD = "tessaline_cluster_id:";

    /** The cluster id, and the node ids, by which nodes of release 0.5.0 or earlier are compared. */
    private final Set<String> knownIds = new HashSet<>();

    private @Nullable NodeClient firstClient;

    /** The first node with a cluster id, and that id. It counts even if that node is cut off. */
    private Map.@Nullable Entry<NodeClient, String> firstClusterId;

    private volatile Consumer<NodeClient> additionalCheck = _ -> {};

    /** Makes every later {@link #checkNode} run {@code check} first, which throws to refuse the node. */
    public void setAdditionalCheck(Consumer<NodeClient> check) {
        additionalCheck = check;
    }

    /** Throws a {@link ClientException} unless the node of {@code client} is a member of the same cluster as the earlier ones. It turns the redirects of the connection off. */
    public void checkNode(NodeClient client) {
        additionalCheck.accept(client);
        Set<String> ids = fetchText(client, "CLUSTER", "NODES")
                .lines()
                .map(line -> line.split(" ", 2)[0])
                .collect(Collectors.toCollection(HashSet::new));
        fetchText(client, "INFO", "cluster")
                .lines()
                .filter(line -> line.startsWith(CLUSTER_ID_FIELD))
                .forEach(clusterId -> {
                    checkClusterId(client, clusterId);
                    ids.add(clusterId);
                });
        if (ids.size() == 1) {
            throw new ClientException(
                    ClientException.Kind.CONNECTION,
                    "%s lists no other node and no cluster id, so its cluster is unknown; it may be cut off"
                            .formatted(client.getAddress()),
                    null);
        }
        var _ = client.executeCommand("CLIENT", "NO-REDIRECT", "ON");
        if (!hasAnyId(ids)) {
            // A cut-off node may list none of the others. It fails this read, and so is not compared.
            var _ = client.executeCommand("EXISTS", "tessaline-probe:" + UUID.randomUUID());
        }
        addIds(client, ids);
    }

    private synchronized void checkClusterId(NodeClient client, String clusterId) {
        if (firstClusterId == null) {
            firstClusterId = Map.entry(client, clusterId);
        } else if (!firstClusterId.getValue().equals(clusterId)) {
            throw createMismatchError(firstClusterId.getKey(), client);
        }
    }

    private synchronized boolean hasAnyId(Set<String> ids) {
        return !Collections.disjoint(knownIds, ids);
    }

    private static ClientException createMismatchError(NodeClient first, NodeClient second) {
        return new ClientException(
                ClientException.Kind.PERMANENT,
                "%s and %s belong to different clusters; correct --host"
                        .formatted(first.getAddress(), second.getAddress()),
                null);
    }

    private synchronized void addIds(NodeClient client, Set<String> ids) {
        if (firstClient == null) {
            firstClient = client;
        } else if (!hasAnyId(ids)) {
            throw createMismatchError(firstClient, client);
        }
        knownIds.addAll(ids);
    }

    private static String fetchText(NodeClient client, Object... command) {
        return new String((byte[]) Objects.requireNonNull(client.executeCommand(command)), UTF_8);
    }
}
