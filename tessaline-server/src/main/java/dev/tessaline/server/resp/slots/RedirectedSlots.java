package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.NodeId;
import java.time.Duration;
import java.util.BitSet;

/**
 * The slots for which one connection got {@code MOVED}, and their targets. Until the client has repeated a redirected
 * command, a later one of its slot must not run anywhere else. Confined to the connection's loop.
 *
 * <p>RESP does not acknowledge replies, so that repetition is assumed to happen within {@link #REPEAT_DELAY_NANOS} of the
 * first command after the last redirect. A client that is silent until then may be paused, and not have read it. All targets
 * are from one map.
 */
final class RedirectedSlots {
    private static final long REPEAT_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    private final BitSet slots = new BitSet();
    /** The pending slots whose targets are from a map before {@code map}. */
    private final BitSet outdatedSlots = new BitSet();

    private SlotMap map;
    private long lastSequenceNumber = -1;
    private boolean unwritten;
    private long writtenNanos;
    private boolean awaitingInput;
    private long expiryNanos;

    RedirectedSlots(SlotMap map) {
        this.map = map;
    }

    boolean isEmpty() {
        return slots.isEmpty();
    }

    boolean contains(int slot) {
        return slots.get(slot);
    }

    /** Returns whether a redirect of {@code slot} would name the node that {@code view} does. */
    boolean isCurrent(SlotView view, int slot) {
        return view.hasTarget(slot)
                && !outdatedSlots.get(slot)
                && map.getNode(slot).address().equals(view.map().getNode(slot).address());
    }

    /** Returns whether a recent redirect of {@code slot} has named a node that may have failed since. */
    boolean hasLostTarget(SlotView view, int slot, long nowNanos) {
        if (!slots.get(slot) || outdatedSlots.get(slot) || !isRecent(nowNanos)) {
            return false;
        }
        NodeId target = map.getNode(slot).id();
        return view.suspectedPeers().contains(target)
                || view.map().findSlots(target).isEmpty();
    }

    void recordRedirect(int slot, long sequenceNumber) {
        slots.set(slot);
        lastSequenceNumber = sequenceNumber;
        unwritten = true;
        awaitingInput = true;
    }

    void recordWrittenReply(long sequenceNumber, long nowNanos) {
        if (sequenceNumber == lastSequenceNumber) {
            unwritten = false;
            writtenNanos = nowNanos;
        }
    }

    /** A {@code synchronous} client has read all earlier replies when it begins a call, so its silence counts. */
    void recordInput(long arrivalNanos, boolean synchronous) {
        if (awaitingInput && !wasUnreadAt(arrivalNanos)) {
            awaitingInput = false;
            expiryNanos = (synchronous ? writtenNanos : arrivalNanos) + REPEAT_DELAY_NANOS;
        }
    }

    /** Returns whether the client may still have to repeat a redirected command. */
    boolean isPending(long nowNanos) {
        return awaitingInput || nowNanos - expiryNanos < 0;
    }

    private boolean isRecent(long nowNanos) {
        return unwritten || nowNanos - writtenNanos < REPEAT_DELAY_NANOS;
    }

    /** Returns whether the client cannot have read the last redirect when it sent a command of {@code arrivalNanos}. */
    boolean wasUnreadAt(long arrivalNanos) {
        return unwritten || arrivalNanos - writtenNanos <= 0;
    }

    long getExpiryNanos() {
        return expiryNanos;
    }

    /** Adopts the map of {@code view} unless a redirect is recent. Forgets the slots that have moved again unless one is pending. */
    void adoptMap(SlotView view, long nowNanos) {
        if (!map.equals(view.map()) && !isRecent(nowNanos)) {
            for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
                outdatedSlots.set(slot, !isCurrent(view, slot));
            }
            map = view.map();
        }
        if (!outdatedSlots.isEmpty() && !isPending(nowNanos)) {
            slots.andNot(outdatedSlots);
            outdatedSlots.clear();
        }
    }
}
