package dev.tessaline.server.resp.connection;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.server.resp.protocol.BufferBudget;
import dev.tessaline.server.resp.session.ClientSession;
import dev.tessaline.server.resp.slots.HintHistory;
import dev.tessaline.server.resp.slots.RedirectPolicy;
import dev.tessaline.server.resp.slots.SlotHints;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the commands of one connection that get MOVED instead of running. Confined to the connection's loop.
 *
 * <p>One redirect makes a client reload its map, so nearly all misrouted commands are served, and redirects become
 * rarer while the client ignores them. These invariants keep redirects from multiplying:
 *
 * <ul>
 *   <li>No redirect names a slot that this node's map gives to this node, or a target that the map omits as failed.
 *   <li>A command on several slots is never redirected, because no one target is right for it.
 * </ul>
 *
 * <p>A redirect keeps the order of a key's commands for these reasons:
 *
 * <ul>
 *   <li>The command has not run, and the client learns of the redirect only after all earlier commands have finished.
 *   <li>Later commands of the slot that could depend on it are redirected too, and while the client may not have read
 *       the redirect, to the same node. The last command of the input is preferred, so there rarely are any.
 *   <li>Such a command is refused if the invariants forbid its redirect. To make that rare, a connection that sends
 *       commands on several slots first gets time for its periodic reload, and then only its reads start redirects.
 *   <li>After the reload, new commands could overtake those that are unanswered here. So a connection that relies on
 *       the order of its pipeline is redirected only if it must leave this node anyway, or has stopped following any
 *       map: ioredis sends the slots of a node that it has lost to random nodes.
 * </ul>
 */
public final class Redirector {
    /** No library resends a command after this code, which means that the command was not applied. */
    private static final String REFUSAL =
            "NOTREADY an earlier command on a key of this command was redirected, and may not have run yet;"
                    + " this attempt was not applied; retry in 1 s";

    private static final int KEY_HASH_MASK = (1 << 14) - 1;
    private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(5).toNanos();
    /** The interval between redirects is the time since the first one, divided by this. */
    private static final int BACKOFF_DIVISOR = 4;
    /** How long a due redirect waits for a read, and how much longer for the end of the input. */
    private static final long SELECTION_TIMEOUT_NANOS = Duration.ofMillis(100).toNanos();

    /** What a command does to its keys. Two reports of a key may run in any order. */
    public enum Effect {
        READ,
        REPORT,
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
    interface DataCommand {
        long getSequenceNumber();

        LongStream streamTokens();

        List<byte[]> getArguments();
    }

    /** Supplies null until the node serves. */
    private final Supplier<@Nullable SlotHints> hintsSupplier;

    private final ClientHandover handover;
    private final RedirectPolicy policy;
    private final BufferBudget.Account account;
    /** The slots of which every later command depends on a redirected one. */
    private BitSet redirectedSlots = new BitSet(0);
    /** The slots of the redirected reads of one key, and a hash of each such key. */
    private BitSet slotsWithRedirectedRead = new BitSet(0);

    private BitSet redirectedKeys = new BitSet(0);

    private @Nullable PipelineObserver pipeline;
    private @Nullable RecentRedirects recent;
    private int historyVersion;
    private boolean redirecting;
    /** A pipeline of redis-py learns one slot per redirect, and reloads its map only if it gets about ten. */
    private boolean learnsSingleSlots;

    private long firstRedirectNanos;
    private long nextRedirectNanos;

    Redirector(ServerState server, ClientSession session, BufferBudget.Account account) {
        this(
                () -> server.isServing() ? server.getBackend().slotHints() : null,
                server.getHandover(),
                session.redirectPolicy,
                account);
    }

    Redirector(
            Supplier<@Nullable SlotHints> hintsSupplier,
            ClientHandover handover,
            RedirectPolicy policy,
            BufferBudget.Account account) {
        this.hintsSupplier = hintsSupplier;
        this.handover = handover;
        this.policy = policy;
        this.account = account;
    }

