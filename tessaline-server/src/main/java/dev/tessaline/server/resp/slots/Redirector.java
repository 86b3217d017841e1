package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.server.resp.session.ClientLibrary;
import dev.tessaline.server.resp.session.ClientSession;
import dev.tessaline.server.resp.session.TransactionState.Watch;
import dev.tessaline.server.resp.slots.SlotView.LocalState;
import java.time.Duration;
import java.util.BitSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the commands that get {@code MOVED} instead of running, on one connection to the cluster port. A connection
 * to the plain port has no redirector. Confined to the connection's loop.
 *
 * <p>Every node can serve every command, and a redirect only makes a client reload its map. So misrouted commands are
 * served until the client has evidently missed its periodic reload, or this node is shedding load or stopping. Then one
 * of them is redirected, and all of them if that does not help. The invariants are:
 *
 * <ul>
 *   <li>A redirect names the node of the present map, unless that is this node or may have failed.
 *   <li>A command on several slots is never redirected, because no one target is right for it.
 *   <li>No command overtakes a redirected one of its slot. It follows that one to the same target, or else waits until
 *       the client has had time to repeat it. Where the client could be waiting for this reply first, it is refused.
 *   <li>A connection with a watch gets no redirect, because a library would then run the block on another connection.
 *       Instead {@code WATCH} itself is redirected, before the client's next reload can move its slot.
 *   <li>A library that may repeat a whole pipeline gets no redirect in the same input as a block that runs, nor directly
 *       after a served command of the same slot.
 * </ul>
 *
 * <p>Redirects form no loop, since their target serves the first misrouted commands of each connection too. It delays a
 * misrouted {@code WATCH} instead, until its own map has had time to change.
 */
public final class Redirector {
    /** No library resends a command after this code, which means that the command was not applied. */
    private static final Decision REFUSAL = new Decision.Reject(
            "NOTREADY an earlier command on a slot of this command was redirected, and may not have run yet;"
                    + " this attempt was not applied; retry in 1 s");

    private static final Decision BLOCK_REFUSAL = new Decision.Reject(
            "NOTREADY an earlier command of this pipeline was redirected, so the library may repeat this block;"
                    + " this attempt was not applied; retry");

    private static final int NO_SLOT = -1;

    private static final Decision WATCH_REFUSAL = new Decision.Reject(
            "NOTREADY the slot of this key is moving to another node, so the watch has failed; restart the transaction");

    /** Outlasts the 5 s between reloads of the slot map that docs/clients.md recommends, and the spread of a new map. */
    private static final long RELOAD_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

    /** A client that has misrouted no command for this long has reloaded its map, or is nearly idle. */
    private static final long MAX_MISROUTING_GAP_NANOS = Duration.ofSeconds(3).toNanos();

    /** The time for which a client's map may be newer than this node's. */
    private static final long GOSSIP_DELAY_NANOS = Duration.ofMillis(500).toNanos();

    /** How long the first redirect waits for a read. */
    private static final long READ_SELECTION_NANOS = Duration.ofMillis(100).toNanos();

    /** How long a single redirect gets to take effect. redis-py reloads its map only after five or ten. */
    private static final long ESCALATION_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long WATCH_POLL_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
    private static final long MAX_WATCH_DELAY_NANOS = Duration.ofMillis(1200).toNanos();

    /** What a command does to its keys. Two event-time writes of a key may run in any order. */
    public enum Effect {
        READ,
        WATCH,
        EVENT_TIME_WRITE,
        WRITE,
        MULTI_KEY_READ,
        MULTI_KEY_WRITE;

        boolean isRead() {
            return this == READ || this == WATCH || this == MULTI_KEY_READ;
        }

        boolean isMultiKey() {
            return this == MULTI_KEY_READ || this == MULTI_KEY_WRITE;
        }
    }

    /** The properties of a read or write that its redirect depends on. */
    public interface DataCommand {
        long getSequenceNumber();

        long getArrivalNanos();

        LongStream streamTokens();
    }

    /** What happens to a command that does not run at once. */
    public sealed interface Decision {
        /** The command gets {@code error}, and does not run. */
        record Reject(String error) implements Decision {
            public boolean isRedirect() {
                return error.startsWith("MOVED ");
            }
        }

