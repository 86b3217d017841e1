package dev.tessaline.server.resp.connection;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.server.resp.session.ClientSession;
import dev.tessaline.server.resp.slots.HintHistory;
import dev.tessaline.server.resp.slots.RedirectPolicy;
import dev.tessaline.server.resp.slots.SlotHints;
import java.time.Duration;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the commands of one connection that get MOVED instead of running. Confined to the connection's loop.
 *
 * <p>One redirect makes a client reload its map, so nearly all misrouted commands are served, and redirects become rarer
 * while the client ignores them. A redirect keeps the order of a slot's commands for these reasons:
 *
 * <ul>
 *   <li>The command has not run, and the client learns of the redirect only after all earlier commands have finished.
 *   <li>Later commands of the slot that could depend on it are redirected too, until the slot returns to this node. The last
 *       command of the input is preferred, so there rarely are any.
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

    /** What a command does to its keys. Two reads of a key may run in any order, and so may two reports. */
    public enum Effect {
        READ,
        REPORT,
        WRITE,
        MULTI_KEY_READ,
        MULTI_KEY_WRITE;

        boolean isRead() {
            return this == READ || this == MULTI_KEY_READ;
        }
    }

    private final ServerState server;
    private final RedirectPolicy policy;
    private final BitSet redirectedSlots = new BitSet(0);
    private final BitSet slotsWithRedirectedWrite = new BitSet(0);
    private final BitSet slotsWithRedirectedMultiKeyRead = new BitSet(0);
    /** A hash of the key of each other redirected read. */
    private final BitSet redirectedKeys = new BitSet(0);

    private @Nullable PipelineObserver pipeline;
    private int historyVersion;
    private boolean redirecting;
    private long firstRedirectNanos;
    private long nextRedirectNanos;

    Redirector(ServerState server, ClientSession session) {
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
    String findRedirect(long firstKeyToken, Effect effect, int earlierCount, boolean hasLaterInput, long nowNanos) {
        if (!server.isServing()) {
            return null;
        }
        SlotHints hints = server.getBackend().slotHints();
        HintHistory history = hints.findHistory();
        int slot = KeyTokens.getSlot(firstKeyToken);
        if (history == null || !policy.observeSlot(history, slot)) {
            return null;
        }
        if (pipeline == null) {
            pipeline = new PipelineObserver();
        }
        pipeline.observeCommand(
                firstKeyToken, effect.isRead() ? Effect.READ : effect, earlierCount, hasLaterInput, nowNanos);
        if (historyVersion != history.getVersion()) {
            adoptHistory(history);
        }
        if (history.isLocal(slot) || (pipeline.isPipelining() && !policy.canRedirectPipeline())) {
            return null;
        }
        server.getHandover().recordCommand();
        int keyHash = (int) firstKeyToken & KEY_HASH_MASK;
        boolean followsRedirectedRead = !effect.isRead()
                && redirectedSlots.get(slot)
                && (effect == Effect.MULTI_KEY_WRITE
                        || slotsWithRedirectedMultiKeyRead.get(slot)
                        || redirectedKeys.get(keyHash));
        if (!followsRedirectedRead && !slotsWithRedirectedWrite.get(slot)) {
            boolean reliesOnOrder = pipeline.reliesOnOrder(nowNanos);
            boolean urgent = !history.hasLocalSlots() || !history.wasLocal(slot);
            long selectionTimeoutNanos = (effect.isRead() || reliesOnOrder ? 0 : SELECTION_TIMEOUT_NANOS)
                    + (hasLaterInput ? SELECTION_TIMEOUT_NANOS : 0);
            boolean unlimited = !history.hasLocalSlots() && (hints.isUnfit() || !pipeline.isPipelining());
            if (!hints.hasMoved(slot)
                    || (!urgent && reliesOnOrder)
                    || !(unlimited || tryAcquireRedirect(selectionTimeoutNanos, nowNanos))) {
                return null;
            }
        }
        NodeAddress target = history.getAddress(slot);
        if (!hints.isReachable(target)) {
            return null;
        }
        redirectedSlots.set(slot);
        if (effect == Effect.READ) {
            redirectedKeys.set(keyHash);
        } else if (effect == Effect.MULTI_KEY_READ) {
            slotsWithRedirectedMultiKeyRead.set(slot);
        } else {
            slotsWithRedirectedWrite.set(slot);
        }
        return "MOVED " + slot + " " + target.host() + ":" + target.port();
    }

    private void adoptHistory(HintHistory history) {
        historyVersion = history.getVersion();
        redirecting = false;
        for (int slot = redirectedSlots.nextSetBit(0); slot >= 0; slot = redirectedSlots.nextSetBit(slot + 1)) {
            redirectedSlots.set(slot, !history.isLocal(slot));
        }
        slotsWithRedirectedWrite.and(redirectedSlots);
        slotsWithRedirectedMultiKeyRead.and(redirectedSlots);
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