    /**
     * Returns the redirect or refusal that replaces a data command, or null to run it. Call it for every such command,
     * in order.
     *
     * @param earlierCount the number of unanswered commands that precede it
     * @param hasLaterInput whether received bytes follow it
     */
    @Nullable
    String findRedirect(
            DataCommand command,
            long firstKeyToken,
            Effect effect,
            int earlierCount,
            boolean hasLaterInput,
            long nowNanos) {
        HintHistory history = findHistory();
        int slot = KeyTokens.getSlot(firstKeyToken);
        if (history == null || !policy.observeSlot(history, slot)) {
            return null;
        }
        if (pipeline == null) {
            pipeline = new PipelineObserver();
        }
        pipeline.observeCommand(
                firstKeyToken, effect.isRead() ? Effect.READ : effect, earlierCount, hasLaterInput, nowNanos);
        if (recent != null) {
            recent.recordCommand(command.getSequenceNumber(), earlierCount, hasLaterInput, nowNanos);
            expireRedirects(nowNanos, false);
        }
        if (historyVersion != history.getVersion()) {
            historyVersion = history.getVersion();
            redirecting = false;
            learnsSingleSlots = false;
            forgetLocalSlots(history);
        }
        if (effect.isMultiKey() && command.streamTokens().anyMatch(token -> KeyTokens.getSlot(token) != slot)) {
            pipeline.recordMultiSlotCommand(nowNanos);
            handover.recordCommand();
            handover.extendForReload();
            // A read may overtake a read. A write may too, if the client evidently awaits each reply.
            return findRefusal(pipeline, command, !effect.isRead() && pipeline.isPipelining());
        }
        NodeAddress recentTarget = recent == null ? null : findRecentTarget(recent, slot, command);
        if ((history.isLocal(slot) && recentTarget == null)
                || (pipeline.isPipelining() && !policy.canRedirectPipeline())) {
            return null;
        }
        handover.recordCommand();
        if (recentTarget != null && (history.isLocal(slot) || getHints().isGone(recentTarget))) {
            return findRefusal(pipeline, command, !effect.isRead());
        }
        int keyHash = (int) firstKeyToken & KEY_HASH_MASK;
        boolean dependent = dependsOnRedirectedCommand(slot, keyHash, effect);
        NodeAddress target = recentTarget == null ? history.getAddress(slot) : recentTarget;
        boolean presentTarget = isPresentTarget(slot, target);
        boolean redirects = dependent
                ? presentTarget || recentTarget != null
                : presentTarget && isRedirectDue(pipeline, history, slot, effect, hasLaterInput, nowNanos);
        if (!redirects || canEndRedirectLoop(history, slot, command, effect)) {
            return null;
        }
        learnsSingleSlots |= recent != null && recent.isRetryOfPipelinedCommand(slot, command);
        if (recent == null) {
            recent = new RecentRedirects(account, policy.isSynchronous());
            recent.recordCommand(command.getSequenceNumber(), earlierCount, hasLaterInput, nowNanos);
        }
        if (!recent.tryAddRedirect(slot, target, command, effect.isRead(), presentTarget)) {
            // Without a record of the target, later commands could reach another node.
            if (!dependent) {
                return null;
            }
            recent.addUnrecordedRedirect(command.getSequenceNumber());
        }
        recordRedirect(slot, keyHash, effect);
        return "MOVED " + slot + " " + target.host() + ":" + target.port();
    }

    /** Returns whether a command that got no redirect should lose its connection instead of failing at this unfit node. */
    boolean shouldDisconnect(long firstKeyToken) {
        if (!policy.mayNeedDisconnection()) {
            return false;
        }
        HintHistory history = findHistory();
        int slot = KeyTokens.getSlot(firstKeyToken);
        return history != null && getHints().isUnfit() && isPresentTarget(slot, history.getAddress(slot));
    }

    /** Frees the records of the redirects that the client has had time to read. An {@code idle} connection keeps only their slots. */
    void expireRedirects(long nowNanos, boolean idle) {
        if (recent != null && recent.isExpired(nowNanos)) {
            recent.releaseMemory();
            recent = null;
            HintHistory history = findHistory();
            if (history != null) {
                forgetLocalSlots(history);
            }
        }
        if (idle && recent == null && !redirectedKeys.isEmpty()) {
            redirectedSlots.or(slotsWithRedirectedRead);
            redirectedSlots = BitSet.valueOf(redirectedSlots.toLongArray());
            slotsWithRedirectedRead = new BitSet(0);
            redirectedKeys = new BitSet(0);
        }
    }

    /** Must follow the writing of each reply that may be a redirect. */
    void recordWrittenReply(long sequenceNumber, long nowNanos) {
        if (recent != null) {
            recent.recordWrittenReply(sequenceNumber, nowNanos);
        }
    }

    /**
     * Decides on a command that must not be redirected. Returns the refusal if running it could overtake a redirected
     * write of one of its keys, or with {@code followsReads} a redirected read, and otherwise null.
     */
    private @Nullable String findRefusal(PipelineObserver observer, DataCommand command, boolean followsReads) {
        RecentRedirects redirects = recent;
        if (redirects == null || (policy.isSynchronous() && !observer.isPipelining())) {
            return null;
        }
        return command.streamTokens().anyMatch(token -> redirects.mayContainKey(token, followsReads)) ? REFUSAL : null;
    }

    private @Nullable HintHistory findHistory() {
        SlotHints hints = hintsSupplier.get();
        return hints == null ? null : hints.findHistory();
    }

    private SlotHints getHints() {
        return Objects.requireNonNull(hintsSupplier.get());
    }