        /** The command and all later ones start no earlier than {@code endNanos}. A {@code WATCH} is then checked again. */
        record Delay(long endNanos) implements Decision {}
    }

    private final SlotHints hints;
    private final ClientSession session;
    private final PipelineObserver pipeline = new PipelineObserver();
    private @Nullable RedirectedSlots redirected;
    private boolean hadFailure;
    private long lastFailureNanos;

    /** The local slots during the present run of misrouted commands. A change of them starts a new run. */
    private @Nullable BitSet runSlots;

    private long runStartNanos;
    private long runEndNanos;
    private boolean redirectDue;
    private long redirectDueNanos;
    private boolean redirectedInRun;

    /** These describe the present batch: the commands that have arrived together. */
    private int lastServedSlot = NO_SLOT;

    private boolean batchHasBlock;
    private boolean batchHasRedirect;

    public Redirector(SlotHints hints, ClientSession session) {
        this.hints = hints;
        this.session = session;
    }

    /**
     * Returns null to run {@code command} at once. Call it for every data command, in order.
     *
     * @param earlierCount the number of unanswered commands that precede it
     * @param hasLaterInput whether received bytes follow it
     */
    public @Nullable Decision checkCommand(
            DataCommand command,
            long firstKeyToken,
            Effect effect,
            int earlierCount,
            boolean hasLaterInput,
            long nowNanos) {
        Decision decision = decideCommand(command, firstKeyToken, effect, earlierCount, hasLaterInput, nowNanos);
        if (!session.library.retriesWholePipelines()) {
            return decision;
        }
        if (decision instanceof Decision.Reject rejection) {
            batchHasRedirect |= rejection.isRedirect();
        } else if (batchHasRedirect && session.transaction.isOpen()) {
            return BLOCK_REFUSAL;
        } else if (effect != Effect.WATCH) {
            batchHasBlock |= session.transaction.isOpen();
            lastServedSlot = KeyTokens.getSlot(firstKeyToken);
        }
        return decision;
    }

    /** Must follow each command, with or without keys, that ends the received input. */
    public void endBatch() {
        lastServedSlot = NO_SLOT;
        batchHasBlock = false;
        batchHasRedirect = false;
    }

    private @Nullable Decision decideCommand(
            DataCommand command,
            long firstKeyToken,
            Effect effect,
            int earlierCount,
            boolean hasLaterInput,
            long nowNanos) {
        // A watched block runs as one command, which the client awaits. A library that pins it throws on a redirect, so
        // it should keep its map like any other with dependent commands.
        if (session.library.pinsTransactions() || !hasWatch() || !session.transaction.isOpen()) {
            pipeline.observeCommand(
                    firstKeyToken, effect.isRead() ? Effect.READ : effect, earlierCount, hasLaterInput, nowNanos);
        }
        SlotView view = hints.findView();
        if (view == null) {
            return null;
        }
        if (redirected != null) {
            redirected.recordInput(command.getArrivalNanos(), session.library.isSynchronous());
        }
        expireRedirects(nowNanos);
        RedirectedSlots earlier = redirected;
        int slot = KeyTokens.getSlot(firstKeyToken);
        if (effect.isMultiKey() && command.streamTokens().anyMatch(token -> KeyTokens.getSlot(token) != slot)) {
            pipeline.recordMultiSlotCommand(nowNanos);
            hints.getDrain().recordCommand();
            hints.getDrain().extendForReload();
            return earlier != null
                            && earlier.isPending(nowNanos)
                            && command.streamTokens().anyMatch(token -> earlier.contains(KeyTokens.getSlot(token)))
                    ? delayOrRefuse(view, earlier, command, nowNanos)
                    : null;
        }
        // The peers already omit this node from their maps.
        if (effect == Effect.WATCH
                && !session.library.pinsTransactions()
                && hints.getDrain().hasBegun()
                && view.localState() != LocalState.STOPPING
                && canDelayWatch(command, nowNanos)) {
            return new Decision.Delay(nowNanos + WATCH_POLL_INTERVAL_NANOS);
        }
        boolean followsRedirect = earlier != null && earlier.contains(slot);
        // A pipeline of Jedis throws on MOVED, and does not reload its map.
        if ((view.localSlots().get(slot) && !followsRedirect)
                || (session.library == ClientLibrary.JEDIS && pipeline.isPipelining())) {
            return null;
        }
        hints.getDrain().recordCommand();
        // phpredis awaits each command of a block. After a redirect there, it assigns replies to the wrong commands.
        boolean inAwaitedBlock = session.transaction.isOpen() && earlierCount == 0 && !hasLaterInput;
        boolean mustStay = batchHasBlock || inAwaitedBlock || (hasWatch() && effect != Effect.WATCH);
        if (earlier != null && followsRedirect) {
            if (earlier.isCurrent(view, slot) && !mustStay) {
                return createRedirect(view, slot, command);
            }
            return earlier.isPending(nowNanos) ? delayOrRefuse(view, earlier, command, nowNanos) : null;
        }
        recordMisroutedCommand(view, nowNanos);
        if (mustStay) {
            return null;
        }
        if (effect == Effect.WATCH && mayLoseWatchByReload(view, nowNanos)) {
            return checkMisroutedWatch(view, slot, command, nowNanos);
        }
        if (!isRedirectDue(view, slot, nowNanos)
                || (earlier != null && !earlier.isCurrent(view, slot))
                || !trySelectCommand(view, slot, effect, hasLaterInput, nowNanos)) {
            return null;
        }
        return createRedirect(view, slot, command);
    }

