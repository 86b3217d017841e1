package dev.tessaline.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collections;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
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

    /** Throws a {@link ClientException} unless the node of {@code client} is a member of the same cluster as the earlier ones. */
    public void checkNode(NodeClient client) {
        Set<String> ids = fetchText(client, "CLUSTER", "NODES")
                .lines()
                .map(line -> line.split(" ", 2)[0])
                .collect(Collectors.toCollection(HashSet::new));
        fetchText(client, "INFO", "cluster")
                .lines()
                .filter(line -> line.startsWith(CLUSTER_ID_FIELD))
                .forEach(ids::add);
        if (ids.size() == 1) {
            throw new ClientException(
                    ClientException.Kind.CONNECTION,
                    "%s lists no other node and no cluster id, so its cluster is unknown; it may be cut off"
                            .formatted(client.getAddress()),
                    null);
        }
        addIds(client, ids);
    }

    private synchronized void addIds(NodeClient client, Set<String> ids) {
        if (firstClient == null) {
            firstClient = client;
        } else if (Collections.disjoint(knownIds, ids)) {
            throw new ClientException(
                    ClientException.Kind.PERMANENT,
                    "%s and %s belong to different clusters; correct --host"
                            .formatted(firstClient.getAddress(), client.getAddress()),
                    null);
        }
        knownIds.addAll(ids);
    }

    private static String fetchText(NodeClient client, Object... command) {
        return new String((byte[]) Objects.requireNonNull(client.executeCommand(command)), UTF_8);
    }
}
