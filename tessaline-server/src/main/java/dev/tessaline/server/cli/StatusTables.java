package dev.tessaline.server.cli;

import dev.tessaline.core.health.OperatorText;
import dev.tessaline.core.node.status.Load;
import dev.tessaline.core.node.status.MoveProgress;
import dev.tessaline.server.admin.StatusDocument;
import dev.tessaline.server.admin.StatusDocument.HostRow;
import dev.tessaline.server.admin.StatusDocument.MoveRow;
import dev.tessaline.server.admin.StatusDocument.NodeRow;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats the nodes and moves of a status for a terminal. A table without rows is an empty string. */
final class StatusTables {
    private static final int MAX_LISTED_MOVE_COUNT = 10;
    private static final int MAX_LISTED_PROXY_COUNT = 20;
    private static final String NO_VALUE = "-";

    private StatusTables() {}

    static String formatNodes(StatusDocument status) {
        TextTable table = new TextTable(
                "NAME",
                "RACK",
                "ADDRESS",
                "STATE",
                "LIVENESS",
                "READY",
                "GENERATION",
                "OWNERSHIP",
                "RELEASE",
                "GROUPS",
                "MUST STAY UP");
        for (NodeRow node : status.nodes()) {
            table.addRow(
                    node.name(),
                    node.rack(),
                    node.address(),
                    node.state(),
                    node.liveness(),
                    node.ready() ? "yes" : "no",
                    node.generation(),
                    TextTable.formatPercentage(node.ownership()),
                    Objects.requireNonNullElse(node.release(), NO_VALUE),
                    node.groups() == null
                            ? NO_VALUE
                            : node.groups().stream().map(String::valueOf).collect(Collectors.joining(",")),
                    node.mustStayUp() ? "yes" : NO_VALUE);
        }
        return table.toString();
    }

    static String formatLoad(StatusDocument status) {
        TextTable table = new TextTable(
                "NAME",
                "KEYS (EST.)",
                "ON DISK",
                "FREE",
                "REQUESTS/S",
                "FAILURES/S",
                "P99",
                "DISK SYNC",
                "PAUSED",
                "ROUND TRIP");
        for (NodeRow node : status.nodes()) {
            Load load = node.load();
            HostRow host = node.host();
            if (load != null && host != null) {
                table.addRow(
                        node.name(),
                        OperatorText.formatNumber((double) load.estimatedKeys()),
                        OperatorText.formatBytes(load.storedBytes()),
                        OperatorText.formatBytes(host.diskFreeBytes()),
                        OperatorText.formatNumber(load.getRequestsPerSecond()),
                        OperatorText.formatNumber(load.failuresPerSecond()),
                        formatMillis(load.p99Millis()),
                        formatMillis(host.syncMillis()),
                        OperatorText.formatShare(host.pausedFraction()),
                        formatMillis(host.roundTripMillis()));
            }
        }
        return formatSection("Load in the last 10 s:", table);
    }

    /** Lists the proxies with the most failures, and then those with the most requests. */
    static String formatProxies(StatusDocument status) {
        List<StatusDocument.ProxyRow> proxies = Objects.requireNonNullElse(status.proxies(), List.of());
        TextTable table = new TextTable("NAME", "RACK", "RELEASE", "REQUESTS/S", "FAILURES/S", "P99");
        proxies.stream()
                .sorted(Comparator.comparing(
                        StatusDocument.ProxyRow::load,
                        Comparator.comparingDouble(Load::failuresPerSecond)
                                .thenComparingDouble(Load::getRequestsPerSecond)
                                .reversed()))
                .limit(MAX_LISTED_PROXY_COUNT)
                .forEach(proxy -> table.addRow(
                        proxy.name(),
                        Objects.requireNonNullElse(proxy.rack(), NO_VALUE),
                        proxy.release(),
                        OperatorText.formatNumber(proxy.load().getRequestsPerSecond()),
                        OperatorText.formatNumber(proxy.load().failuresPerSecond()),
                        formatMillis(proxy.load().p99Millis())));
        return formatSection(
                proxies.size() > MAX_LISTED_PROXY_COUNT
                        ? "%d of %d proxies (--json lists all):".formatted(MAX_LISTED_PROXY_COUNT, proxies.size())
                        : "Proxies:",
                table);
    }

    static String formatMovingNodes(StatusDocument status) {
        TextTable table = new TextTable("NODE", "STATE", "RANGES REMAINING", "PROGRESS");
        status.nodes().stream()
                .filter(node -> node.progress() != null)
                .forEach(node -> table.addRow(
                        node.name(),
                        node.state(),
                        node.moveCount(),
                        formatProgress(List.of(node)).orElse(NO_VALUE)));
        return formatSection("Moves in progress:", table);
    }

    static String formatBlockedMoves(StatusDocument status) {
        TextTable table = new TextTable("NODE", "MOVE", "RANGE", "PEER", "AGE", "CAUSE");
        status.moves().stream()
                .filter(MoveRow::blocked)
                .limit(MAX_LISTED_MOVE_COUNT)
                .forEach(move -> table.addRow(
                        move.node(),
                        move.kind(),
                        move.range(),
                        Objects.requireNonNullElse(move.peer(), NO_VALUE),
                        OperatorText.formatSeconds(move.ageSeconds()),
                        "BLOCKED: " + move.cause()));
        return formatSection("Oldest blocked moves:", table);
    }

    /** Describes the joint progress of those {@code nodes} that are moving; empty if none is. */
    static Optional<String> formatProgress(List<NodeRow> nodes) {
        List<MoveProgress> moves =
                nodes.stream().map(NodeRow::progress).filter(Objects::nonNull).toList();
        if (moves.isEmpty()) {
            return Optional.empty();
        }
        double fraction = moves.stream().mapToDouble(MoveProgress::fraction).sum() / moves.size();
        String text = "%d%%, %s"
                .formatted(
                        (int) (100 * fraction),
                        OperatorText.formatBytes(moves.stream()
                                .mapToLong(MoveProgress::movedBytes)
                                .sum()));
        List<Long> totals = moves.stream()
                .map(MoveProgress::estimatedTotalBytes)
                .filter(Objects::nonNull)
                .toList();
        if (totals.size() == moves.size()) {
            text += " of about " + OperatorText.formatBytes(totals.stream().reduce(0L, Long::sum));
        }
        List<Long> secondsLeft = moves.stream()
                .map(MoveProgress::estimatedSecondsLeft)
                .filter(Objects::nonNull)
                .toList();
        if (secondsLeft.size() == moves.size()) {
            text += ", about %s left"
                    .formatted(OperatorText.formatSeconds(secondsLeft.stream().reduce(0L, Math::max)));
        }
        return Optional.of(text);
    }

    private static String formatSection(String title, TextTable table) {
        return table.hasRows() ? title + "\n" + table : "";
    }

    private static String formatMillis(@Nullable Double millis) {
        return millis == null ? NO_VALUE : OperatorText.formatMillis(millis);
    }
}
