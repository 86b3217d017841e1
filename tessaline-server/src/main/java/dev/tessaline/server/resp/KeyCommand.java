package dev.tessaline.server.resp;

import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.store.Key;
import dev.tessaline.server.resp.protocol.Reply;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A command that runs an independent operation on each of its keys. Confined to the connection's loop. */
final class KeyCommand<T extends @Nullable Object> extends OperationGroup<T> {
    /** Starts the operation on one key. {@code keyIndex} is the index of the key among the arguments. */
    @FunctionalInterface
    interface KeyOperation<T extends @Nullable Object> {
        void start(KeyValueService service, Key key, int keyIndex, ClientCall<T> call);
    }

    private final Command.KeyLayout layout;
    private final KeyOperation<T> operation;
    private final Function<T, Reply> formatter;
    private final Function<List<Reply>, Reply> combiner;

    private KeyCommand(
            Request request,
            int keyCount,
            KeyOperation<T> operation,
            Function<T, Reply> formatter,
            Function<List<Reply>, Reply> combiner) {
        super(request, keyCount);
        this.layout = request.getCommand().keys();
        this.operation = operation;
        this.formatter = formatter;
        this.combiner = combiner;
    }

    /** Runs a command that has one key. */
    static <T extends @Nullable Object> void run(
            Request request, KeyOperation<T> operation, Function<T, Reply> formatter) {
        KeyCommand.<T>run(request, operation, formatter, List::getFirst);
    }

    /** Validates every key of {@code request}, and then lets its connection start the operations. */
    static <T extends @Nullable Object> void run(
            Request request,
            KeyOperation<T> operation,
            Function<T, Reply> formatter,
            Function<List<Reply>, Reply> combiner) {
        Command.KeyLayout layout = request.getCommand().keys();
        int keyCount = layout.countKeys(request.getArgumentCount());
        for (int index = 0; index < keyCount; index++) {
            request.checkKeyLength(layout.getArgumentIndex(index));
        }
        request.getConnection()
                .checkRedirect(
                        KeyTokens.computeToken(request.getBytes(layout.firstIndex())),
                        getEffect(request.getCommand(), keyCount));
        request.getConnection()
                .getOperations()
                .submitGroup(new KeyCommand<T>(request, keyCount, operation, formatter, combiner));
    }

    private static Redirector.Effect getEffect(Command command, int keyCount) {
        if (command.category() == Command.Category.READ) {
            return Redirector.Effect.READ;
        }
        if (keyCount > 1) {
            return Redirector.Effect.MULTI_KEY_WRITE;
        }
        return command.name().equals(WriteCommands.SET_NEWER) ? Redirector.Effect.REPORT : Redirector.Effect.WRITE;
    }

    static Reply sumIntegers(List<Reply> replies) {
        return Reply.ofInteger(
                replies.stream().mapToLong(reply -> ((Reply.Int) reply).value()).sum());
    }

    @Override
    int estimateTransferBytes(int index) {
        int keyIndex = layout.getArgumentIndex(index);
        int endIndex = layout.lastIndex() < 0 ? keyIndex + layout.step() : request.getArgumentCount();
        int sizeBytes = isWrite() ? 0 : request.getSession().valueSizes.getLikelyBytes();
        for (int argumentIndex = keyIndex; argumentIndex < endIndex; argumentIndex++) {
            sizeBytes += request.getBytes(argumentIndex).length;
        }
        return sizeBytes;
    }

    @Override
    int estimateResultBytes() {
        return isWrite() ? 0 : request.getSession().valueSizes.getRecentMaxBytes();
    }

    @Override
    void startOperation(int index, KeyValueService service, ClientCall<T> call) {
        int keyIndex = layout.getArgumentIndex(index);
        Key key = Key.of(request.getBytes(keyIndex));
        request.getConnection().getHotKeys().countOperation(key, isWrite());
        operation.start(service, key, keyIndex, call);
    }

    @Override
    Reply formatResult(T result) {
        return formatter.apply(result);
    }

    @Override
    Reply combineResults(List<Reply> replies) {
        return combiner.apply(replies);
    }
}