    /** Keeps a stopping node serving for a new watch of the connection, until the result is run. */
    public Runnable registerWatch() {
        return hints.getDrain().registerWatch();
    }

    ClientLibrary getLibrary() {
        return session.library;
    }

    SlotHints getHints() {
        return hints;
    }

    /** Records that a command of the connection has failed at {@code failureNanos}. */
    public void recordFailure(long failureNanos) {
        hadFailure = true;
        lastFailureNanos = failureNanos;
    }

    /** Must follow the writing of each reply that may be a redirect. */
    public void recordWrittenReply(long sequenceNumber, long nowNanos) {
        if (redirected != null) {
            redirected.recordWrittenReply(sequenceNumber, nowNanos);
        }
    }

    /** Releases an outdated map, which an idle connection would retain for good. Call it periodically. */
    public void expireRedirects(long nowNanos) {
        SlotView view = redirected == null ? null : hints.findView();
        if (redirected != null && view != null) {
            redirected.adoptMap(view, nowNanos);
            redirected = redirected.isEmpty() ? null : redirected;
        }
    }

    /**
     * Returns whether the client should keep its map, because new commands at another node could overtake those that are
     * unanswered here. It has to leave a node without slots anyway.
     */
    boolean mustKeepMap(SlotView view, long nowNanos) {
        return pipeline.reliesOnOrder(nowNanos) && !view.localSlots().isEmpty();
    }

    /** A failed watch counts too, since it must abort its block. */
    boolean hasWatch() {
        return session.transaction.findWatch() != null;
    }

    /**
     * Returns whether a misrouted {@code WATCH} is redirected even if no other command would be. A client that should keep
     * its map is exempt, unless it has already been told to reload it.
     */
    private boolean mayLoseWatchByReload(SlotView view, long nowNanos) {
        return !session.library.pinsTransactions() && (redirected != null || !mustKeepMap(view, nowNanos));
    }

    /** The redirect waits until all nodes have the same map, since the reload that it starts could move the slot again. */
    private @Nullable Decision checkMisroutedWatch(SlotView view, int slot, DataCommand command, long nowNanos) {
        if (!view.hasTarget(slot) || (!view.gossiped() && view.localState() == LocalState.NORMAL)) {
            return null;
        }
        boolean canRecordTarget = redirected == null || redirected.isCurrent(view, slot);
        boolean mapHasSpread =
                view.localState() == LocalState.STOPPING || nowNanos - runStartNanos >= GOSSIP_DELAY_NANOS;
        if (!(canRecordTarget && mapHasSpread) && canDelayWatch(command, nowNanos)) {
            return new Decision.Delay(nowNanos + WATCH_POLL_INTERVAL_NANOS);
        }
        return canRecordTarget ? createRedirect(view, slot, command) : WATCH_REFUSAL;
    }

    private static boolean canDelayWatch(DataCommand command, long nowNanos) {
        return nowNanos - command.getArrivalNanos() < MAX_WATCH_DELAY_NANOS;
    }

