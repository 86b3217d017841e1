package dev.tessaline.server.storage.hot;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.RecordHeader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * A lower bound per hash slot of {@link RecordHeader#getPurgeDueMillis}, over the log and the cold store. With it, a sweep costs
 * nothing for slots whose keys all expire later. Writes lower a bound, and a scan of the whole slot raises it. Thread-safe.
 */
public final class PurgeSchedule {
    private final ReentrantLock lock;

    /** Covers the records that were stored before the last {@link #beginScan} of the slot. */
    private final long[] scannedDueMillis = new long[KeyTokens.SLOT_COUNT];

    /** Covers the records that were stored since. */
    private final long[] writtenDueMillis = new long[KeyTokens.SLOT_COUNT];

    /** @param lock the lock that the appending thread holds while it indexes a frame */
    PurgeSchedule(ReentrantLock lock) {
        this.lock = lock;
        Arrays.fill(scannedDueMillis, Long.MIN_VALUE);
    }

    /** Returns the slots that may have a record which is due by {@code dueByMillis}. */
    public BitSet findDueSlots(int firstSlot, int lastSlot, long dueByMillis) {
        var slots = new BitSet();
        forEachSlot(firstSlot, lastSlot, slot -> slots.set(slot, getBound(slot) <= dueByMillis));
        return slots;
    }

    /** Notes that records with any due time have become visible in {@code range}. */
    public void addLoadedRange(TokenRange range) {
        forEachSlot(
                KeyTokens.getSlot(range.first()),
                KeyTokens.getSlot(range.last()),
                slot -> writtenDueMillis[slot] = Long.MIN_VALUE);
    }

    /** Precedes a scan of all candidates in some slots. Two such scans must not overlap. */
    public void beginScan(int firstSlot, int lastSlot) {
        forEachSlot(firstSlot, lastSlot, slot -> {
            scannedDueMillis[slot] = getBound(slot);
            writtenDueMillis[slot] = Long.MAX_VALUE;
        });
    }

    /** Sets the earliest due time that the scan found in each slot from {@code firstSlot} on. */
    public void finishScan(int firstSlot, long[] dueMillis) {
        forEachSlot(
                firstSlot,
                firstSlot + dueMillis.length - 1,
                slot -> scannedDueMillis[slot] = dueMillis[slot - firstSlot]);
    }

    /** The caller holds the lock. */
    void addRecord(long token, long dueMillis) {
        int slot = KeyTokens.getSlot(token);
        writtenDueMillis[slot] = Math.min(writtenDueMillis[slot], dueMillis);
    }

    private long getBound(int slot) {
        return Math.min(scannedDueMillis[slot], writtenDueMillis[slot]);
    }

    private void forEachSlot(int firstSlot, int lastSlot, IntConsumer action) {
        lock.lock();
        try {
            IntStream.rangeClosed(firstSlot, lastSlot).forEach(action);
        } finally {
            lock.unlock();
        }
    }
}
