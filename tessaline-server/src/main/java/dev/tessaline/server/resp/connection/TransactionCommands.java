package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyRequest;
import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.Revision;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.replication.command.ChangeExpiry;
import dev.tessaline.core.replication.command.Condition;
import dev.tessaline.core.replication.command.ConditionalSet;
import dev.tessaline.core.replication.command.Delete;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.core.update.ProjectedRead;
import dev.tessaline.core.update.ReadFields;
import dev.tessaline.core.update.ReadKey;
import dev.tessaline.core.update.Transaction;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.server.resp.connection.Command.Category;
import dev.tessaline.server.resp.connection.Command.KeyLayout;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.protocol.ReplyEncoder;
import dev.tessaline.server.resp.session.ClientLibrary;
import dev.tessaline.server.resp.session.TransactionState;
import dev.tessaline.server.resp.session.TransactionState.Step;
import dev.tessaline.server.resp.session.TransactionState.Watch;
import dev.tessaline.server.resp.slots.Redirector;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * MULTI, EXEC, DISCARD, WATCH and UNWATCH on one key. Each command of a block becomes an update, and EXEC runs them as
 * one {@link Transaction}. Clients pipeline a whole block, so a refused command makes its EXEC fail. Thread-safe.
 */
public final class TransactionCommands {
    /** An open block is outside the client buffers, which an idle connection must not hold. So it has a small limit. */
    private static final int MAX_BLOCK_BYTES = 64 << 10;

    /** The open blocks of all connections may hold this part of the size of the client buffers, besides those. */
    private static final int OPEN_BLOCK_DIVISOR = 4;

    /** Bounds the work of comparing the keys of one WATCH. */
    private static final int MAX_WATCH_ARGUMENTS = 1024;

    private static final int STEP_OVERHEAD_BYTES = 128;
    private static final long ARGUMENT_OVERHEAD_BYTES = 32;
    /** An empty bulk string has this many bytes in a reply. */
    private static final int MIN_ELEMENT_BYTES = 6;

    /** The record of a smaller value is no larger than most replies. */
    private static final int MIN_PROJECTED_VALUE_BYTES = 64;

    /** A larger reply is not encoded in order to compare it with the record. */
    private static final int MAX_PROJECTED_REPLY_BYTES = 2 << 20;

    private static final Reply QUEUED = Reply.ofStatus("QUEUED");

    /** Stands for a command whose arguments are invalid. */
    private static final KeyUpdate NO_CHANGE = new ChangeExpiry(Expiry.NONE, ChangeExpiry.NEVER, false);

    /** WATCH and EXEC as they run: as updates of a key that is known. */
    private final Command runningWatch = new Command("watch", 2, Category.WRITE, KeyLayout.FIRST, _ -> {});

    private final Command runningExec = new Command("exec", 1, Category.WRITE, KeyLayout.FIRST, _ -> {});
    private final Metrics.Timer watchTimer;
    private final Metrics.Timer execTimer;

    public TransactionCommands(ClientMetrics metrics) {
        watchTimer = metrics.registerCommandTimer(runningWatch);
        execTimer = metrics.registerCommandTimer(runningExec);
    }

    static int computeOpenBlockLimit(long maxBufferedBytes) {
        return Math.clamp(maxBufferedBytes / OPEN_BLOCK_DIVISOR, 2 * MAX_BLOCK_BYTES, Integer.MAX_VALUE);
    }

    public List<Command> getCommands() {
        return List.of(
                new Command("multi", 1, Category.TRANSACTION, TransactionCommands::openBlock),
                new Command("exec", 1, Category.TRANSACTION, this::executeBlock),
                new Command("discard", 1, Category.TRANSACTION, TransactionCommands::discardBlock),
                new Command("watch", -2, Category.TRANSACTION, KeyLayout.ALL, this::watchKey),
                new Command("unwatch", 1, request -> {
                    request.getSession().transaction.clear();
                    request.complete(Reply.OK);
                }));
    }

