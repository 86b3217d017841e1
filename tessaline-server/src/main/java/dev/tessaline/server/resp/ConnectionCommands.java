package dev.tessaline.server.resp;

import dev.tessaline.server.resp.connection.Command;
import dev.tessaline.server.resp.connection.Command.Category;
import dev.tessaline.server.resp.connection.Request;
import dev.tessaline.server.resp.connection.ServerState;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.session.Authenticator;
import dev.tessaline.server.resp.session.ClientLibrary;
import dev.tessaline.server.resp.session.ClientSession;
import dev.tessaline.server.resp.session.ClientSession.Access;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The commands that set up or test a connection. */
final class ConnectionCommands {
    private static final Duration WRONG_PASSWORD_DELAY = Duration.ofMillis(100);

    private static final Reply PONG = Reply.ofStatus("PONG");

    private final String redisMode;
    private final Authenticator credentials;

    ConnectionCommands(Authenticator credentials, String redisMode) {
        this.redisMode = redisMode;
        this.credentials = credentials;
    }

    List<Command> getCommands(List<Command> clientAdminSubcommands) {
        Consumer<Request> acknowledge = request -> request.complete(Reply.OK);
        Stream<Command> clientSubcommands = Stream.of(
                new Command("id", 2, request -> request.complete(Reply.ofInteger(request.getSession().id))),
                new Command("getname", 2, ConnectionCommands::runGetName),
                new Command("setname", 3, ConnectionCommands::runSetName),
                new Command("setinfo", 4, ConnectionCommands::runSetInfo),
                new Command("no-redirect", 3, ConnectionCommands::runNoRedirect),
                new Command("maint_notifications", -3, ConnectionCommands::runMaintNotifications));
        return List.of(
                new Command("hello", -1, Category.HANDSHAKE, this::runHello),
                new Command("auth", -2, Category.HANDSHAKE, this::runAuth),
                new Command("quit", -1, Category.HANDSHAKE, ConnectionCommands::runQuit),
                new Command("ping", -1, ConnectionCommands::runPing),
                new Command("echo", 2, request -> request.complete(Reply.ofBytes(request.getBytes(1)))),
                new Command("select", 2, ConnectionCommands::runSelect),
                new Command("readonly", 1, acknowledge),
                new Command("readwrite", 1, acknowledge),
                new Command("asking", 1, acknowledge),
                Command.createContainer(
                        "client",
                        Stream.concat(clientSubcommands, clientAdminSubcommands.stream())
                                .toList()));
    }

    /** {@code HELLO [version [AUTH user password] [SETNAME name]]}. A failure leaves the session unchanged. */
    private void runHello(Request request) {
        ClientSession session = request.getSession();
        boolean resp3 = request.getArgumentCount() > 1 ? parseProtocolVersion(request) == 3 : session.resp3;
        Access access = session.access;
        String user = session.user;
        String name = session.name;
        int index = 2;
        while (index < request.getArgumentCount()) {
            int remainingCount = request.getArgumentCount() - index - 1;
            if (request.getKeyword(index).equals("auth") && remainingCount >= 2) {
                user = request.getText(index + 1);
                access = authenticateOrRefuse(request, user, request.getBytes(index + 2));
                if (access == Access.NONE) {
                    return;
                }
                index += 3;
            } else if (request.getKeyword(index).equals("setname") && remainingCount >= 1) {
                name = parseClientName(request, index + 1);
                index += 2;
            } else {
                throw new CommandException("ERR Syntax error in HELLO option '%s'".formatted(request.getText(index)));
            }
        }
        if (access == Access.NONE) {
            throw new CommandException(
                    "NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO AUTH"
                            + " <user> <pass> option can be used to authenticate the client and select the RESP protocol version at the same time");
        }
        session.access = access;
        session.user = user;
        session.name = name;
        request.selectProtocol(resp3);
        request.complete(describeServer(session));
    }

    private static long parseProtocolVersion(Request request) {
        long version = request.getLong(1, "ERR Protocol version is not an integer or out of range");
        if (version != 2 && version != 3) {
            throw new CommandException("NOPROTO unsupported protocol version");
        }
        return version;
    }

