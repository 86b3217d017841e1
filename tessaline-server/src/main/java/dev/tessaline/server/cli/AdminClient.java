package dev.tessaline.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.core.node.status.InitProgress;
import dev.tessaline.core.node.status.PlannedMove;
import dev.tessaline.core.node.status.RebalanceEstimate;
import dev.tessaline.server.admin.AdminOperation;
import dev.tessaline.server.admin.Json;
import dev.tessaline.server.admin.StatusDocument;
import dev.tessaline.server.client.ClientException;
import dev.tessaline.server.client.NodeClient;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** The administrative operations of one node, with decoded replies. */
record AdminClient(NodeClient client) {
    /** Runs {@code operation} and returns its reply as JSON. */
    String executeOperation(AdminOperation operation, Object... arguments) {
        Object reply = client.executeCommand(
                Stream.concat(Stream.of(AdminOperation.COMMAND_NAME, operation), Stream.of(arguments))
                        .toArray());
        return new String((byte[]) Objects.requireNonNull(reply), UTF_8);
    }

    StatusDocument fetchStatus() {
        return Json.decodeDocument(executeOperation(AdminOperation.STATUS), StatusDocument.class);
    }

    /** Returns the status, or empty if the connection fails. */
    Optional<StatusDocument> tryFetchStatus() {
        try {
            return Optional.of(fetchStatus());
        } catch (ClientException failure) {
            if (failure.getKind() != ClientException.Kind.CONNECTION) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    InitProgress advanceInitialization(AdminOperation operation, int expectedCount) {
        return Json.decodeDocument(executeOperation(operation, expectedCount), InitProgress.class);
    }

    List<RebalanceEstimate> fetchRebalancePlan() {
        return List.of(Json.decodeDocument(executeOperation(AdminOperation.PLAN_REBALANCE), RebalanceEstimate[].class));
    }

    List<PlannedMove> fetchPlan(AdminOperation operation, Object... arguments) {
        return List.of(Json.decodeDocument(executeOperation(operation, arguments), PlannedMove[].class));
    }
}
