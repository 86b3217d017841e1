package dev.tessaline.server.resp;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.store.Key;
import dev.tessaline.server.resp.protocol.BufferBudget;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.slots.HintHistory;
import dev.tessaline.server.resp.slots.RedirectPolicy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the replies of one connection that become MOVED, where {@link RedirectPolicy} asks for a redirect. Confined to the
 * connection's loop.
 *
 * <p>A client runs a redirected command again on another node, possibly after commands that it sent later. So every command is
 * served here, and only a read or a SETNEWER, whose repetition changes nothing, has its reply replaced. That is decided when the
 * reply is written: all earlier commands have then finished, and no later one that has arrived may have any of its keys.
 *
 * <p>A redirect also makes the client send all moved slots to other nodes, where its new commands could overtake those that
 * are unanswered here. So a connection that has recently relied on the order of its pipeline is redirected only for a
 * slot that was never here. ioredis sends the slots of a node that it has lost to random nodes, in no order, until a redirect.
 *
 * <p>A stopping node also redirects writes, without running them, if the connection has only ever sent one command at a time.
 * It then runs no further command of that connection, which the repetition of a redirected one could overwrite.
 */
final class Redirector {
    private static final long MIN_NANOS_SINCE_DEPENDENCY =
            Duration.ofSeconds(10).toNanos();
    /** A command with more keys is assumed to depend on the others. */
    private static final int MAX_TRACKED_KEYS_PER_COMMAND = 128;
    /** So is a backlog of input that outlasts the replies to this many commands. */
    private static final int MAX_ANSWERED_COMMANDS = 1024;

    private static final int BYTES_PER_TRACKED_KEY = 160;

    /** Two reads of a key may run in any order, and so may two reports. */
    private enum Effect {
        READ,
        REPORT,
        WRITE
    }

    private static final class TrackedCommand {
        final Effect effect;
        final List<Long> tokens = new ArrayList<>(1);
        /** Null once it is answered. */
        @Nullable
        Request request;

        boolean hasSuccessor;

        TrackedCommand(Request request) {
            this.request = request;
            this.effect = getEffect(request.getCommand());
        }
    }

    private final ServerState server;
    private final RedirectPolicy policy;
    private final BufferBudget.Account account;
    private final ArrayDeque<TrackedCommand> unansweredCommands = new ArrayDeque<>(0);
    /** Those that were answered after the arrival of commands that are not observed yet. */
    private final List<TrackedCommand> answeredCommands = new ArrayList<>(0);

    private final Map<Long, TrackedCommand> lastCommandsByToken = new HashMap<>();
    private long nextRedirectNanos;
    private boolean handedOver;
    private boolean hasPipelined;

    Redirector(ServerState server, RedirectPolicy policy, BufferBudget.Account account) {
        this.server = server;
        this.policy = policy;
        this.account = account;
        this.nextRedirectNanos = server.getClock().getTimeNanos();
    }

    /** Refuses a command that has not started with MOVED, if the node is stopping and the client can follow safely. */
    void redirectIfStopping(Request request, int firstKeyIndex) {
        if (!server.getHandover().isRunning() || !(handedOver || policy.canRedirect())) {
            return;
        }
        server.getHandover().recordCommand();
        hasPipelined |= !request.getConnection().hasSingleCommand();
        int slot = KeyTokens.computeSlot(request.getBytes(firstKeyIndex));
        // The last slot map gives this node no slot, or all of them if it has no peer.
        NodeAddress target = server.getBackend().slotHints().getHistory().findNewNode(slot);
        if (target != null && (handedOver || !hasPipelined)) {
            handedOver = true;
            throw new CommandException(formatRedirect(slot, target));
        }
    }

    /** Observes the start of the operation on {@code key}, which {@code precedingKeyCount} keys of {@code request} precede. */
    void observeKey(Request request, int precedingKeyCount, Key key) {
        if (precedingKeyCount == 0
                && policy.observeSlot(
                        server.getBackend().slotHints().getHistory(), KeyTokens.getSlot(key.getToken()))) {
            unansweredCommands.add(new TrackedCommand(request));
        }
        TrackedCommand command = unansweredCommands.peekLast();
        if (command == null || !request.equals(command.request)) {
            return;
        }
        if (precedingKeyCount >= MAX_TRACKED_KEYS_PER_COMMAND) {
            recordDependency();
            return;
        }
        account.reserve(BYTES_PER_TRACKED_KEY);
        command.tokens.add(key.getToken());
        TrackedCommand previous = lastCommandsByToken.put(command.tokens.getLast(), command);
        if (previous != null && !previous.equals(command)) {
            previous.hasSuccessor = true;
            if (previous.effect != command.effect || command.effect == Effect.WRITE) {
                recordDependency();
            }
        }
    }

    /**
     * Returns {@code reply} or a redirect. Call it for every request in order, just before its reply is written.
     *
     * @param hasUnseenCommands whether commands have arrived whose keys were not observed yet
     */
    Reply selectReply(Request request, Reply reply, boolean hasUnseenCommands, long nowNanos) {
        TrackedCommand command = unansweredCommands.peekFirst();
        if (command == null || !request.equals(command.request)) {
            return reply;
        }
        command.request = null;
        answeredCommands.add(unansweredCommands.removeFirst());

        hasPipelined |= hasUnseenCommands || !unansweredCommands.isEmpty();
        if (answeredCommands.size() > MAX_ANSWERED_COMMANDS) {
            recordDependency();
            forgetAnsweredCommands();
        } else if (!hasUnseenCommands) {
            forgetAnsweredCommands();
        }
        if (command.effect == Effect.WRITE
                || command.hasSuccessor
                || hasUnseenCommands
                || reply instanceof Reply.Failure) {
            return reply;
        }
        int slot = KeyTokens.getSlot(command.tokens.getFirst());
        HintHistory history = server.getBackend().slotHints().getHistory();
        if (nowNanos - nextRedirectNanos < 0 && history.wasLocal(slot)) {
            return reply;
        }
        NodeAddress target = policy.findRedirect(history, slot);
        return target == null ? reply : Reply.ofError(formatRedirect(slot, target));
    }

    private static String formatRedirect(int slot, NodeAddress target) {
        return "MOVED %d %s:%d".formatted(slot, target.host(), target.port());
    }

    private void forgetAnsweredCommands() {
        for (TrackedCommand command : answeredCommands) {
            command.tokens.forEach(token -> lastCommandsByToken.remove(token, command));
            account.release((long) BYTES_PER_TRACKED_KEY * command.tokens.size());
        }
        answeredCommands.clear();
    }

    private void recordDependency() {
        nextRedirectNanos = server.getClock().getTimeNanos() + MIN_NANOS_SINCE_DEPENDENCY;
    }

    private static Effect getEffect(Command command) {
        if (command.category() == Command.Category.READ) {
            return Effect.READ;
        }
        return command.name().equals(WriteCommands.SET_NEWER) ? Effect.REPORT : Effect.WRITE;
    }
}
