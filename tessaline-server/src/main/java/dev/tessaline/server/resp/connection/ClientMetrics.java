package dev.tessaline.server.resp.connection;

import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.server.resp.protocol.Reply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;

/** The metrics of the client port. Thread-safe. */
public final class ClientMetrics {
    private static final String DEFAULT_ERROR_CODE = "ERR";
    private static final List<String> ERROR_CODES = List.of(
            DEFAULT_ERROR_CODE,
            "NOQUORUM",
            "OVERLOADED",
            "UNCERTAIN",
            "NOTREADY",
            "MOVED",
            "NOAUTH",
            "NOPERM",
            "WRONGPASS");

    private final Metrics metrics;
    private final Map<String, Metrics.Counter> errors = new HashMap<>();
    private final Metrics.Counter refusedConnections;
    private final Metrics.Counter stalledConnections;

    ClientMetrics(Metrics metrics, AtomicInteger connectionCount, List<DataLoop> loops) {
        this.metrics = metrics;
        for (String code : ERROR_CODES) {
            errors.put(code, metrics.registerCounter("client_errors", "Error replies by their code.", "code", code));
        }
        String help = "Client connections that the node closed.";
        refusedConnections = metrics.registerCounter("client_disconnects", help, "reason", "connection_limit");
        stalledConnections = metrics.registerCounter("client_disconnects", help, "reason", "stalled");
        metrics.registerGauge("client_connections", "Open client connections.", connectionCount::get);
        metrics.registerGauge(
                "client_window_bytes",
                "How much client work the node admits at once.",
                () -> loops.stream()
                        .mapToDouble(loop -> (double) loop.window().getSizeBytes())
                        .sum());
    }

    public Metrics.Timer registerCommandTimer(Command command) {
        return metrics.registerTimer(
                "client_request_seconds",
                "Time from reading a data command to writing its reply.",
                "command",
                command.name(),
                "kind",
                command.category() == Command.Category.WRITE ? "write" : "read");
    }

    void countIfError(Reply reply) {
        if (reply instanceof Reply.Failure failure) {
            String code = failure.code();
            Objects.requireNonNull(errors.get(errors.containsKey(code) ? code : DEFAULT_ERROR_CODE))
                    .increment();
        }
    }

    void countRefusedConnection() {
        refusedConnections.increment();
    }

    void countStalledConnection() {
        stalledConnections.increment();
    }
}
