package dev.tessaline.server.storage.records;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.storage.format.LogEntry;
import dev.tessaline.server.storage.memory.TokenHash;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Maps each key in the log to the position of its latest entry.
 *
 * <p>Each hash slot has its own table with linear probing, so growing a table takes microseconds and a range scan visits
 * only the tables of its range. A cell is two longs: the token, and a reference, which is the position with two flags in
 * its low bits, or 0 in an empty cell. Keys of equal token have a cell each, and the caller tells them apart. A cell whose
 * position is before the head of the log has expired and counts as absent, so a checkpoint removes nothing.
 *
 * <p>The commit thread is the only writer. Readers take no lock: a reference is published after its token, and a table
 * is not modified once it has been replaced.
 */
final class HotIndex {
    static final long NOT_FOUND = -1;

    private static final VarHandle LONGS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final long VALUE_FLAG = 1;
    private static final long PURGE_CANDIDATE_FLAG = 2;
    private static final long POSITION_MASK = -Long.BYTES;
    private static final int CELL_LENGTH = 2;
    private static final int MIN_CELL_COUNT = 4;

    /** A table of one cell, which is replaced before its first insertion. */
    private static final long[] EMPTY_TABLE = new long[CELL_LENGTH];

    private final AtomicReferenceArray<long[]> tables = new AtomicReferenceArray<>(KeyTokens.SLOT_COUNT);
    private final int[] occupiedCounts = new int[KeyTokens.SLOT_COUNT];
    private int sweepSlot;

    HotIndex() {
        IntStream.range(0, KeyTokens.SLOT_COUNT).forEach(slot -> tables.set(slot, EMPTY_TABLE));
    }

    /** Returns the first unexpired position of {@code token} that {@code matcher} accepts, or {@link #NOT_FOUND}. */
    long find(long token, long head, LongPredicate matcher) {
        long[] table = tables.get(KeyTokens.getSlot(token));
        for (int cell = getHomeCell(table, token); ; cell = getNextCell(table, cell)) {
            long reference = getReference(table, cell);
            if (reference == 0) {
                return NOT_FOUND;
            }
            if (table[cell] == token && reference >= head && matcher.test(reference & POSITION_MASK)) {
                return reference & POSITION_MASK;
            }
        }
    }

    /** Returns the position in the first cell that a search for {@code token} visits. It has no branch to mispredict. */
    long peekHomeCell(long token) {
        long[] table = tables.getPlain(KeyTokens.getSlot(token));
        return table[getHomeCell(table, token) + 1] & POSITION_MASK;
    }

    /** Indexes {@code entry}, in place of the position of the same key, which {@code matcher} recognizes. */
    void put(LogEntry entry, long position, long head, LongPredicate matcher) {
        long token = entry.getToken();
        int slot = KeyTokens.getSlot(token);
        ensureSpace(slot, head);
        long[] table = tables.get(slot);
        int cell = chooseCell(table, token, head, matcher);
        if (table[cell + 1] == 0) {
            occupiedCounts[slot]++;
        }
        long flags = (entry.hasValue() ? VALUE_FLAG : 0) | (entry.isPurgeCandidate() ? PURGE_CANDIDATE_FLAG : 0);
        table[cell] = token;
        LONGS.setRelease(table, cell + 1, position | flags);
    }

    /** Removes the keys in {@code range}, and returns how many there were. */
    int removeRange(TokenRange range, long head) {
        int removedCount = 0;
        for (int slot = KeyTokens.getSlot(range.first()); slot <= KeyTokens.getSlot(range.last()); slot++) {
            if (occupiedCounts[slot] > 0) {
                removedCount += countCells(tables.get(slot), head, VALUE_FLAG, range::contains);
                rebuild(slot, head, token -> !range.contains(token));
            }
        }
        return removedCount;
    }

    /** Shrinks the next table in turn if most of its cells have expired. */
    void sweepNextTable(long head) {
        sweepSlot = (sweepSlot + 1) % KeyTokens.SLOT_COUNT;
        if (countCells(tables.get(sweepSlot), head, 0, _ -> true) < occupiedCounts[sweepSlot] / 4) {
            rebuild(sweepSlot, head, _ -> true);
        }
    }

