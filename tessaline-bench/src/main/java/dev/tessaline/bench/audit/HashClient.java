package dev.tessaline.bench.audit;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tessaline.bench.audit.BlockingConnection.ErrorReply;
import dev.tessaline.bench.audit.HashKeys.HashKey;
import dev.tessaline.checker.hash.HashCall;
import dev.tessaline.checker.hash.HashCommand;
import dev.tessaline.checker.hash.HashCommand.Block;
import dev.tessaline.checker.hash.HashHistory;
import dev.tessaline.checker.hash.HashReply;
import dev.tessaline.core.ring.NodeAddress;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends the commands of {@link HashKeys} to one node, and records their results. Confined to one thread. */
final class HashClient implements Closeable {
    private static final String WRONG_TYPE = "WRONGTYPE";
    private static final String ABORTED = "nil";

    private final Recording recording;
    private final String node;
    private final BlockingConnection connection;

    HashClient(Recording recording, NodeAddress address) throws IOException {
        this.recording = recording;
        this.node = address.toString();
        this.connection = new BlockingConnection(address);
    }

    /** After an IOException the client is unusable. */
    void runRandomPipeline() throws IOException {
        HashKey key = recording.getHashKeys().chooseKey();
        if (!key.history().hasCapacity()) {
            return;
        }
        List<HashCommand> commands = key.commands().createPipeline();
        var _ = runPipeline(key, commands);
        if (commands.getLast() instanceof HashCommand.Watch(int watchId)) {
            // After a WATCH that has failed, no order admits a block that runs.
            var _ = runPipeline(key, List.of(key.commands().createBlock(watchId)));
        }
    }

    /** Returns whether every command was executed. */
    boolean runPipeline(HashKey key, List<HashCommand> commands) throws IOException {
        Deque<HashCall> unanswered = new ArrayDeque<>(key.history().beginPipeline(commands, node));
        boolean successful = true;
        try {
            for (HashCommand command : commands) {
                writeCommand(key.name(), command);
            }
            while (!unanswered.isEmpty()) {
                Object reply = readReply(unanswered.getFirst().getCommand());
                successful &= recordResult(key.history(), unanswered.removeFirst(), reply);
            }
            return successful;
        } finally {
            for (HashCall call : unanswered) {
                var _ = recordResult(key.history(), call, new ErrorReply(Call.DISCONNECTED));
            }
        }
    }

    @Override
    public void close() throws IOException {
        connection.close();
    }

    private void writeCommand(String key, HashCommand command) throws IOException {
        if (command instanceof Block block) {
            connection.writeCommand("MULTI", List.of());
            for (HashCommand queued : block.commands()) {
                writeCommand(key, queued);
            }
            connection.writeCommand("EXEC", List.of());
            return;
        }
        List<Object> arguments = new ArrayList<>(List.of(key));
        switch (command) {
            case HashCommand.SetFields(var fields) -> addFields(arguments, fields);
            case HashCommand.SetAbsentField(String name, String value) -> arguments.addAll(List.of(name, value));
            case HashCommand.DeleteField(String name) -> arguments.add(name);
            case HashCommand.IncrementField(String name, long amount) -> arguments.addAll(List.of(name, amount));
            case HashCommand.ReportFields(long eventTimeMillis, var fields) -> {
                arguments.add(eventTimeMillis);
                addFields(arguments, fields);
            }
            case HashCommand.Expire(long expiresAtMillis, var condition) -> {
                arguments.add(expiresAtMillis);
                if (condition != HashCommand.ExpiryCondition.NONE) {
                    arguments.add(condition);
                }
            }
            case HashCommand.SetString _ -> arguments.add("string");
            default -> {}
        }
        connection.writeCommand(command.getName(), arguments);
    }

    private static void addFields(List<Object> arguments, Map<String, String> fields) {
        fields.forEach((name, value) -> arguments.addAll(List.of(name, value)));
    }

    /** For a block, returns the error that has aborted it, or else the reply of its EXEC. */
    private @Nullable Object readReply(HashCommand command) throws IOException {
        Object queueError = null;
        if (command instanceof Block block) {
            for (int count = 1 + block.commands().size(); count > 0; count--) {
                if (connection.readReply() instanceof ErrorReply error) {
                    queueError = error;
                }
            }
        }
        Object reply = connection.readReply();
        // Without a queue error the WATCH has failed. That counts as nil, which only a block with a watch may return.
        return new ErrorReply("EXECABORT").equals(reply) ? queueError : reply;
    }

    /** Returns whether the command was executed. */
    private boolean recordResult(HashHistory history, HashCall call, @Nullable Object reply) {
        HashCommand command = call.getCommand();
        String result = reply instanceof ErrorReply error ? error.code() : reply == null ? ABORTED : Call.OK;
        recording.getHashKeys().countResult(command.getName(), result);
        if (result.equals(Call.OK) || result.equals(WRONG_TYPE)) {
            history.recordReply(call, decodeReply(command, reply));
            return true;
        }
        if (Call.REFUSALS.contains(result)
                || result.equals(Call.WRONG_FLOOR)
                || (result.equals(ABORTED) && command instanceof Block block && block.watchId() != Block.NO_WATCH)) {
            history.recordRefusal(call);
        } else {
            if (!Call.UNCERTAIN_RESULTS.contains(result)) {
                recording.addViolation("undocumented reply %s: %s".formatted(result, call));
            }
            history.recordUncertainty(call);
        }
        return false;
    }

    private static HashReply decodeReply(HashCommand command, @Nullable Object reply) {
        return switch (reply) {
            case ErrorReply(String code) when code.equals(WRONG_TYPE) -> HashReply.Status.WRONG_TYPE;
            case ErrorReply(String code) when code.equals(Call.WRONG_FLOOR) -> HashReply.Status.WRONG_FLOOR;
            case String text -> text.equals("OK") ? HashReply.Status.OK : new HashReply.Numeric(Long.parseLong(text));
            case List<?> replies
            when command instanceof Block block ->
                new HashReply.Sequence(IntStream.range(0, replies.size())
                        .mapToObj(index -> decodeReply(block.commands().get(index), replies.get(index)))
                        .toList());
            case List<?> namesAndValues -> {
                Map<String, String> values = new HashMap<>();
                for (int index = 0; index < namesAndValues.size(); index += 2) {
                    values.put(
                            new String((byte[]) namesAndValues.get(index), US_ASCII),
                            new String((byte[]) namesAndValues.get(index + 1), US_ASCII));
                }
                yield new HashReply.Fields(values);
            }
            case null, default ->
                throw new IllegalStateException("unexpected reply %s to %s".formatted(reply, command));
        };
    }
}
