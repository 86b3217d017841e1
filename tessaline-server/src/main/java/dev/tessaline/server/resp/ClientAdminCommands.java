package dev.tessaline.server.resp;

import dev.tessaline.server.resp.connection.ClientConnection;
import dev.tessaline.server.resp.connection.Command;
import dev.tessaline.server.resp.connection.Command.Category;
import dev.tessaline.server.resp.connection.DataLoop;
import dev.tessaline.server.resp.connection.Request;
import dev.tessaline.server.resp.connection.ServerState;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.session.ClientSession;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/** {@code CLIENT LIST}, {@code INFO} and {@code KILL}. Each connection is visited on its own loop. Thread-safe. */
final class ClientAdminCommands {
    /** A description has up to 512 bytes, and exists as a line, within the text and within the reply. */
    private static final long BYTES_PER_DESCRIPTION = 3 * 512;

    private static final long BYTES_PER_ID = 32;

    private final ServerState server;

    ClientAdminCommands(ServerState server) {
        this.server = server;
    }

    List<Command> getSubcommands() {
        return List.of(
                new Command("list", -2, Category.ADMIN, this::runList),
                new Command("info", 2, Category.ADMIN, this::runInfo),
                new Command("kill", -3, Category.ADMIN, this::runKill));
    }

    private void runList(Request request) {
        Predicate<ClientSession> filter = ClientFilters.parseListFilter(request);
        visitConnections(
                request,
                BYTES_PER_DESCRIPTION,
                filter,
                this::describeConnection,
                lines -> Reply.ofVerbatim(String.join("", lines)));
    }

    private void runInfo(Request request) {
        request.complete(Reply.ofVerbatim(describeConnection(request.getConnection())));
    }

    private void runKill(Request request) {
        Function<ClientConnection, Long> closer = connection -> {
            if (connection.equals(request.getConnection())) {
                connection.getSocket().closeAfterReplies();
            } else {
                connection.getSocket().closeImmediately();
            }
            return connection.getSession().id;
        };
        if (request.getArgumentCount() == 3) {
            visitConnections(
                    request,
                    BYTES_PER_ID,
                    ClientFilters.parseRemoteAddress(request, 2),
                    closer,
                    ids -> ids.isEmpty() ? Reply.ofError("ERR No such client") : Reply.OK);
        } else {
            visitConnections(
                    request,
                    BYTES_PER_ID,
                    ClientFilters.parseKillFilter(request, server.getClock().getTimeNanos()),
                    closer,
                    ids -> Reply.ofInteger(ids.size()));
        }
    }

    private <T> void visitConnections(
            Request request,
            long bytesPerConnection,
            Predicate<ClientSession> filter,
            Function<ClientConnection, T> visitor,
            Function<List<T>, Reply> formatter) {
        request.runWhenAdmitted(
                () -> request.tryReserve(
                        bytesPerConnection * server.getConnectionCount().get()),
                () -> CommandTable.completeAfterAll(
                        request,
                        visitLoops(filter, visitor),
                        results -> formatter.apply(
                                results.stream().flatMap(List::stream).toList())));
    }

    private <T> List<CompletableFuture<List<T>>> visitLoops(
            Predicate<ClientSession> filter, Function<ClientConnection, T> visitor) {
        return server.getDataLoops().stream()
                .map(loop -> CompletableFuture.supplyAsync(() -> visitLoop(loop, filter, visitor), loop.eventLoop()))
                .toList();
    }

    /** Iterates over a copy, because closing a connection removes it from its loop. */
    private static <T> List<T> visitLoop(
            DataLoop loop, Predicate<ClientSession> filter, Function<ClientConnection, T> visitor) {
        return List.copyOf(loop.connections()).stream()
                .filter(connection -> filter.test(connection.getSession()))
                .map(visitor)
                .toList();
    }

    /** Returns exactly the fields of Redis 7.0, for the parsers of client libraries. Those without a meaning here are constant. */
    private String describeConnection(ClientConnection connection) {
        ClientSession session = connection.getSession();
        long nowNanos = server.getClock().getTimeNanos();
        return "id=" + session.id
                + " addr=" + session.remoteAddress
                + " laddr=" + session.localAddress
                + " fd=-1 name=" + Objects.requireNonNullElse(session.name, "")
                + " age=" + session.getAgeSeconds(nowNanos)
                + " idle=" + TimeUnit.NANOSECONDS.toSeconds(nowNanos - session.lastCommandNanos)
                + " flags=" + (session.transaction.isOpen() ? "x" : "N")
                + " db=0 sub=0 psub=0 ssub=0 multi="
                + (session.transaction.isOpen() ? session.transaction.getSteps().size() : -1)
                + " qbuf=0 qbuf-free=0 argv-mem=0 multi-mem=0 rbs=0 rbp=0 obl=0 oll=" + connection.getUnansweredCount()
                + " omem=0 tot-mem=" + connection.getAccount().getUsedBytes()
                + " events=r cmd=" + Objects.requireNonNullElse(session.lastCommandName, "NULL")
                + " user=" + session.user
                + " redir=-1 resp=" + (session.resp3 ? 3 : 2)
                + "\n";
    }
}
