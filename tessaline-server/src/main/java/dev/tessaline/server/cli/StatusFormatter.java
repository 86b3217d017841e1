package dev.tessaline.server.cli;

import dev.tessaline.core.node.status.PlannedMove;
import dev.tessaline.server.admin.StatusDocument;
import dev.tessaline.server.admin.StatusDocument.MoveRow;
import dev.tessaline.server.admin.StatusDocument.NodeRow;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Formats cluster state for a terminal. */
final class StatusFormatter {
    private static final int MAX_LISTED_NAME_COUNT = 5;
    private static final int MAX_LISTED_MOVE_COUNT = 10;

    private StatusFormatter() {}

    static String formatStatus(StatusDocument status) {
        if (!status.initialized()) {
            return formatBlankStatus(status);
        }
        String text = formatSummary(status) + "\n\n" + formatProblems(status) + formatNodes(status);
        return status.moves().isEmpty() ? text : text + "\n\n" + formatMoves(status);
    }

    /** Describes the nodes that match {@code isAwaited} and what blocks a move; empty if no node matches. */
    static Optional<String> describeAwaitedNodes(StatusDocument status, Predicate<NodeRow> isAwaited) {
        if (!status.initialized()) {
            return Optional.of("waiting for %s to start".formatted(status.name()));
        }
        List<NodeRow> awaitedNodes = status.nodes().stream().filter(isAwaited).toList();
        if (awaitedNodes.isEmpty()) {
            return Optional.empty();
        }
        List<String> names = awaitedNodes.stream().map(NodeRow::name).toList();
        int moveCount = awaitedNodes.stream().mapToInt(NodeRow::moveCount).sum();
        String blockedMove = status.moves().stream()
                .filter(move -> move.blocked() && names.contains(move.node()))
                .findFirst()
                .map(move -> "; %s is blocked on %s: %s".formatted(move.node(), move.range(), move.cause()))
                .orElse("");
        return Optional.of("waiting for " + formatNames(names)
                + (moveCount == 0 ? "" : ", ranges remaining: " + moveCount) + blockedMove);
    }

    /** Describes the nodes that do not serve yet or have another token map; empty if there is none. */
    static Optional<String> describeUnreadyNodes(StatusDocument status, Predicate<NodeRow> isRelevant) {
        return describeAwaitedNodes(
                status,
                isRelevant.and(node -> !node.ready() || !status.tokenMapDigest().equals(node.tokenMapDigest())));
    }

    static String formatNames(List<String> names) {
        int omittedCount = names.size() - MAX_LISTED_NAME_COUNT;
        return omittedCount <= 0
                ? String.join(", ", names)
                : String.join(", ", names.subList(0, MAX_LISTED_NAME_COUNT)) + " and " + omittedCount + " more";
    }

    static String formatPlan(List<PlannedMove> moves) {
        TextTable table = new TextTable("FROM", "TO", "RANGES", "SHARE OF ALL KEYS");
        moves.forEach(move -> table.addRow(
                move.sourceName(),
                move.targetName(),
                move.rangeCount(),
                TextTable.formatPercentage(move.ringFraction())));
        return "%s\n\nDry run: %d ranges with %s of all keys would move. Nothing was changed."
                .formatted(
                        table,
                        moves.stream().mapToInt(PlannedMove::rangeCount).sum(),
                        TextTable.formatPercentage(moves.stream()
                                .mapToDouble(PlannedMove::ringFraction)
                                .sum()));
    }

    private static String formatBlankStatus(StatusDocument status) {
        if (status.joinWaitCause() != null) {
            return "%s is not joining: %s.\n".formatted(status.name(), status.joinWaitCause());
        }
        if (status.blankNodes().isEmpty()) {
            return "%s has found its cluster and is still starting; its log shows the progress.\n"
                    .formatted(status.name());
        }
        TextTable table = new TextTable("BLANK NODE", "RACK", "ADDRESS");
        status.blankNodes().forEach(node -> table.addRow(node.name(), node.rack(), node.address()));
        return "%s has not joined a cluster yet. To create one, run `tessaline init --expect NODE_COUNT`.\n\n%s"
                .formatted(status.name(), table);
    }

    private static String formatSummary(StatusDocument status) {
        List<String> disagreeingNames = status.nodes().stream()
                .filter(node ->
                        node.tokenMapDigest() != null && !node.tokenMapDigest().equals(status.tokenMapDigest()))
                .map(NodeRow::name)
                .toList();
        TextTable table = new TextTable("Data:", formatAvailability(status));
        if (status.clusterName() != null) {
            table.addRow("Cluster:", status.clusterName());
        }
        table.addRow(
                "Nodes:",
                "%d of %d up, as seen by %s"
                        .formatted(
                                status.nodes().stream().filter(NodeRow::isUp).count(),
                                status.nodes().size(),
                                status.name()));
        table.addRow(
                "Token map:",
                status.tokenMapDigest()
                        + (disagreeingNames.isEmpty() ? "" : ", but different on " + formatNames(disagreeingNames)));
        List<String> unwritableNames = status.nodes().stream()
                .filter(NodeRow::diskRefusesWrites)
                .map(NodeRow::name)
                .toList();
        if (!unwritableNames.isEmpty()) {
            table.addRow(
                    "Disks:",
                    "WRITES FAIL on %s; check the free space and the log".formatted(formatNames(unwritableNames)));
        }
        return table.toString();
    }

    private static String formatProblems(StatusDocument status) {
        return status.problems().stream()
                .map(problem -> "%s: %s%s\n\n"
                        .formatted(
                                problem.severity(),
                                problem.cause(),
                                problem.advice() == null ? "" : "; " + problem.advice()))
                .collect(Collectors.joining());
    }

    private static String formatAvailability(StatusDocument status) {
        if (status.unavailableRanges() > 0) {
            return "UNAVAILABLE: %d ranges (%s of keys) have fewer than two voting replicas"
                    .formatted(status.unavailableRanges(), TextTable.formatPercentage(status.unavailableFraction()));
        }
        if (status.underReplicatedRanges() > 0) {
            return "available, but %d ranges (%s of keys) have only two voting replicas"
                    .formatted(
                            status.underReplicatedRanges(),
                            TextTable.formatPercentage(status.underReplicatedFraction()));
        }
        return "available, with three voting replicas of every range";
    }

    private static String formatNodes(StatusDocument status) {
        TextTable table =
                new TextTable("NAME", "RACK", "ADDRESS", "STATE", "LIVENESS", "READY", "GENERATION", "OWNERSHIP");
        status.nodes()
                .forEach(node -> table.addRow(
                        node.name(),
                        node.rack(),
                        node.address(),
                        node.state(),
                        node.liveness(),
                        node.ready() ? "yes" : "no",
                        node.generation(),
                        TextTable.formatPercentage(node.ownership())));
        return table.toString();
    }

    private static String formatMoves(StatusDocument status) {
        List<MoveRow> listedMoves =
                status.moves().stream().limit(MAX_LISTED_MOVE_COUNT).toList();
        TextTable table = new TextTable("NODE", "MOVE", "RANGE", "PEER", "AGE", "CAUSE");
        listedMoves.forEach(move -> table.addRow(
                move.node(),
                move.kind(),
                move.range(),
                Objects.requireNonNullElse(move.peer(), "-"),
                move.ageSeconds() + " s",
                (move.blocked() ? "BLOCKED: " : "") + move.cause()));
        return "Moves in progress (%d of %d):\n%s".formatted(listedMoves.size(), status.countMoves(), table);
    }
}
