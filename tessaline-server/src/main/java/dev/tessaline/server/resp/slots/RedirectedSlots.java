package dev.tessaline.server.resp.slots;

import java.time.Duration;
import java.util.BitSet;

/**
 * The slots for which one connection got {@code MOVED}, and their targets. Until the client has repeated a redirected
 * command, a later one of its slot must not run anywhere else. Confined to the connection's loop.
 *
 * <p>RESP does not acknowledge replies, so that repetition is assumed to happen within {@link #REPEAT_DELAY_NANOS} of the
 * last redirect. All targets are from one map.
 */
final class RedirectedSlots {
    private static final long REPEAT_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    private final BitSet slots = new BitSet();
    private SlotMap map;
    private long lastSequenceNumber = -1;
    private boolean unwritten;
    private long writtenNanos;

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
                && map.getNode(slot).address().equals(view.map().getNode(slot).address());
    }

    void recordRedirect(int slot, long sequenceNumber) {
        slots.set(slot);
        lastSequenceNumber = sequenceNumber;
        unwritten = true;
    }

    void recordWrittenReply(long sequenceNumber, long nowNanos) {
        if (sequenceNumber == lastSequenceNumber) {
            unwritten = false;
            writtenNanos = nowNanos;
        }
    }

    /** Returns whether the client may still have to repeat a redirected command. */
    boolean isPending(long nowNanos) {
        return unwritten || nowNanos - getExpiryNanos() < 0;
    }

    /** Returns whether the client cannot have read the last redirect when it sent a command of {@code arrivalNanos}. */
    boolean wasUnreadAt(long arrivalNanos) {
        return unwritten || arrivalNanos - writtenNanos <= 0;
    }

    long getExpiryNanos() {
        return writtenNanos + REPEAT_DELAY_NANOS;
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
