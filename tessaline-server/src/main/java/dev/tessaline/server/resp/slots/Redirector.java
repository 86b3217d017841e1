package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.server.resp.session.ClientLibrary;
import dev.tessaline.server.resp.session.ClientSession;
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
 * </ul>
 *
 * <p>Redirects form no loop, since their target serves the first misrouted commands of each connection too.
 */
public final class Redirector {
    /** No library resends a command after this code, which means that the command was not applied. */
    private static final Decision REFUSAL = new Decision.Reject(
            "NOTREADY an earlier command on a slot of this command was redirected, and may not have run yet;"
                    + " this attempt was not applied; retry in 1 s");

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

    /** What a command does to its keys. Two event-time writes of a key may run in any order. */
    public enum Effect {
        READ,
        EVENT_TIME_WRITE,
        WRITE,
        MULTI_KEY_READ,
        MULTI_KEY_WRITE;

        boolean isRead() {
            return this == READ || this == MULTI_KEY_READ;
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
        record Reject(String error) implements Decision {}

        /** The command and all later ones start no earlier than {@code endNanos}. */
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
        pipeline.observeCommand(
                firstKeyToken, effect.isRead() ? Effect.READ : effect, earlierCount, hasLaterInput, nowNanos);
        SlotView view = hints.findView();
        if (view == null) {
            return null;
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
                    ? delayOrRefuse(earlier, command)
                    : null;
        }
        boolean followsRedirect = earlier != null && earlier.contains(slot);
        // A pipeline of Jedis throws on MOVED, and does not reload its map.
        if ((view.localSlots().get(slot) && !followsRedirect)
                || (session.library == ClientLibrary.JEDIS && pipeline.isPipelining())) {
            return null;
        }
        hints.getDrain().recordCommand();
        if (earlier != null && followsRedirect) {
            if (earlier.isCurrent(view, slot)) {
                return createRedirect(view, earlier, slot, command);
            }
            return earlier.isPending(nowNanos) ? delayOrRefuse(earlier, command) : null;
        }
        if (!isRedirectDue(view, slot, nowNanos)
                || (earlier != null && !earlier.isCurrent(view, slot))
                || !trySelectCommand(view, effect, hasLaterInput, nowNanos)) {
            return null;
        }
        redirected = earlier == null ? new RedirectedSlots(view.map()) : earlier;
        return createRedirect(view, redirected, slot, command);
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

    /** Decides on a command that cannot follow a pending redirect of its slot. */
    private @Nullable Decision delayOrRefuse(RedirectedSlots earlier, DataCommand command) {
        if (earlier.wasUnreadAt(command.getArrivalNanos())) {
            return REFUSAL;
        }
        if (session.library.isSynchronous()) {
            return pipeline.isPipelining() ? REFUSAL : null;
        }
        return new Decision.Delay(earlier.getExpiryNanos());
    }

    private static Decision createRedirect(SlotView view, RedirectedSlots slots, int slot, DataCommand command) {
        slots.recordRedirect(slot, command.getSequenceNumber());
        return new Decision.Reject("MOVED " + slot + " "
                + view.formatEndpoint(view.map().getNode(slot).address()));
    }

    /** Records a misrouted command, and returns whether its client should be made to reload its map. */
    @SuppressWarnings("ReferenceEquality") // The instance identifies the version of the local slots.
    private boolean isRedirectDue(SlotView view, int slot, long nowNanos) {
        if (runSlots != view.localSlots() || nowNanos - runEndNanos > MAX_MISROUTING_GAP_NANOS) {
            runSlots = view.localSlots();
            runStartNanos = nowNanos;
            redirectDue = false;
            redirectedInRun = false;
        }
        runEndNanos = nowNanos;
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
    private boolean trySelectCommand(SlotView view, Effect effect, boolean hasLaterInput, long nowNanos) {
        if (!redirectDue) {
            redirectDue = true;
            redirectDueNanos = nowNanos;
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
