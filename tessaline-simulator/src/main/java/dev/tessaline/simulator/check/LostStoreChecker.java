package dev.tessaline.simulator.check;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.node.NodeObserver;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks {@link Check#LOST_STORE} for one token, against every timing that a store could have had.
 *
 * <p>At the first and the last instant of each state in which a node accepts stores, the checker puts a marker on that
 * node's disk: a record with a key of its own, which stands for a store that arrived just then. The product streams,
 * repairs and deletes markers like any record. A set of markers whose states satisfy the store rule stands for one
 * acknowledged write, so every query quorum must hold at least one of them.
 */
public final class LostStoreChecker implements NodeObserver {
    /** Above every purged round, as the version of a store that the replicas accept is. */
    private static final Version MARKER_VERSION = new Version(2 * SimulatedHost.START_WALL_TIME_MICROS, 0);

    private final NodeRegistry nodes;
    private final long token;
    private final List<Marker> markers = new ArrayList<>();
    private List<Vote> votes;

    private record Marker(Key key, Vote vote) {}

    public LostStoreChecker(NodeRegistry nodes, long token) {
        this.nodes = nodes;
        this.token = token;
        this.votes = Vote.collectVotes(nodes, token);
    }

    @Override
    public void onRangesChanged(SimulatedNode node) {
        if (!Vote.isCurrent(votes, node, token)) {
            addMarker(node);
            votes = Vote.collectVotes(nodes, token);
            addMarker(node);
            Quorum.findQuorums(votes).forEach(this::checkQueryQuorum);
        }
    }

    @Override
    public void onRecordsErased(SimulatedNode node) {
        if (node.getState(token).voting()) {
            Quorum.findQuorums(votes).stream()
                    .filter(quorum -> quorum.includes(node))
                    .forEach(this::checkQueryQuorum);
        }
    }

    @Override
    public void onDataLossAccepted() {
        markers.clear();
    }

    private void addMarker(SimulatedNode node) {
        for (Vote vote : votes) {
            if (vote.node().equals(node)) {
                // Later markers sort first, so a scan that is under way has already passed them.
                Key key = new Key(
                        token,
                        ("marker-" + (Integer.MAX_VALUE - markers.size()) + "@" + token)
                                .getBytes(StandardCharsets.UTF_8));
                markers.add(new Marker(key, vote));
                node.getDisk()
                        .mergeRecord(new KeyedValue(
                                key, new VersionedValue(MARKER_VERSION, new byte[0], VersionedValue.NO_EXPIRY)));
            }
        }
    }

    private void checkQueryQuorum(Quorum query) {
        // A store that the other nodes apply at this instant is absent from the quorum too.
        List<Vote> absent = new ArrayList<>(votes);
        absent.removeIf(vote -> query.includes(vote.node()));
        for (Marker marker : markers) {
            if (query.readLatest(marker.key) == null) {
                absent.add(marker.vote);
            }
        }
        List<Quorum> stores = Quorum.findQuorums(
                absent.stream().filter(owner -> isStoredByRack(owner, absent)).toList());
        if (!stores.isEmpty()) {
            throw new CheckFailure(
                    Check.LOST_STORE,
                    "token %d: a store acknowledged by%s%nis absent from the query quorum%s"
                            .formatted(token, stores.getFirst(), query));
        }
    }

    private static boolean isStoredByRack(Vote owner, List<Vote> stores) {
        Entry entry = owner.getEntry();
        ProcessRef pending = entry.pending();
        return pending == null
                || stores.stream()
                        .anyMatch(store -> store.nodeId().equals(pending.node())
                                && store.getEntry().equals(entry));
    }
}