    /** Returns the lowest tokens of {@code range} that are in the slot of its first token. */
    TokenWindow collectTokens(TokenRange range, long head, boolean purgeCandidatesOnly) {
        int slot = KeyTokens.getSlot(range.first());
        long[] table = tables.get(slot);
        long requiredFlags = purgeCandidatesOnly ? PURGE_CANDIDATE_FLAG : 0;
        var window = new TokenWindow(
                range.first(),
                Math.min(range.last(), KeyTokens.getSlotRange(slot).last()));
        for (int cell = 0; cell < table.length; cell += CELL_LENGTH) {
            long reference = getReference(table, cell);
            long token = table[cell];
            if (window.covers(token) && isMatch(reference, head, requiredFlags)) {
                window.add(token);
            }
        }
        return window;
    }

    /** Returns the number of keys whose latest entry is a value. */
    long countValues(long head) {
        return IntStream.range(0, KeyTokens.SLOT_COUNT)
                .mapToLong(slot -> countCells(tables.get(slot), head, VALUE_FLAG, _ -> true))
                .sum();
    }

    /** Returns the key's own cell, or else the first expired or empty cell of its probe sequence. */
    private static int chooseCell(long[] table, long token, long head, LongPredicate matcher) {
        int expiredCell = -1;
        int cell = getHomeCell(table, token);
        for (; table[cell + 1] != 0; cell = getNextCell(table, cell)) {
            if (table[cell + 1] < head) {
                expiredCell = expiredCell < 0 ? cell : expiredCell;
            } else if (table[cell] == token && matcher.test(table[cell + 1] & POSITION_MASK)) {
                return cell;
            }
        }
        return expiredCell < 0 ? cell : expiredCell;
    }

    private void ensureSpace(int slot, long head) {
        int cellCount = tables.get(slot).length / CELL_LENGTH;
        if (occupiedCounts[slot] >= cellCount * 3L / 4) {
            clearExpiredCells(slot, head);
            if (occupiedCounts[slot] >= cellCount * 11L / 16) {
                rebuild(slot, head, _ -> true);
            }
        }
    }

    /**
     * Empties the expired cells that are in no key's probe sequence. A steady turnover of keys then allocates no tables,
     * which the collector would copy in its pauses.
     */
    private void clearExpiredCells(int slot, long head) {
        long[] table = tables.get(slot);
        int emptyCell = 0;
        while (table[emptyCell + 1] != 0) {
            emptyCell += CELL_LENGTH;
        }
        int probedLength = 0;
        for (int distance = CELL_LENGTH; distance < table.length; distance += CELL_LENGTH) {
            int cell = Math.floorMod(emptyCell - distance, table.length);
            probedLength -= CELL_LENGTH;
            if (isMatch(table[cell + 1], head, 0)) {
                probedLength =
                        Math.max(probedLength, Math.floorMod(cell - getHomeCell(table, table[cell]), table.length));
            } else if (table[cell + 1] != 0 && probedLength < 0) {
                LONGS.setRelease(table, cell + 1, 0L);
                occupiedCounts[slot]--;
            }
        }
    }

    private void rebuild(int slot, long head, LongPredicate tokenFilter) {
        long[] oldTable = tables.get(slot);
        int count = countCells(oldTable, head, 0, tokenFilter);
        long[] table = new long[CELL_LENGTH * (2 * count + MIN_CELL_COUNT)];
        for (int oldCell = 0; oldCell < oldTable.length; oldCell += CELL_LENGTH) {
            if (isMatch(oldTable[oldCell + 1], head, 0) && tokenFilter.test(oldTable[oldCell])) {
                int cell = chooseCell(table, oldTable[oldCell], head, _ -> false);
                System.arraycopy(oldTable, oldCell, table, cell, CELL_LENGTH);
            }
        }
        occupiedCounts[slot] = count;
        tables.set(slot, table);
    }

    private static int countCells(long[] table, long head, long requiredFlags, LongPredicate tokenFilter) {
        int count = 0;
        for (int cell = 0; cell < table.length; cell += CELL_LENGTH) {
            if (isMatch(table[cell + 1], head, requiredFlags) && tokenFilter.test(table[cell])) {
                count++;
            }
        }
        return count;
    }

    private static boolean isMatch(long reference, long head, long requiredFlags) {
        return reference != 0 && reference >= head && (reference & requiredFlags) == requiredFlags;
    }

    private static long getReference(long[] table, int cell) {
        return (long) LONGS.getAcquire(table, cell + 1);
    }

    private static int getHomeCell(long[] table, long token) {
        return (int) TokenHash.chooseIndex(token, table.length / CELL_LENGTH) * CELL_LENGTH;
    }

    private static int getNextCell(long[] table, int cell) {
        return cell + CELL_LENGTH == table.length ? 0 : cell + CELL_LENGTH;
    }
}
