package dev.tessaline.server.resp;

import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.server.resp.connection.Command;
import dev.tessaline.server.resp.connection.Command.Category;
import dev.tessaline.server.resp.connection.CommandDispatcher;
import dev.tessaline.server.resp.connection.KeyCommand;
import dev.tessaline.server.resp.connection.Request;
import dev.tessaline.server.resp.connection.ServerState;
import dev.tessaline.server.resp.connection.TransactionCommands;
import dev.tessaline.server.resp.protocol.Arguments;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.session.ClientSession;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks up the command of a request, checks its arity and the session's access, and runs it. Thread-safe. */
final class CommandTable implements CommandDispatcher {
    private static final Logger LOG = LoggerFactory.getLogger(CommandTable.class);
    private static final int MAX_QUOTED_ARGUMENTS_LENGTH = 128;
    /** Only commands with several keys run in steps. The work of any other on its loop is bounded by this count. */
    private static final int MAX_SINGLE_STEP_ARGUMENTS = 1024;

    private static final int MAX_NAME_BYTES = 32;
    /** A power of two, several times the number of commands. */
    private static final int TABLE_SIZE = 512;

    private final List<Command> commands = new ArrayList<>();
    /** A hash table with linear probing, in which a name is found without creating a string. */
    private final @Nullable Registration[] registrations = new Registration[TABLE_SIZE];

    private record Registration(Command command, @Nullable KeyCommand definition, Metrics.@Nullable Timer timer) {}

    CommandTable(ServerState server, AdminHandler adminHandler, NodeStatistics statistics) {
        Stream.of(
                        ReadCommands.getCommands(),
                        WriteCommands.getCommands(),
                        ExpiryCommands.getCommands(),
                        HashReadCommands.getCommands(),
                        HashWriteCommands.getCommands(),
                        ScanCommand.getCommands())
                .flatMap(List::stream)
                .forEach(definition -> {
                    Command command = definition.toCommand();
                    register(new Registration(
                            command, definition, server.getMetrics().registerCommandTimer(command)));
                });
        Stream.of(
                        new ServerCommands(server, adminHandler, statistics).getCommands(),
                        new ConnectionCommands(server.getAuthenticator(), server.getRedisMode())
                                .getCommands(new ClientAdminCommands(server).getSubcommands()),
                        new SlowLogCommands(server.getSlowLog().getLog()).getCommands(),
                        new TopKeysCommand(server).getCommands(),
                        new ClusterCommands(server).getCommands(),
                        new TransactionCommands(server.getMetrics()).getCommands(),
                        UnsupportedCommands.getCommands())
                .flatMap(List::stream)
                .forEach(command -> register(new Registration(command, null, null)));
        register(new Registration(new CommandCatalog(commands).getCommand(), null, null));
    }

    private void register(Registration registration) {
        commands.add(registration.command);
        int hash = registration.command.name().hashCode();
        while (registrations[hash & (TABLE_SIZE - 1)] != null) {
            hash++;
        }
        registrations[hash & (TABLE_SIZE - 1)] = registration;
    }

    private @Nullable Registration findRegistration(Arguments arguments) {
        if (arguments.getLength(0) > MAX_NAME_BYTES) {
            return null;
        }
        for (int hash = arguments.hashKeyword(0); ; hash++) {
            Registration candidate = registrations[hash & (TABLE_SIZE - 1)];
            if (candidate == null || arguments.isKeyword(0, candidate.command.name())) {
                return candidate;
            }
        }
    }

    @Override
    public int getArgumentsPerKey(Arguments arguments) {
        Registration registration = findRegistration(arguments);
        return registration == null || !registration.command.keys().isVariadic()
                ? 0
                : registration.command.keys().step();
    }

    @Override
    public void execute(Request request) {
        try {
            Registration registration = findRegistration(request.getRawArguments());
            if (registration == null) {
                throw refuseUnknownCommand(request);
            }
            checkRequest(registration.command, request);
            request.setCommand(registration.command, registration.timer);
            Category category = registration.command.category();
            if (request.getSession().transaction.isOpen()
                    && category != Category.TRANSACTION
                    && category != Category.HANDSHAKE) {
                TransactionCommands.queueCommand(request, registration.definition);
            } else {
                registration.command.handler().accept(request);
            }
        } catch (CommandException e) {
            request.refuse(e);
        } catch (RuntimeException e) {
            // A handler only validates and formats, so its failure leaves the node intact, and must not stop the loop.
            request.getSession().transaction.markFailed();
            request.complete(reportInternalError(request, e));
        }
    }

    /** Holds back later commands until all {@code parts} have completed, and then formats their results on the request's loop. */
    static <T> void completeAfterAll(
            Request request, List<CompletableFuture<T>> parts, Function<List<T>, Reply> formatter) {
        request.getConnection().suspendDispatchUntilComplete(request);
        var _ = CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(
                        _ -> formatter.apply(
                                parts.stream().map(CompletableFuture::join).toList()),
                        request.getConnection().getLoop())
                .exceptionally(failure -> reportInternalError(request, failure))
                .thenAcceptAsync(
                        request::completeIfFits, request.getConnection().getLoop());
    }

    /** Logs {@code cause} and returns the reply for it. */
    private static Reply reportInternalError(Request request, Throwable cause) {
        LOG.error("Command '{}' failed", request.getKeyword(0), cause);
        return Reply.ofError("ERR internal error; see the log of the node");
    }

    private static void checkRequest(Command command, Request request) {
        ClientSession session = request.getSession();
        if (!command.acceptsArgumentCount(request.getArgumentCount())) {
            throw CommandException.createArityError(command.name());
        }
        if (!command.keys().isVariadic() && request.getArgumentCount() > MAX_SINGLE_STEP_ARGUMENTS) {
            throw new CommandException("ERR '%s' must have at most %d arguments, got %d"
                    .formatted(command.name(), MAX_SINGLE_STEP_ARGUMENTS, request.getArgumentCount()));
        }
        command.checkAccess(session.access);
    }

    private static CommandException refuseUnknownCommand(Request request) {
        // A web page can make a browser send HTTP to this port. Its body must never run as inline commands.
        if (request.getKeyword(0).equals("post") || request.getKeyword(0).equals("host:")) {
            request.getConnection().getSocket().closeAfterReplies();
            return new CommandException("ERR this port speaks the Redis protocol; HTTP is served on this port + 2000");
        }
        StringBuilder quoted = new StringBuilder();
        for (int index = 1;
                index < request.getArgumentCount() && quoted.length() < MAX_QUOTED_ARGUMENTS_LENGTH;
                index++) {
            String text = request.getText(index);
            int length = Math.min(text.length(), MAX_QUOTED_ARGUMENTS_LENGTH - quoted.length());
            quoted.append('\'').append(text, 0, length).append("' ");
        }
        return new CommandException(
                "ERR unknown command '%s', with args beginning with: %s".formatted(request.getText(0), quoted));
    }
}
