package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.server.resp.connection.Command.Category;
import dev.tessaline.server.resp.connection.Command.KeyLayout;
import dev.tessaline.server.resp.protocol.CommandException;
import java.util.function.Function;

/**
 * The table row of a command that reads or writes data. {@link CommandExecutor} runs one operation for each of its
 * keys, or a single one if it has none.
 *
 * @param arity see {@link Command}
 */
public record KeyCommand(
        String name, int arity, Effect effect, KeyLayout keys, Aggregation aggregation, Parser parser) {
    /** What an operation does to its key. */
    public enum Effect {
        READ,
        /** A write that has the same result whenever and however often it runs, as a report has. */
        IDEMPOTENT_WRITE,
        /** A write that could undo a later one if it ran late. */
        WRITE
    }

    /** How the replies of the operations form that of the command. The first failure replaces it. */
    public enum Aggregation {
        /** The reply of the last operation to finish. */
        LAST,
        SUM,
        /** An array of the values that the operations have read. */
        VALUES
    }

    /** Turns the arguments of one key into its operation. It acquires no resources, and has no other effect. */
    @FunctionalInterface
    public interface Parser {
        /**
         * Calls one {@code prepare} method of {@code operation}. The executor sets the key.
         *
         * @param keyIndex the argument index of the key
         * @throws CommandException if any argument of the command is invalid, and only for the first key
         */
        ReplyFormat parseOperation(Request request, int keyIndex, KeyOperation operation);
    }

    public KeyCommand {
        if (aggregation == Aggregation.VALUES && effect != Effect.READ) {
            throw new IllegalArgumentException(
                    "aggregation VALUES of '%s' needs effect READ, got %s".formatted(name, effect));
        }
    }

    /** Defines a command whose only key is its first argument. */
    public KeyCommand(String name, int arity, Effect effect, Parser parser) {
        this(name, arity, effect, KeyLayout.FIRST, Aggregation.LAST, parser);
    }

    /** Defines a conditional write of the key that is the first argument. */
    public static KeyCommand defineUpdate(
            String name, int arity, ReplyFormat format, Function<Request, KeyUpdate> parser) {
        return new KeyCommand(name, arity, Effect.WRITE, (request, _, operation) -> {
            operation.prepareUpdate(parser.apply(request));
            return format;
        });
    }

    /** Defines a read of the key that is the first argument. The format must not refer to the request, which is reused. */
    public static KeyCommand defineRead(String name, int arity, Function<Request, ReplyFormat> parser) {
        return new KeyCommand(name, arity, Effect.READ, (request, _, operation) -> {
            operation.prepareGet();
            return parser.apply(request);
        });
    }

    public Command toCommand() {
        Category category = effect == Effect.READ ? Category.READ : Category.WRITE;
        return new Command(name, arity, category, keys, request -> CommandExecutor.execute(request, this));
    }
}
