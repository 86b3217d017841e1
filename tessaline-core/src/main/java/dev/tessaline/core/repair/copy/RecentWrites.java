package dev.tessaline.core.repair.copy;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.ChangeListener;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The tokens, fingerprints and log positions of the latest writes, in a circular buffer. Writes are numbered from 0.
 *
 * <p>Storage's commit thread appends and never waits. The control loop reads, and what it has read from some number on is valid
 * only if {@link #isRetained} still holds for that number afterwards.
 */
class RecentWrites implements ChangeListener {
    private static final int ENTRY_BYTES = 3 * Long.BYTES + Integer.BYTES;

    private final long[] tokens;
    private final long[] fingerprints;
    private final long[] positions;
    private final int[] cursorDistances;
    private final AtomicLong writeCount = new AtomicLong();

    /** Fingerprints of writes before {@code endNumber}. */
    @SuppressWarnings("ArrayRecordComponent") // A result that is never compared.
    record Selection(long[] fingerprints, long endNumber) {}

    RecentWrites(int sizeBytes) {
        int capacity = Integer.highestOneBit(Math.max(2, sizeBytes / ENTRY_BYTES));
        tokens = new long[capacity];
        fingerprints = new long[capacity];
        positions = new long[capacity];
        cursorDistances = new int[capacity];
    }

    @Override
    public void onWrite(long token, long fingerprint, long position, long cursorPosition) {
        long number = writeCount.getPlain();
        int index = getIndex(number);
        // A reader that sees a part of this entry must also see the count that invalidates the overwritten one.
        VarHandle.storeStoreFence();
        tokens[index] = token;
        fingerprints[index] = fingerprint;
        positions[index] = position;
        cursorDistances[index] = Math.toIntExact(position - cursorPosition);
        writeCount.setRelease(number + 1);
    }

    int getCapacity() {
        return tokens.length;
    }

    long getWriteCount() {
        return writeCount.get();
    }

    long getFingerprint(long number) {
        return fingerprints[getIndex(number)];
    }

    long getPosition(long number) {
        return positions[getIndex(number)];
    }

    long getCursorPosition(long number) {
        return getPosition(number) - cursorDistances[getIndex(number)];
    }

    /** Returns the number of the first retained write that follows a cursor at {@code position}, or else the number of the next write. */
    long findFirstAfter(long position) {
        long high = writeCount.get();
        long low = Math.max(0, high - getCapacity() + 1);
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (getPosition(middle) < position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns whether the buffer holds write {@code number} and its predecessor, so that a search that found it has skipped none. */
    boolean isRetained(long number) {
        VarHandle.acquireFence();
        return Math.max(0, number - 1) > writeCount.get() - getCapacity();
    }

    /** Selects the writes to {@code ranges} between two numbers. After {@code maxCount} of them, it stops at the next valid cursor. */
    Selection selectFingerprints(long firstNumber, long endNumber, RangeSet ranges, int maxCount) {
        if (firstNumber >= endNumber) {
            return new Selection(new long[0], endNumber);
        }
        TokenFilter filter = new TokenFilter(ranges);
        long[] selected = new long[(int) Math.min(endNumber - firstNumber, maxCount + maxCount / 8)];
        int count = 0;
        long number = firstNumber;
        for (;
                number < endNumber && (count < maxCount || getCursorPosition(number) <= getPosition(number - 1));
                number++) {
            if (count == selected.length) {
                selected = Arrays.copyOf(selected, 2 * count);
            }
            selected[count] = getFingerprint(number);
            count += filter.contains(tokens[getIndex(number)]) ? 1 : 0;
        }
        return new Selection(count == selected.length ? selected : Arrays.copyOf(selected, count), number);
    }

    private int getIndex(long number) {
        return (int) number & (tokens.length - 1);
    }
}