    /** A command that has come back is the oldest one of its slot, so the slot starts afresh with it, and no loop forms. */
    private @Nullable NodeAddress findRecentTarget(RecentRedirects redirects, int slot, DataCommand command) {
        NodeAddress target = redirects.findTarget(slot);
        if (target == null || isPresentTarget(slot, target) || !redirects.isRepetition(command)) {
            return target;
        }
        redirects.removeSlot(slot);
        forgetSlot(slot);
        return null;
    }

    /** The target may have another map and send a command back. A node that is fit then serves it, if that reorders nothing. */
    private boolean canEndRedirectLoop(HintHistory history, int slot, DataCommand command, Effect effect) {
        return recent != null
                && history.hasLocalSlots()
                && !getHints().isUnfit()
                && recent.isInLoop(slot, command, effect.isRead());
    }

    private boolean isPresentTarget(int slot, NodeAddress target) {
        return getHints().isSettledTarget(slot, target);
    }

    private boolean dependsOnRedirectedCommand(int slot, int keyHash, Effect effect) {
        return redirectedSlots.get(slot)
                || (slotsWithRedirectedRead.get(slot) && (effect.isMultiKey() || redirectedKeys.get(keyHash)));
    }

    private boolean isRedirectDue(
            PipelineObserver observer,
            HintHistory history,
            int slot,
            Effect effect,
            boolean hasLaterInput,
            long nowNanos) {
        // A command that an unfit node serves is likely to fail too.
        boolean unfit = getHints().isUnfit();
        if (isAwaitingReload(observer, history, slot, unfit, nowNanos)
                || (!unfit && observer.mayBeInBatchOfOneSlot() && !policy.canRedirectBatchOfOneSlot())) {
            return false;
        }
        boolean reliesOnOrder = observer.reliesOnOrder(nowNanos);
        boolean multiSlot = observer.sendsMultiSlotCommands(nowNanos);
        boolean urgent = !history.hasLocalSlots() || !history.wasLocal(slot);
        long selectionTimeoutNanos = (effect.isRead() || reliesOnOrder ? 0 : SELECTION_TIMEOUT_NANOS)
                + (hasLaterInput ? SELECTION_TIMEOUT_NANOS : 0);
        boolean unlimited = !history.hasLocalSlots() && (unfit || (!observer.isPipelining() && !multiSlot));
        return (urgent || (!reliesOnOrder && (effect.isRead() || !multiSlot)))
                && (unlimited || learnsSingleSlots || tryAcquireRedirect(selectionTimeoutNanos, nowNanos));
    }

    /** Returns whether a redirect could fail a call of this client, which may yet reload its map by itself. */
    private boolean isAwaitingReload(
            PipelineObserver observer, HintHistory history, int slot, boolean unfit, long nowNanos) {
        // A pipeline with one command for this node looks like a plain call.
        if (!policy.canRedirectPipeline()) {
            return !unfit && policy.isAwaitingReload(history, slot, nowNanos);
        }
        // A node that is merely slow is unfit too, and serves the commands that a redirect would make it refuse.
        if (!observer.sendsMultiSlotCommands(nowNanos) || (unfit && policy.hadFailure())) {
            return false;
        }
        // A client that does not pipeline may send no second command before this node stops.
        return handover.isRunning()
                ? observer.isPipelining() && handover.extendForReload()
                : policy.isAwaitingReload(history, slot, nowNanos);
    }

    private void recordRedirect(int slot, int keyHash, Effect effect) {
        if (effect == Effect.READ) {
            slotsWithRedirectedRead.set(slot);
            redirectedKeys.set(keyHash);
        } else {
            redirectedSlots.set(slot);
        }
    }

    private void forgetLocalSlots(HintHistory history) {
        for (BitSet slots : List.of(redirectedSlots, slotsWithRedirectedRead)) {
            for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
                if (history.isLocal(slot) && (recent == null || recent.findTarget(slot) == null)) {
                    forgetSlot(slot);
                }
            }
        }
    }

    private void forgetSlot(int slot) {
        redirectedSlots.clear(slot);
        slotsWithRedirectedRead.clear(slot);
    }

    /** Returns whether a redirect has been due for {@code minDelayNanos}, and then schedules the next one. */
    private boolean tryAcquireRedirect(long minDelayNanos, long nowNanos) {
        if (!redirecting) {
            redirecting = true;
            firstRedirectNanos = nowNanos;
            nextRedirectNanos = nowNanos;
        }
        if (nowNanos - nextRedirectNanos < minDelayNanos) {
            return false;
        }
        nextRedirectNanos = nowNanos + Math.max(MIN_INTERVAL_NANOS, (nowNanos - firstRedirectNanos) / BACKOFF_DIVISOR);
        return true;
    }
}
