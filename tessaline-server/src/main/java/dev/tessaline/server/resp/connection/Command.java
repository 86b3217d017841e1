package dev.tessaline.server.resp.connection;

import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.session.ClientSession.Access;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * The definition of a command.
 *
 * @param arity the argument count including the name, or its negated minimum, as {@code COMMAND} reports it
 * @param handler completes the request, now or later, or throws {@link CommandException} before it has any effect
 */
public record Command(String name, int arity, Category category, KeyLayout keys, Consumer<Request> handler) {
    /** How the server treats a command. */
    public enum Category {
        READ,
        WRITE,
        /** Allowed before authentication. */
        HANDSHAKE,
        /** Allowed inside a MULTI block. */
        TRANSACTION,
        ADMIN,
        OTHER
    }

    /** The argument indexes of the keys. A negative {@code lastIndex} counts from the end. */
    public record KeyLayout(int firstIndex, int lastIndex, int step) {
        public static final KeyLayout NONE = new KeyLayout(0, 0, 0);
        public static final KeyLayout FIRST = new KeyLayout(1, 1, 1);
        public static final KeyLayout ALL = new KeyLayout(1, -1, 1);
        public static final KeyLayout PAIRS = new KeyLayout(1, -1, 2);

        boolean hasKeys() {
            return step > 0;
        }

        /** Returns whether the command takes any number of keys, each in a group of {@code step} arguments. */
        public boolean isVariadic() {
            return lastIndex < 0;
        }

        boolean hasCompleteGroups(int argumentCount) {
            return !isVariadic() || (argumentCount - firstIndex) % step == 0;
        }

        int countKeys(int argumentCount) {
            return isVariadic() ? (argumentCount - firstIndex) / step : hasKeys() ? 1 : 0;
        }

        boolean isKeyIndex(int index) {
            return step > 0
                    && index >= firstIndex
                    && (lastIndex < 0 || index <= lastIndex)
                    && (index - firstIndex) % step == 0;
        }

        /** Returns the argument index of the key that {@code precedingKeyCount} keys precede. */
        int getArgumentIndex(int precedingKeyCount) {
            return firstIndex + precedingKeyCount * step;
        }
    }

    public Command(String name, int arity, Category category, Consumer<Request> handler) {
        this(name, arity, category, KeyLayout.NONE, handler);
    }

    public Command(String name, int arity, Consumer<Request> handler) {
        this(name, arity, Category.OTHER, handler);
    }

    /** Creates a command that dispatches on its second argument. The arities of {@code subcommands} count both names. */
    public static Command createContainer(String name, List<Command> subcommands) {
        return new Command(name, -2, request -> runSubcommand(name, subcommands, request));
    }

    private static void runSubcommand(String name, List<Command> subcommands, Request request) {
        String keyword = request.getKeyword(1);
        if (keyword.equals("help")) {
            request.complete(Reply.ofArray(subcommands.stream()
                    .map(subcommand -> Reply.ofStatus((name + " " + subcommand.name).toUpperCase(Locale.ROOT)))
                    .toList()));
            return;
        }
        Command subcommand = subcommands.stream()
                .filter(candidate -> candidate.name.equals(keyword))
                .findFirst()
                .orElseThrow(() -> new CommandException("ERR unknown subcommand '%s'. Try %s HELP."
                        .formatted(request.getText(1), name.toUpperCase(Locale.ROOT))));
        if (!subcommand.acceptsArgumentCount(request.getArgumentCount())) {
            throw CommandException.createArityError(name + "|" + keyword);
        }
        subcommand.checkAccess(request.getSession().access);
        subcommand.handler.accept(request);
    }

    /** Refuses the current request unless {@code access} allows this command. */
    public void checkAccess(Access access) {
        if (access == Access.NONE && category != Category.HANDSHAKE) {
            throw new CommandException("NOAUTH Authentication required.");
        }
        if (category == Category.ADMIN && access != Access.ADMIN) {
            throw new CommandException("NOPERM this command needs the admin password (AUTH admin <password>)");
        }
        if (category == Category.WRITE && access == Access.READ_ONLY) {
            throw new CommandException("NOPERM the read-only password does not allow the '%s' command".formatted(name));
        }
    }

    public boolean acceptsArgumentCount(int argumentCount) {
        return arity < 0 ? argumentCount >= -arity : argumentCount == arity;
    }
}
