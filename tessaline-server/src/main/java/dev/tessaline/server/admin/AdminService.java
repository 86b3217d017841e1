package dev.tessaline.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.core.node.admin.NodeAdmin;
import dev.tessaline.core.node.context.AdminException;
import dev.tessaline.core.ownership.message.RecoveryRequest;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.server.resp.AdminHandler;
import dev.tessaline.server.resp.protocol.Reply;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;

/** Runs each {@link AdminOperation} on the control loop. Thread-safe. */
public final class AdminService implements AdminHandler {
    private final NodeAdmin admin;
    private final Function<String, CompletionStage<?>> backupEndpoint;
    private final Executor controlLoop;

    /** An operation whose arguments are already validated. */
    @FunctionalInterface
    private interface Task {
        void start(CompletableFuture<Object> result) throws AdminException;
    }

    public AdminService(NodeAdmin admin, Function<String, CompletionStage<?>> backupEndpoint, Executor controlLoop) {
        this.admin = admin;
        this.backupEndpoint = backupEndpoint;
        this.controlLoop = controlLoop;
    }

    @Override
    public CompletionStage<Reply> execute(List<byte[]> arguments) {
        CompletableFuture<Object> result = new CompletableFuture<>();
        try {
            // Arguments are parsed here because an unchecked exception on the control loop stops the process.
            Task task = createTask(parseOperation(arguments), arguments.getLast());
            controlLoop.execute(() -> startTask(task, result));
        } catch (IllegalArgumentException failure) {
            result.completeExceptionally(failure);
        }
        return result.handle((document, failure) -> failure == null
                ? Reply.ofText(Json.encodeDocument(document))
                : Reply.ofError("ERR " + failure.getMessage()));
    }

    private static void startTask(Task task, CompletableFuture<Object> result) {
        try {
            task.start(result);
        } catch (AdminException refusal) {
            result.completeExceptionally(refusal);
        }
    }

    private static AdminOperation parseOperation(List<byte[]> arguments) {
        String name = new String(arguments.getFirst(), UTF_8);
        AdminOperation operation = Stream.of(AdminOperation.values())
                .filter(candidate -> candidate.name().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("unknown subcommand '%.64s'; expected one of %s"
                        .formatted(name, List.of(AdminOperation.values()))));
        if (arguments.size() - 1 != operation.getArgumentCount()) {
            throw new IllegalArgumentException("%s takes %d arguments, got %d"
                    .formatted(operation, operation.getArgumentCount(), arguments.size() - 1));
        }
        return operation;
    }

    private Task createTask(AdminOperation operation, byte[] argument) {
        String text = new String(argument, UTF_8);
        return switch (operation) {
            case STATUS -> result -> admin.getStatus(status -> result.complete(StatusDocument.of(status)));
            case INIT, INIT_INDEPENDENT -> {
                TokenScheme scheme = operation == AdminOperation.INIT ? TokenScheme.GROUPED : TokenScheme.INDEPENDENT;
                int expectedCount = parseNodeCount(text);
                yield result -> admin.initialize(
                        expectedCount, scheme, Callback.of(result::complete, result::completeExceptionally));
            }
            case LOCATE -> {
                Key key = Key.of(argument);
                yield result -> result.complete(LocationDocument.of(admin.locateKey(key)));
            }
            case CHECK_STOP -> result -> admin.checkStop(List.of(text.split(",", -1)), result::complete);
            case PLAN_LEAVE -> result -> result.complete(admin.planLeave());
            case LEAVE -> result -> admin.startLeave(createCompletion(result));
            case PLAN_REMOVE -> result -> result.complete(admin.planRemoval(text));
            case REMOVE -> result -> admin.removeMember(text, createCompletion(result));
            case CANCEL -> result -> admin.cancelMove(createCompletion(result));
            case PLAN_REBALANCE -> result -> admin.planRebalance(result::complete);
            case REBALANCE ->
                result -> {
                    admin.startRebalance(text);
                    result.complete(Map.of());
                };
            case BACKUP -> {
                CompletionStage<?> reply = backupEndpoint.apply(text);
                yield result -> reply.whenComplete((document, failure) -> {
                    if (failure == null) {
                        result.complete(document);
                    } else {
                        result.completeExceptionally(failure);
                    }
                });
            }
            case CONFIRM_DISK ->
                result -> admin.confirmDisk(text, Callback.of(result::complete, result::completeExceptionally));
            case PAUSE_HEALING, RESUME_HEALING ->
                result -> admin.setHealingPaused(operation == AdminOperation.PAUSE_HEALING, createCompletion(result));
            case PLAN_RECOVERY -> result -> admin.planRecovery(plan -> result.complete(EncodedDocument.of(plan)));
            case START_RECOVERY -> {
                RecoveryRequest request = new EncodedDocument(text).decodeValue(RecoveryRequest::decode);
                yield result -> admin.startRecovery(
                        request,
                        ranges -> result.complete(
                                Map.of("range_count", ranges.getRanges().size())));
            }
        };
    }

    private static int parseNodeCount(String text) {
        if (!text.matches("[0-9]{1,9}") || Integer.parseInt(text) < Member.RACK_COUNT) {
            throw new IllegalArgumentException("the expected node count must be at least %d, one per rack, got '%.64s'"
                    .formatted(Member.RACK_COUNT, text));
        }
        return Integer.parseInt(text);
    }

    private static Completion createCompletion(CompletableFuture<Object> result) {
        return failure -> {
            if (failure == null) {
                result.complete(Map.of());
            } else {
                result.completeExceptionally(failure);
            }
        };
    }
}