    /** Adds {@code request} to the open block, or throws {@link CommandException}. {@code definition} is null if it has no key. */
    public static void queueCommand(Request request, @Nullable KeyCommand definition) {
        TransactionState block = request.getSession().transaction;
        if (definition == null || !definition.keys().hasKeys()) {
            throw refuseInBlock(request.getKeyword(0));
        }
        if (!definition.keys().hasCompleteGroups(request.getArgumentCount())) {
            throw CommandException.createArityError(definition.name());
        }
        Key key = parseKey(request);
        if (definition.keys().countKeys(request.getArgumentCount()) > 1 || !tryBindKey(request, key)) {
            // phpredis leaves a watch behind when a node dies. After an error here it would never end its block.
            if (block.findWatch() != null
                    && request.getSession().followsSlotMap
                    && request.getSession().library == ClientLibrary.OTHER) {
                block.markFailed();
                request.complete(QUEUED);
                return;
            }
            throw createSecondKeyError();
        }
        long stepBytes = STEP_OVERHEAD_BYTES
                + IntStream.range(0, request.getArgumentCount())
                        .mapToLong(index -> ARGUMENT_OVERHEAD_BYTES
                                + request.getRawArguments().getLength(index))
                        .sum();
        if (block.getSizeBytes() + stepBytes > MAX_BLOCK_BYTES) {
            throw new CommandException("ERR the commands of a MULTI block must have at most %d bytes, got %d"
                    .formatted(MAX_BLOCK_BYTES, block.getSizeBytes() + stepBytes));
        }
        Step step = parseStep(request, definition);
        request.getConnection().checkRedirect(request, key.getToken(), Redirector.Effect.MULTI_KEY_WRITE);
        reserveBytes(request, (int) stepBytes);
        block.addStep(step, (int) stepBytes);
        request.complete(QUEUED);
    }

    private static boolean tryBindKey(Request request, Key key) {
        TransactionState block = request.getSession().transaction;
        if (block.getKey() == null) {
            reserveBytes(request, key.getBytes().length);
        }
        return block.tryBindKey(key);
    }

    /** An idle client may never end its block, so nothing waits for this memory. */
    private static void reserveBytes(Request request, int byteCount) {
        if (!request.getSession().transaction.tryReserve(request.getConnection().getOpenBlockBytes(), byteCount)) {
            throw new CommandException(
                    "OVERLOADED the open MULTI blocks of all connections have reached their limit; no command of this block is run");
        }
    }

    private static void openBlock(Request request) {
        TransactionState block = request.getSession().transaction;
        // As in Redis, this error does not abort the block.
        request.complete(block.isOpen() ? Reply.ofError("ERR MULTI calls can not be nested") : Reply.OK);
        block.open();
    }

    /** phpredis's cluster client answers a failed EXEC with DISCARD. After an error for that, it returns each reply for the next command. */
    private static void discardBlock(Request request) {
        if (!request.getSession().followsSlotMap
                || !request.getSession().transaction.followsExec(request.getSequenceNumber())) {
            getOpenBlock(request, "DISCARD").clear();
        }
        request.complete(Reply.OK);
    }

    private void watchKey(Request request) {
        TransactionState block = request.getSession().transaction;
        if (block.isOpen()) {
            request.complete(Reply.ofError("ERR WATCH inside MULTI is not allowed"));
            return;
        }
        if (block.hasFailedWatch()) {
            block.clear();
        }
        if (isRedirectableWatch(request) && tryRedirectWatch(request)) {
            return;
        }
        Watch watch = beginWatch(request);
        boolean wasIncomplete = watch.incomplete;
        watch.incomplete = true;
        Key key = parseKey(request);
        if (hasSecondKey(request) || !tryBindKey(request, key)) {
            watch.failIfAbandoned(request.getArrivalNanos());
            throw createSecondKeyError();
        }
        watch.incomplete = wasIncomplete;
        if (watch.revision != null) {
            request.complete(Reply.OK);
            return;
        }
        ClientConnection connection = request.getConnection();
        request.setCommand(runningWatch, watchTimer);
        // A pipelined EXEC needs the revision.
        connection.addBarrier(submitUpdate(request, key, ReadKey.REVISION, 0, (operation, _) -> {
            watch.revision = Revision.decode(createReader(operation.getUpdateResult()));
            watch.revisionNanos = connection.getSliceNanos();
            return Reply.OK;
        }));
    }

    /** Any other WATCH gets an error that aborts the block, which a redirect would avoid. */
    private static boolean isRedirectableWatch(Request request) {
        TransactionState block = request.getSession().transaction;
        return !hasSecondKey(request)
                && request.getRawArguments().getLength(1) <= Key.MAX_BYTES
                && (block.findWatch() == null || parseKey(request).equals(block.getKey()));
    }

