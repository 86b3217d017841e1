package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.KeyRequest;
import dev.tessaline.server.resp.connection.Command.KeyLayout;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.slots.Redirector;

/**
 * The entry of the one path on which every {@link KeyCommand} runs. It validates the whole command, checks for a
 * redirect, and queues the command for {@link CommandAdmission}. From then on each {@link KeyOperation} acquires and
 * releases its own resources, so the definition of a command never does.
 */
final class CommandExecutor {
    private CommandExecutor() {}

    /** Throws {@link CommandException} before the command has any effect. */
    static void execute(Request request, KeyCommand definition) {
        KeyLayout keys = definition.keys();
        if (!keys.hasCompleteGroups(request.getArgumentCount())) {
            throw CommandException.createArityError(definition.name());
        }
        int keyCount = keys.countKeys(request.getArgumentCount());
        if (keyCount > 1 || definition.aggregation() == KeyCommand.Aggregation.VALUES) {
            var first = new MultiKeyOperation();
            loadFirstOperation(request, definition, keyCount, first);
            request.getMultiKeyCommand().submit(definition, keyCount, first);
        } else {
            var command = new SingleKeyCommand();
            loadFirstOperation(request, definition, keyCount, command);
            command.replaceRequest(request, 0);
        }
    }

    private static void loadFirstOperation(
            Request request, KeyCommand definition, int keyCount, KeyOperation operation) {
        try {
            KeyLayout keys = definition.keys();
            operation.parseArguments(request, definition, keys.firstIndex());
            boolean storesValue = operation.isWrite() && operation.getKind() != KeyRequest.Kind.DELETE;
            for (int index = 0; index < keyCount; index++) {
                request.checkKeyLength(keys.getArgumentIndex(index));
                if (storesValue) {
                    request.checkKeyWritable(keys.getArgumentIndex(index));
                }
            }
            if (keyCount > 0) {
                request.getRawArguments().copyKey(keys.firstIndex(), operation.getRecord());
                request.getConnection()
                        .checkRedirect(request, operation.getRecord().getToken(), getRedirectEffect(operation));
            }
        } catch (RuntimeException refusal) {
            operation.releaseValues();
            throw refusal;
        }
    }

    private static Redirector.Effect getRedirectEffect(KeyOperation operation) {
        if (operation instanceof MultiKeyOperation) {
            return operation.isWrite() ? Redirector.Effect.MULTI_KEY_WRITE : Redirector.Effect.MULTI_KEY_READ;
        }
        return switch (operation.getEffect()) {
            case READ -> Redirector.Effect.READ;
            case IDEMPOTENT_WRITE -> Redirector.Effect.EVENT_TIME_WRITE;
            case WRITE -> Redirector.Effect.WRITE;
        };
    }
}
