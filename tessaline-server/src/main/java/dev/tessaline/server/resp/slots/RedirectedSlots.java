package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.Member;
import java.time.Duration;
import java.util.BitSet;

/**
 * The slots for which one connection got {@code MOVED}, and their targets. Until the client has repeated a redirected
 * command, a later one of its slot must not run anywhere else. Confined to the connection's loop.
 *
 * <p>RESP does not acknowledge replies, so that repetition is assumed to happen within {@link #REPEAT_DELAY_NANOS}. All
 * targets are from one map, and a redirect to an outdated one does not restart that delay, so that it ends.
 */
final class RedirectedSlots {
    private static final long REPEAT_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    private final BitSet slots = new BitSet();
    private SlotMap map;
    private long lastSequenceNumber = -1;
    private long lastRenewalNumber = -1;
    private boolean unwritten;
    private long writtenNanos;
    private long expiryNanos;

    RedirectedSlots(SlotMap map, long nowNanos) {
        this.map = map;
        this.writtenNanos = nowNanos;
        this.expiryNanos = nowNanos;
    }

    boolean isEmpty() {
        return slots.isEmpty();
    }

    boolean contains(int slot) {
        return slots.get(slot);
    }

    Member getTarget(int slot) {
        return map.getNode(slot);
    }

    /** Returns whether a redirect of {@code slot} would name the node that {@code view} does. */
    boolean isCurrent(SlotView view, int slot) {
        return view.hasTarget(slot)
                && getTarget(slot).address().equals(view.map().getNode(slot).address());
    }

    void recordRedirect(SlotView view, int slot, long sequenceNumber) {
        slots.set(slot);
        lastSequenceNumber = sequenceNumber;
        unwritten = true;
        if (isCurrent(view, slot)) {
            lastRenewalNumber = sequenceNumber;
        }
    }

    void recordWrittenReply(long sequenceNumber, long nowNanos) {
        if (sequenceNumber == lastRenewalNumber) {
            expiryNanos = nowNanos + REPEAT_DELAY_NANOS;
        }
        if (sequenceNumber == lastSequenceNumber) {
            unwritten = false;
            writtenNanos = nowNanos;
        }
    }

    /** Returns whether the client may still have to repeat a redirected command. */
    boolean isPending(long nowNanos) {
        return unwritten || nowNanos - expiryNanos < 0;
    }

    /** Returns whether the client cannot have read the last redirect when it sent a command of {@code arrivalNanos}. */
    boolean wasUnreadAt(long arrivalNanos) {
        return unwritten || arrivalNanos - writtenNanos <= 0;
    }

    long getExpiryNanos() {
        return expiryNanos;
    }

    /** Unless a redirect is pending, adopts the map of {@code view} and forgets the slots that it has moved again. */
    void adoptMap(SlotView view, long nowNanos) {
        if (map.equals(view.map()) || isPending(nowNanos)) {
            return;
        }
        for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
            slots.set(slot, isCurrent(view, slot));
        }
        map = view.map();
    }
}