    private static boolean hasSecondKey(Request watch) {
        byte[] firstKey = watch.getBytes(1);
        return watch.getArgumentCount() > MAX_WATCH_ARGUMENTS
                || IntStream.range(2, watch.getArgumentCount())
                        .anyMatch(index -> !Arrays.equals(watch.getBytes(index), firstKey));
    }

    /** Returns false if the WATCH runs at once, and true if it has been redirected, refused or delayed. */
    private boolean tryRedirectWatch(Request request) {
        ClientConnection connection = request.getConnection();
        switch (connection.decideRedirect(request, parseKey(request).getToken(), Redirector.Effect.WATCH)) {
            case Redirector.Decision.Reject rejection -> {
                if (rejection.isRedirect()) {
                    request.getSession().transaction.clear();
                } else {
                    beginWatch(request).revision = null;
                }
                request.refuse(new CommandException(rejection.error()));
            }
            case Redirector.Decision.Delay(long endNanos) -> {
                connection.getAdmission().delayCommands(endNanos);
                request.runWhenAdmitted(() -> true, () -> resumeWatch(request));
            }
            case null -> {
                return false;
            }
        }
        return true;
    }

    private void resumeWatch(Request request) {
        try {
            watchKey(request);
        } catch (CommandException refusal) {
            request.refuse(refusal);
        }
    }

    private static Watch beginWatch(Request request) {
        Watch watch = request.getSession().transaction.beginWatch();
        watch.replyNanos = request.getConnection().getSliceNanos();
        if (watch.endListener == null) {
            watch.endListener = request.getConnection().registerWatch();
        }
        return watch;
    }

    private void executeBlock(Request request) {
        TransactionState block = getOpenBlock(request, "EXEC");
        block.recordExec(request.getSequenceNumber());
        Key key = block.getKey();
        Watch watch = block.findWatch();
        if (block.hasFailed()) {
            request.complete(Reply.ofError("EXECABORT Transaction discarded because of previous errors."));
        } else if (block.hasFailedWatch()) {
            // Not nil, since this may be the next user of a pooled connection, which does not check for that.
            request.complete(Reply.ofError("EXECABORT Transaction discarded because its WATCH has failed."));
        } else if (key == null) {
            request.complete(Reply.ofArray());
        } else if (repeatsTooManyElements(block.getSteps())) {
            request.complete(Reply.ofError("ERR " + Transaction.LARGE_RESULTS_MESSAGE));
        } else {
            List<Step> steps = block.getSteps();
            var transaction = new Transaction(
                    watch == null ? null : watch.revision,
                    steps.stream().map(Step::update).toList());
            request.setCommand(runningExec, execTimer);
            submitUpdate(
                            request,
                            key,
                            transaction,
                            block.getSizeBytes(),
                            (operation, _) -> formatResults(steps, operation.getUpdateResult()))
                    .holdOpenBlockBytes(block.transferReservation());
        }
        block.clear();
    }

    /** The transaction measures the records in its results, and cannot see that a reply repeats their fields. */
    private static boolean repeatsTooManyElements(List<Step> steps) {
        IntSummaryStatistics counts =
                steps.stream().mapToInt(Step::repeatedElementCount).summaryStatistics();
        return (counts.getSum() - Math.max(0, counts.getMax())) * MIN_ELEMENT_BYTES
                > Transaction.MAX_FURTHER_RESULT_BYTES;
    }

    private static SingleKeyCommand submitUpdate(
            Request request, Key key, KeyUpdate update, int blockBytes, ReplyFormat format) {
        SingleKeyCommand command = new SingleKeyCommand();
        command.parseArguments(request, KeyCommand.defineUpdate("exec", 1, format, _ -> update), 0);
        command.getRecord().setKey(key);
        command.replaceRequest(request, blockBytes);
        return command;
    }