    /** Decides on a command that cannot follow a pending redirect of its slot. */
    private @Nullable Decision delayOrRefuse(
            SlotView view, RedirectedSlots earlier, DataCommand command, long nowNanos) {
        if (earlier.wasUnreadAt(command.getArrivalNanos())) {
            return REFUSAL;
        }
        if (session.library.isSynchronous()) {
            return pipeline.isPipelining() ? REFUSAL : null;
        }
        // The library may resend the redirected command to this connection, where it would follow a delayed one.
        if (command.streamTokens().anyMatch(token -> earlier.hasLostTarget(view, KeyTokens.getSlot(token), nowNanos))) {
            return REFUSAL;
        }
        return new Decision.Delay(earlier.getExpiryNanos());
    }

    private Decision createRedirect(SlotView view, int slot, DataCommand command) {
        // The target of a repeated WATCH would miss the changes since the first one.
        Watch watch = session.transaction.findWatch();
        if (watch != null && watch.revision != null) {
            return WATCH_REFUSAL;
        }
        if (redirected == null) {
            redirected = new RedirectedSlots(view.map());
        }
        redirected.recordRedirect(slot, command.getSequenceNumber());
        return new Decision.Reject("MOVED " + slot + " "
                + view.formatEndpoint(view.map().getNode(slot).address()));
    }

    @SuppressWarnings("ReferenceEquality") // The instance identifies the version of the local slots.
    private void recordMisroutedCommand(SlotView view, long nowNanos) {
        if (runSlots != view.localSlots() || nowNanos - runEndNanos > MAX_MISROUTING_GAP_NANOS) {
            runSlots = view.localSlots();
            runStartNanos = nowNanos;
            redirectDue = false;
            redirectedInRun = false;
        }
        runEndNanos = nowNanos;
    }

    /** Returns whether the client of a misrouted command should be made to reload its map. */
    private boolean isRedirectDue(SlotView view, int slot, long nowNanos) {
        if (!view.hasTarget(slot) || !view.isSettled(nowNanos)) {
            return false;
        }
        LocalState state = view.localState();
        if (pipeline.sendsMultiSlotCommands(nowNanos)) {
            // A redirect would delay or fail those commands. One that does not pipeline may send no more before the
            // stop. A failure from before this node gave up its share belongs to another fault.
            return state == LocalState.STOPPING
                    ? !(pipeline.isPipelining() && hints.getDrain().extendForReload())
                    : state == LocalState.DEGRADED && hadFailure && lastFailureNanos - view.localChangeNanos() >= 0;
        }
        if (state == LocalState.DEGRADED && view.localSlots().isEmpty()) {
            return true;
        }
        // An explicit pipeline of node-redis, whose commands share a slot, throws on MOVED.
        if (session.library == ClientLibrary.NODE_REDIS && pipeline.mayBeInBatchOfOneSlot()) {
            return false;
        }
        if (mustKeepMap(view, nowNanos)) {
            // ioredis sends the slots of a node that it has lost to random nodes, which keeps no order either.
            return !view.recentSlots().get(slot) && nowNanos - runStartNanos >= GOSSIP_DELAY_NANOS;
        }
        // A pipeline of Jedis with one command for this node looks like a plain call.
        return (state != LocalState.NORMAL && session.library != ClientLibrary.JEDIS)
                || nowNanos - runStartNanos >= RELOAD_TIMEOUT_NANOS;
    }

    /** The first redirect prefers a read at the end of the input, on which the fewest commands depend. */
    private boolean trySelectCommand(SlotView view, int slot, Effect effect, boolean hasLaterInput, long nowNanos) {
        if (!redirectDue) {
            redirectDue = true;
            redirectDueNanos = nowNanos;
        }
        if (slot == lastServedSlot) {
            return false;
        }
        long overdueNanos = nowNanos - redirectDueNanos;
        boolean redirectsAll = overdueNanos >= ESCALATION_DELAY_NANOS
                || (view.localSlots().isEmpty()
                        && (view.localState() == LocalState.DEGRADED || !pipeline.isPipelining()));
        boolean preferred = !hasLaterInput
                && (effect.isRead() || pipeline.reliesOnOrder(nowNanos) || overdueNanos >= READ_SELECTION_NANOS);
        boolean selected = redirectsAll || (preferred && !redirectedInRun);
        redirectedInRun |= selected;
        return selected;
    }
}