    private Reply describeServer(ClientSession session) {
        return Reply.ofMap(List.of(
                Map.entry("server", Reply.ofText("redis")),
                Map.entry("version", Reply.ofText(ServerState.REDIS_VERSION)),
                Map.entry("proto", Reply.ofInteger(session.resp3 ? 3 : 2)),
                Map.entry("id", Reply.ofInteger(session.id)),
                Map.entry("mode", Reply.ofText(redisMode)),
                Map.entry("role", Reply.ofText("master")),
                Map.entry("modules", Reply.ofArray())));
    }

    private void runAuth(Request request) {
        if (request.getArgumentCount() > 3) {
            throw CommandException.createSyntaxError();
        }
        boolean hasUser = request.getArgumentCount() == 3;
        if (!hasUser && credentials.getInitialAccess() != Access.NONE) {
            throw new CommandException(
                    "ERR AUTH <password> called without any password configured for the default user."
                            + " Are you sure your configuration is correct?");
        }
        String user = hasUser ? request.getText(1) : Authenticator.DEFAULT_USER;
        Access access =
                authenticateOrRefuse(request, user, request.getArguments().getLast());
        if (access != Access.NONE) {
            request.getSession().access = access;
            request.getSession().user = user;
            request.complete(Reply.OK);
        }
    }

    /** Returns {@link Access#NONE} for a wrong password. The refusal and all later commands then wait, which slows guessing. */
    private Access authenticateOrRefuse(Request request, String user, byte[] password) {
        try {
            return credentials.authenticate(user, password);
        } catch (CommandException refusal) {
            request.getConnection().suspendDispatchUntilComplete(request);
            request.getSession().transaction.markFailed();
            request.getConnection()
                    .getLoop()
                    .schedule(WRONG_PASSWORD_DELAY, () -> request.completeIfFits(refusal.toReply()));
            return Access.NONE;
        }
    }

    private static void runSetInfo(Request request) {
        if (request.getKeyword(2).equals("lib-name")) {
            request.getSession().library = ClientLibrary.fromName(request.getKeyword(3));
        }
        request.complete(Reply.OK);
    }

    private static void runQuit(Request request) {
        request.complete(Reply.OK);
        request.getConnection().getSocket().closeAfterReplies();
    }

    private static void runPing(Request request) {
        if (request.getArgumentCount() > 2) {
            throw CommandException.createArityError("ping");
        }
        request.complete(request.getArgumentCount() == 1 ? PONG : Reply.ofBytes(request.getBytes(1)));
    }

    private static void runSelect(Request request) {
        if (request.getLong(1) != 0) {
            throw new CommandException("ERR SELECT is not allowed in cluster mode");
        }
        request.complete(Reply.OK);
    }

    private static void runGetName(Request request) {
        String name = request.getSession().name;
        request.complete(name == null ? Reply.NULL : Reply.ofText(name));
    }

    private static void runSetName(Request request) {
        request.getSession().name = parseClientName(request, 2);
        request.complete(Reply.OK);
    }

    private static @Nullable String parseClientName(Request request, int index) {
        String name = request.getText(index);
        if (name.chars().anyMatch(character -> character < '!' || character > '~')) {
            throw new CommandException("ERR Client names cannot contain spaces, newlines or special characters.");
        }
        return name.isEmpty() ? null : name;
    }

    private static void runNoRedirect(Request request) {
        request.getSession().redirectsDisabled = parseSwitch(request);
        request.complete(Reply.OK);
    }

    /** Further arguments describe the address in a message that is never sent. */
    private static void runMaintNotifications(Request request) {
        request.getSession().subscribesToMap = parseSwitch(request);
        request.complete(Reply.OK);
        // The first call only records the present slots.
        request.getConnection().pushMapChanges();
    }

    private static boolean parseSwitch(Request request) {
        String mode = request.getKeyword(2);
        if (!mode.equals("on") && !mode.equals("off")) {
            throw CommandException.createSyntaxError();
        }
        return mode.equals("on");
    }
}