    /** As in Redis, invalid arguments fail only their own command, when the block runs. */
    private static Step parseStep(Request request, KeyCommand definition) {
        var operation = new MultiKeyOperation();
        ReplyFormat format;
        try {
            format = definition.parser().parseOperation(request, 1, operation);
        } catch (CommandException refusal) {
            return new Step(NO_CHANGE, 0, _ -> refusal.toReply());
        }
        if (operation.findServiceCall() != null) {
            throw refuseInBlock(definition.name());
        }
        boolean resp3 = request.getSession().resp3;
        KeyUpdate update = switch (operation.getKind()) {
            case GET ->
                format instanceof PartialReadFormat partial
                        ? new ReadFields(partial.fieldNames())
                        : (ProjectedRead) (state, time) -> encodeSmallReply(format, resp3, state, time);
            case SET ->
                new ConditionalSet(operation.getRecord().toValue(), Condition.ALWAYS, operation.getExpiry(), false);
            case DELETE -> Delete.UNCONDITIONAL;
            case UPDATE -> operation.getUpdate();
            case SET_NEWER -> throw refuseInBlock("setnewer");
        };
        if (operation.getKind() != KeyRequest.Kind.GET && operation.getKind() != KeyRequest.Kind.DELETE) {
            request.checkKeyWritable(1);
        }
        boolean returnsArray = definition.aggregation() == KeyCommand.Aggregation.VALUES;
        return new Step(update, format.getRepeatedElementCount(), result -> {
            Reply reply = formatResult(update, format, result);
            return returnsArray ? Reply.ofArray(reply) : reply;
        });
    }

    /** Returns the reply of a read of {@code state}, or null unless that is smaller than the value. */
    private static byte @Nullable [] encodeSmallReply(
            ReplyFormat format, boolean resp3, KeyState state, UpdateTime time) {
        byte[] value = state.getValue();
        if (value == null || value.length < MIN_PROJECTED_VALUE_BYTES) {
            return null;
        }
        var operation = new MultiKeyOperation();
        operation.getRecord().setRecord(state.toRecord());
        operation.setReadTime(TimeBounds.ofExact(time.getMicros()));
        Reply reply = format.formatReply(operation, false);
        if (ReplyEncoder.getMaxSizeBytes(reply) > MAX_PROJECTED_REPLY_BYTES) {
            return null;
        }
        byte[] encoded = ReplyEncoder.encodeReply(reply, resp3);
        return encoded.length < value.length ? encoded : null;
    }

    private static Reply formatResults(List<Step> steps, UpdateResult result) {
        List<UpdateResult> results = Transaction.decodeResults(result);
        return results == null
                ? Reply.NULL_ARRAY
                : Reply.ofArray(IntStream.range(0, steps.size())
                        .mapToObj(index -> steps.get(index).format().apply(results.get(index)))
                        .toList());
    }

    /** Gives {@code format} an operation in the state in which the command would have left it outside a block. */
    private static Reply formatResult(KeyUpdate update, ReplyFormat format, UpdateResult result) {
        RequestException error = result.error();
        if (error != null) {
            return Reply.ofFailure(error);
        }
        byte[] encoded = update instanceof ProjectedRead ? ProjectedRead.findProjection(result) : null;
        if (encoded != null) {
            return new Reply.Encoded(encoded, encoded);
        }
        var operation = new MultiKeyOperation();
        operation.setUpdateResult(result);
        if (update instanceof ProjectedRead || update instanceof ReadFields) {
            operation.getRecord().setRecord(VersionedValue.decode(createReader(result)));
            operation.setReadTime(TimeBounds.ofExact(result.number()));
        }
        return format.formatReply(operation, result.number() == 1);
    }

    private static WireReader createReader(UpdateResult result) {
        return new WireReader(Objects.requireNonNull(result.value()));
    }

    private static Key parseKey(Request request) {
        request.checkKeyLength(1);
        return Key.of(request.getBytes(1));
    }

    private static TransactionState getOpenBlock(Request request, String commandName) {
        TransactionState block = request.getSession().transaction;
        if (!block.isOpen()) {
            throw new CommandException("ERR %s without MULTI".formatted(commandName));
        }
        return block;
    }

    private static CommandException refuseInBlock(String commandName) {
        return new CommandException("ERR %s is not supported in a MULTI block, so no command of this block is run"
                .formatted(commandName.toUpperCase(Locale.ROOT)));
    }

    private static CommandException createSecondKeyError() {
        return new CommandException(
                "ERR a MULTI block and its WATCH must use a single key, because only one key changes"
                        + " atomically; no command of this block is run. For several keys, use a pipeline without a transaction");
    }
}
