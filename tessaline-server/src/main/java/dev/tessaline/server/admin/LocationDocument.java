package dev.tessaline.server.admin;

import dev.tessaline.core.node.status.KeyLocation;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.server.admin.StatusDocument.Liveness;
import java.util.HexFormat;
import java.util.List;

/** The JSON of {@code locate --json}. As in a printed range, {@code token} is the offset from the start of the ring. */
public record LocationDocument(String token, int slot, List<ReplicaRow> replicas) {
    /** The node that should own the key in one rack. */
    public record ReplicaRow(String name, String rack, String address, NodeState state, Liveness liveness) {}

    static LocationDocument of(KeyLocation location) {
        List<ReplicaRow> replicas = location.replicas().stream()
                .map(replica -> new ReplicaRow(
                        replica.member().name(),
                        replica.rackName(),
                        replica.member().address().toString(),
                        replica.member().state(),
                        Liveness.of(replica.up())))
                .toList();
        return new LocationDocument(
                HexFormat.of().toHexDigits(location.token() ^ Long.MIN_VALUE), location.slot(), replicas);
    }
}
