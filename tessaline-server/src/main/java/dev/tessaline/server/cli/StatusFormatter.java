package dev.tessaline.server.cli;

import static dev.tessaline.core.health.OperatorText.formatNames;

import dev.tessaline.core.health.OperatorText;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.node.status.HealingSummary;
import dev.tessaline.core.node.status.Load;
import dev.tessaline.core.node.status.PlannedMove;
import dev.tessaline.server.admin.StatusDocument;
import dev.tessaline.server.admin.StatusDocument.NodeRow;
import dev.tessaline.server.admin.StatusDocument.ProblemRow;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats cluster state for a terminal. */
final class StatusFormatter {
    private static final int MAX_LISTED_PROBLEMS_PER_KIND = 5;

    private StatusFormatter() {}

    static String formatStatus(StatusDocument status) {
        if (!status.initialized()) {
            return formatBlankStatus(status);
        }
        return Stream.of(
                        formatSummary(status),
                        formatProblems(status),
                        formatHealingCases(status),
                        StatusTables.formatNodes(status),
                        StatusTables.formatLoad(status),
                        StatusTables.formatProxies(status),
                        StatusTables.formatMovingNodes(status),
                        StatusTables.formatBlockedMoves(status))
                .filter(section -> !section.isEmpty())
                .collect(Collectors.joining("\n\n"));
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
                .or(() -> status.problems().stream()
                        .filter(problem -> problem.kind().equals(ProblemKind.MOVE_BLOCKED.name())
                                && names.contains(problem.node()))
                        .findFirst()
                        .map(problem -> "; " + problem.cause()))
                .orElse("");
        String progress = StatusTables.formatProgress(awaitedNodes)
                .map(text -> ": " + text)
                .orElse("");
        return Optional.of("waiting for " + formatNames(names) + progress
                + (moveCount == 0 ? "" : ", ranges remaining: " + moveCount) + blockedMove);
    }

    /** Describes the nodes that do not serve yet or have another token map; empty if there is none. */
    static Optional<String> describeUnreadyNodes(StatusDocument status, Predicate<NodeRow> isRelevant) {
        return describeAwaitedNodes(
                status,
                isRelevant.and(node -> !node.ready() || !status.tokenMapDigest().equals(node.tokenMapDigest())));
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
        List<NodeRow> activeNodes = status.nodes().stream()
                .filter(node -> !node.state().isStandby())
                .toList();
        table.addRow(
                "Nodes:",
                "%d of %d up, as seen by %s"
                        .formatted(
                                activeNodes.stream().filter(NodeRow::isUp).count(), activeNodes.size(), status.name()));
        if (status.healing() != null) {
            table.addRow("Healing:", formatHealing(status.healing()));
        }
        List<String> requiredNames = status.nodes().stream()
                .filter(NodeRow::mustStayUp)
                .map(NodeRow::name)
                .toList();
        if (!requiredNames.isEmpty()) {
            table.addRow("Must stay up:", formatNames(requiredNames));
        }
        Load load = status.load();
        if (load != null) {
            table.addRow(
                    "Keys:",
                    "about %s (estimated); %s on disk in all replicas"
                            .formatted(
                                    OperatorText.formatNumber((double) load.estimatedKeys()),
                                    OperatorText.formatBytes(load.storedBytes())));
            table.addRow("Requests:", formatRequests(load));
        }
        table.addRow("Feature level:", status.featureLevel());
        table.addRow(
                "Token map:",
                status.tokenMapDigest()
                        + (disagreeingNames.isEmpty() ? "" : ", but different on " + formatNames(disagreeingNames)));

        return table.toString();
    }

    private static String formatHealing(HealingSummary healing) {
        String spares = healing.spareCounts().values().stream().allMatch(count -> count == 0)
                ? "no spares"
                : healing.spareCounts().entrySet().stream()
                        .map(entry -> "%d in rack %s".formatted(entry.getValue(), entry.getKey()))
                        .collect(Collectors.joining(", ", "spares: ", ""));
        return "%s; %s%s"
                .formatted(
                        healing.dailyLimit() == 0 ? "off" : healing.paused() ? "PAUSED" : "on",
                        spares,
                        healing.startedLastDay() == 0
                                ? ""
                                : "; %d of at most %d nodes replaced in the last day"
                                        .formatted(healing.startedLastDay(), healing.dailyLimit()));
    }

    private static String formatHealingCases(StatusDocument status) {
        HealingSummary healing = status.healing();
        if (healing == null) {
            return "";
        }
        List<String> lines = new ArrayList<>();
        for (HealingSummary.ReplacementRow replacement : healing.replacements()) {
            lines.add("Healing: %s is replacing %s%s"
                    .formatted(
                            replacement.successor(),
                            replacement.predecessor(),
                            StatusTables.formatProgress(status.findNode(replacement.successor()).stream()
                                            .toList())
                                    .map(progress -> ": " + progress)
                                    .orElse("")));
        }
        healing.outages().stream()
                .limit(MAX_LISTED_PROBLEMS_PER_KIND)
                .forEach(outage -> lines.add("Healing: %s has been DOWN for %s; %s"
                        .formatted(
                                outage.node(),
                                OperatorText.formatSeconds(outage.downSeconds()),
                                outage.description())));
        if (healing.outages().size() > MAX_LISTED_PROBLEMS_PER_KIND) {
            lines.add("... and %d more nodes that are DOWN; --json lists them"
                    .formatted(healing.outages().size() - MAX_LISTED_PROBLEMS_PER_KIND));
        }
        return String.join("\n", lines);
    }

    private static String formatRequests(Load load) {
        return "%s reads/s, %s writes/s, %s failures/s%s"
                .formatted(
                        OperatorText.formatNumber(load.readsPerSecond()),
                        OperatorText.formatNumber(load.writesPerSecond()),
                        OperatorText.formatNumber(load.failuresPerSecond()),
                        load.p99Millis() == null ? "" : ", p99 about " + OperatorText.formatMillis(load.p99Millis()));
    }

    private static String formatProblems(StatusDocument status) {
        List<String> lines = new ArrayList<>();
        Map<String, List<ProblemRow>> problemsByKind = status.problems().stream()
                .collect(Collectors.groupingBy(ProblemRow::kind, LinkedHashMap::new, Collectors.toList()));
        problemsByKind.forEach((kind, problems) -> {
            // Each of these problems has a command of its own, without which keys stay unavailable.
            int maxCount =
                    kind.equals(ProblemKind.DISK_UNCONFIRMED.name()) ? problems.size() : MAX_LISTED_PROBLEMS_PER_KIND;
            problems.stream()
                    .limit(maxCount)
                    .map(StatusFormatter::formatProblem)
                    .forEach(lines::add);
            if (problems.size() > maxCount) {
                lines.add("... and %d more of kind %s; --json lists them".formatted(problems.size() - maxCount, kind));
            }
            if (kind.equals(ProblemKind.DISK_UNCONFIRMED.name()) && problems.size() > 1) {
                lines.add(
                        "If none of these %d disks was restored or cloned, `tessaline confirm-disk --all` confirms them all."
                                .formatted(problems.size()));
            }
        });
        return String.join("\n", lines);
    }

    private static String formatProblem(ProblemRow problem) {
        return problem.severity() + ": " + problem.cause()
                + (problem.advice() == null ? "" : "\n  To do: " + problem.advice());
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
}
