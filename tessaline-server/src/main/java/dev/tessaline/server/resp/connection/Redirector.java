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
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the commands of one connection that get MOVED instead of running. Confined to the connection's loop.
 *
 * <p>One redirect makes a client reload its map, so nearly all misrouted commands are served, and redirects become rarer
 * while the client ignores them. A redirect keeps the order of a slot's commands for these reasons:
 *
 * <ul>
 *   <li>The command has not run, and the client learns of the redirect only after all earlier commands have finished.
 *   <li>Later commands of the slot that could depend on it are redirected too, and while the client may not have read the
 *       redirect, to the same node, even if that has fallen silent or the slot has moved again. The last command of the input is
 *       preferred, so there rarely are any.
 *   <li>A command on several slots follows a redirect of any of them, and takes those without a redirect along. So it starts a redirect only at a
 *       node without slots.
 *   <li>After the reload, new commands could overtake those that are unanswered here. So a connection that relies on the order of
 *       its pipeline is redirected only if it must leave this node anyway, or has stopped following any map: ioredis sends the
 *       slots of a node that it has lost to random nodes.
 * </ul>
 */
public final class Redirector {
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

    private final ServerState server;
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
        this.account = account;
        this.server = server;
        this.policy = session.redirectPolicy;
    }

    /**
     * Returns the error text that replaces a data command, or null to run it. Call it for every such command, in order.
     *
     * @param earlierCount the number of unanswered commands that precede it
     * @param hasLaterInput whether received bytes follow it
     */
    @Nullable
    String findRedirect(
            Request request,
            long firstKeyToken,
            Effect effect,
            int earlierCount,
            boolean hasLaterInput,
            long nowNanos) {
        if (!server.isServing()) {
            return null;
        }
        HintHistory history = server.getBackend().slotHints().findHistory();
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
            recent.recordCommand(request.getSequenceNumber(), earlierCount, hasLaterInput);
            expireRedirects(nowNanos, false);
        }
        if (historyVersion != history.getVersion()) {
            historyVersion = history.getVersion();
            redirecting = false;
            learnsSingleSlots = false;
            forgetLocalSlots(history);
        }
        if (recent != null && effect.isMultiKey()) {
            slot = findRedirectedSlot(recent, request).orElse(slot);
        }
        NodeAddress recentTarget = recent == null ? null : findRecentTarget(recent, slot, request);
        if ((history.isLocal(slot) && recentTarget == null)
                || (pipeline.isPipelining() && !policy.canRedirectPipeline())) {
            return null;
        }
        server.getHandover().recordCommand();
        int keyHash = (int) firstKeyToken & KEY_HASH_MASK;
        boolean dependent = dependsOnRedirectedCommand(slot, keyHash, effect);
        NodeAddress target = recentTarget == null ? history.getAddress(slot) : recentTarget;
        boolean presentTarget = isPresentTarget(slot, target);
        boolean redirects = dependent
                ? presentTarget || recentTarget != null
                : presentTarget && isRedirectDue(pipeline, history, slot, effect, hasLaterInput, nowNanos);
        if (!redirects || canEndRedirectLoop(history, slot, request, effect)) {
            return null;
        }
        BitSet otherSlots = new BitSet(0);
        if (effect.isMultiKey()) {
            streamSlots(request).forEach(otherSlots::set);
            otherSlots.clear(slot);
        }
        if (!dependent && !otherSlots.isEmpty() && history.hasLocalSlots()) {
            return null;
        }
        learnsSingleSlots |= recent != null && recent.isRetryOfPipelinedCommand(slot, request);
        if (recent == null) {
            recent = new RecentRedirects(account, policy.isSynchronous());
            recent.recordCommand(request.getSequenceNumber(), earlierCount, hasLaterInput);
        }
        // Without a record of the target, later commands could reach another node, so an optional redirect is omitted.
        boolean recorded = recent.tryAddSlots(otherSlots, target);
        if ((!recorded && !dependent) || (!recent.tryAddRedirect(slot, target, request, presentTarget) && !dependent)) {
            return null;
        }
        redirectedSlots.or(otherSlots);
        recordRedirect(slot, keyHash, effect);
        return "MOVED " + slot + " " + target.host() + ":" + target.port();
    }

    /** Returns whether a command that got no redirect should lose its connection instead of failing at this unfit node. */
    boolean shouldDisconnect(long firstKeyToken) {
        if (!policy.mayNeedDisconnection() || !server.isServing()) {
            return false;
        }
        SlotHints hints = server.getBackend().slotHints();
        HintHistory history = hints.findHistory();
        int slot = KeyTokens.getSlot(firstKeyToken);
        return history != null && hints.isUnfit() && isPresentTarget(slot, history.getAddress(slot));
    }

    /** Frees the records of the redirects that the client has had time to read. An {@code idle} connection keeps only their slots. */
    void expireRedirects(long nowNanos, boolean idle) {
        if (recent != null && recent.isExpired(nowNanos)) {
            recent.releaseMemory();
            recent = null;
            HintHistory history = server.getBackend().slotHints().findHistory();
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

    /** Returns the first slot of {@code request} whose earlier commands the client may have yet to repeat elsewhere. */
    private static OptionalInt findRedirectedSlot(RecentRedirects redirects, Request request) {
        return streamSlots(request)
                .filter(slot -> redirects.findTarget(slot) != null)
                .findFirst();
    }

    private static IntStream streamSlots(Request request) {
        return request.streamTokens().mapToInt(KeyTokens::getSlot);
    }

    /** A command that has come back is the oldest one of its slot, so the slot starts afresh with it, and no loop forms. */
    private @Nullable NodeAddress findRecentTarget(RecentRedirects redirects, int slot, Request request) {
        NodeAddress target = redirects.findTarget(slot);
        if (target == null || isPresentTarget(slot, target) || !redirects.isRepetition(request)) {
            return target;
        }
        redirects.removeSlot(slot);
        forgetSlot(slot);
        return null;
    }

    /** The target may have another map and send a command back. A node that is fit then serves it, if that reorders nothing. */
    private boolean canEndRedirectLoop(HintHistory history, int slot, Request request, Effect effect) {
        return recent != null
                && history.hasLocalSlots()
                && !server.getBackend().slotHints().isUnfit()
                && recent.isInLoop(slot, request, effect.isRead());
    }

    private boolean isPresentTarget(int slot, NodeAddress target) {
        return server.getBackend().slotHints().isSettledTarget(slot, target);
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
        SlotHints hints = server.getBackend().slotHints();
        // A command that an unfit node serves is likely to fail too.
        if (!hints.isUnfit()
                && (policy.isAwaitingReload(history, slot, nowNanos)
                        || (observer.mayBeInBatchOfOneSlot() && !policy.canRedirectBatchOfOneSlot()))) {
            return false;
        }
        boolean reliesOnOrder = observer.reliesOnOrder(nowNanos);
        boolean urgent = !history.hasLocalSlots() || !history.wasLocal(slot);
        long selectionTimeoutNanos = (effect.isRead() || reliesOnOrder ? 0 : SELECTION_TIMEOUT_NANOS)
                + (hasLaterInput ? SELECTION_TIMEOUT_NANOS : 0);
        boolean unlimited = !history.hasLocalSlots() && (hints.isUnfit() || !observer.isPipelining());
        return (urgent || !reliesOnOrder)
                && (unlimited || learnsSingleSlots || tryAcquireRedirect(selectionTimeoutNanos, nowNanos));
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
