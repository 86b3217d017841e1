package dev.tessaline.server.cli;

import dev.tessaline.core.ring.NodeState;
import dev.tessaline.server.admin.Json;
import dev.tessaline.server.admin.StatusDocument;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds the status documents that the monitors of commands read. */
final class StatusDocuments {
    private StatusDocuments() {}

    /** Returns the status that node {@code name} of cluster 1 reports, with {@code fields} in place of the defaults. */
    static StatusDocument createStatus(String name, Map<String, Object> fields) {
        Map<String, Object> document = new HashMap<>(Map.of(
                "name",
                name,
                "cluster_id",
                "1",
                "initialized",
                true,
                "token_map_digest",
                "0",
                "problems",
                List.of(),
                "nodes",
                List.of(),
                "moves",
                List.of()));
        document.putAll(fields);
        return Json.decodeDocument(Json.encodeDocument(document), StatusDocument.class);
    }

    /** Returns the row of a ready node that has answered. Its rack is the first letter of {@code name}. */
    static Map<String, Object> createNode(String name, String address, NodeState state) {
        return Map.of(
                "name",
                name,
                "rack",
                name.substring(0, 1),
                "address",
                address,
                "state",
                state.name(),
                "liveness",
                "UP",
                "ready",
                true,
                "token_map_digest",
                "0");
    }
}
