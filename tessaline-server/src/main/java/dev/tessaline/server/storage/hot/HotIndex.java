package dev.tessaline.server.storage.hot;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.server.storage.memory.TokenHash;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Maps each key in the log to the address of its latest header.
 *
 * <p>Each hash slot has its own table with linear probing, and a large table is split by token ({@link TableDirectory}). So
 * growing a table takes microseconds, and a page of a scan visits few cells, however many keys share a hash tag.
 *
 * <p>A cell is two longs: the token, and a reference, which is the address with three flags in
 * its low bits, or 0 in an empty cell. Keys of equal token have a cell each, and the caller tells them apart. A cell whose
 * address is before the head of the {@link HeaderLog} has expired and counts as absent, so a checkpoint removes nothing.
 *
 * <p>The commit thread is the only writer. Readers take no lock: a reference is published after its token, and a table
 * is not modified once it has been replaced.
 */
final class HotIndex {
    static final long NOT_FOUND = -1;

    private static final VarHandle LONGS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final long VALUE_FLAG = 1;
    private static final long PURGE_CANDIDATE_FLAG = 2;
    private static final long OCCUPIED_FLAG = 4;
    private static final long ADDRESS_MASK = -Long.BYTES;
    private static final int CELL_LENGTH = 2;
    private static final int MIN_CELL_COUNT = 4;

    /** A table of one cell, which is replaced before its first insertion. */
    private static final long[] EMPTY_TABLE = new long[CELL_LENGTH];

    /** A table with this many keys is split instead of grown. */
    private static final int MIN_SPLIT_COUNT = 2048;
    /** The tables of a directory are merged once they have fewer keys than this together. */
    private static final int MAX_MERGE_COUNT = MIN_SPLIT_COUNT / 4;

    private static final int MAX_TABLES_PER_SWEEP = 16;

    private final TableDirectory root = TableDirectory.createRoot();
    private long sweepToken = Long.MIN_VALUE;

    /** The token of each key from the start of a range to {@code lastToken}. */
    @SuppressWarnings("ArrayRecordComponent") // A result is never compared, and boxing its tokens would slow scans.
    record TableTokens(long[] sortedTokens, long lastToken) {}

    HotIndex() {
        IntStream.range(0, root.getEntryCount()).forEach(index -> root.setTable(index, EMPTY_TABLE, 0));
    }

    /** Returns the first unexpired address of {@code token} that {@code matcher}, if any, accepts, or {@link #NOT_FOUND}. */
    long find(long token, long head, @Nullable LongPredicate matcher) {
        long[] table = root.findTable(token);
        for (int cell = getHomeCell(table, token); ; cell = getNextCell(table, cell)) {
            long reference = getReference(table, cell);
            if (reference == 0) {
                return NOT_FOUND;
            }
            if (table[cell] == token
                    && reference >= head
                    && (matcher == null || matcher.test(reference & ADDRESS_MASK))) {
                return reference & ADDRESS_MASK;
            }
        }
    }

    /** Returns the first unexpired address of {@code token}, or {@link #NOT_FOUND}. */
    long findToken(long token, long head) {
        return find(token, head, null);
    }

    /** Returns the address of {@code key}, or one that the head has passed meanwhile, or {@link #NOT_FOUND}. */
    long findKey(RecordBuffer key, long head, HeaderLog headers) {
        long address = findToken(key.getToken(), head);
        return address == NOT_FOUND || headers.hasKey(address, key)
                ? address
                : find(key.getToken(), head, other -> headers.hasKey(other, key) || !headers.isRetained(other));
    }

    /** Reads the first cache lines that a search for {@code token} visits. No branch depends on their contents. */
    long peekCells(long token) {
        long[] table = root.findTable(token);
        int cell = getHomeCell(table, token);
        return table[cell] + table[Math.min(cell + 3 * CELL_LENGTH, table.length) - 1];
    }

    static long createReference(long address, boolean hasValue, boolean purgeCandidate) {
        return address | OCCUPIED_FLAG | (hasValue ? VALUE_FLAG : 0) | (purgeCandidate ? PURGE_CANDIDATE_FLAG : 0);
    }

    /** Indexes {@code reference} instead of {@code replacedAddress}, or returns false if no cell has that. */
    boolean tryReplace(long token, long replacedAddress, long reference) {
        long[] table = root.findTable(token);
        for (int cell = getHomeCell(table, token); table[cell + 1] != 0; cell = getNextCell(table, cell)) {
            if ((table[cell + 1] & ADDRESS_MASK) == replacedAddress) {
                LONGS.setRelease(table, cell + 1, reference);
                return true;
            }
        }
        return false;
    }

    /** Indexes {@code reference}, instead of {@code replacedAddress} unless that is {@link #NOT_FOUND}. */
    void put(long token, long reference, long replacedAddress, long head) {
        TableDirectory directory = ensureSpace(token, head);
        int index = directory.getIndex(token);
        long[] table = directory.getTable(index);
        int cell = chooseCell(table, token, head, replacedAddress);
        if (table[cell + 1] == 0) {
            directory.addOccupiedCount(index, 1);
        }
        table[cell] = token;
        LONGS.setRelease(table, cell + 1, reference);
    }

    /** Removes the keys in {@code range}, and returns how many there were. */
    int removeRange(TokenRange range, long head) {
        int removedCount = 0;
        for (TableDirectory.Leaf leaf : listLeaves(range)) {
            TableDirectory directory = root.findDirectory(leaf.range().first());
            int index = directory.getIndex(leaf.range().first());
            if (directory.getOccupiedCount(index) > 0) {
                removedCount += countCells(leaf.table(), head, VALUE_FLAG, range::contains);
                buildTable(directory, index, head, token -> !range.contains(token), leaf.table());
            }
        }
        return removedCount;
    }

    /** Sweeps the next slot in turn, or its next tables if it has many. */
    void sweepNextTables(long head) {
        int slot = KeyTokens.getSlot(sweepToken);
        for (int count = 0; count < MAX_TABLES_PER_SWEEP && KeyTokens.getSlot(sweepToken) == slot; count++) {
            sweepNextTable(head);
        }
    }

    /** Shrinks a table if most of its cells have expired, and merges the tables of a nearly empty directory. */
    private void sweepNextTable(long head) {
        TableDirectory directory = root.findDirectory(sweepToken);
        int index = directory.getIndex(sweepToken);
        long[] table = directory.getTable(index);
        if (countCells(table, head, 0, _ -> true) < directory.getOccupiedCount(index) / 4) {
            buildTable(directory, index, head, _ -> true, table);
        }
        TableDirectory parent = directory.getParent();
        if (parent != null && index == directory.getEntryCount() - 1 && canMergeTables(directory, head)) {
            long[][] tables = IntStream.rangeClosed(0, index)
                    .mapToObj(directory::getTable)
                    .toArray(long[][]::new);
            buildTable(parent, parent.getIndex(sweepToken), head, _ -> true, tables);
            // The merged table is swept next, so that its directory can be merged in the same cycle.
            return;
        }
        // After the last table, this overflows to the first token of the ring.
        sweepToken = directory.getRange(index).last() + 1;
    }

    /** Returns the tokens of {@code range} that are in the table of its first token. */
    TableTokens collectTokens(TokenRange range, long head, boolean purgeCandidatesOnly) {
        TableDirectory.Leaf leaf = root.findLeaf(range.first());
        long[] table = leaf.table();
        long[] tokens = new long[table.length / CELL_LENGTH];
        int count = 0;
        long requiredFlags = purgeCandidatesOnly ? PURGE_CANDIDATE_FLAG : 0;
        for (int cell = 0; cell < table.length; cell += CELL_LENGTH) {
            long reference = getReference(table, cell);
            long token = table[cell];
            if (isMatch(reference, head, requiredFlags) && range.contains(token)) {
                tokens[count++] = token;
            }
        }
        long[] sortedTokens = Arrays.copyOf(tokens, count);
        Arrays.sort(sortedTokens);
        return new TableTokens(sortedTokens, Math.min(range.last(), leaf.range().last()));
    }

    /** Returns the number of keys whose latest entry is a value. */
    long countValues(long head) {
        return listLeaves(TokenRange.ALL).stream()
                .mapToLong(leaf -> countCells(leaf.table(), head, VALUE_FLAG, _ -> true))
                .sum();
    }

    /** Returns the capacity of all tables, which determines the heap size of the index. */
    long countAllocatedCells() {
        return listLeaves(TokenRange.ALL).stream()
                .mapToLong(leaf -> leaf.table().length / CELL_LENGTH)
                .sum();
    }

    private List<TableDirectory.Leaf> listLeaves(TokenRange range) {
        List<TableDirectory.Leaf> leaves = new ArrayList<>(List.of(root.findLeaf(range.first())));
        while (leaves.getLast().range().last() < range.last()) {
            leaves.add(root.findLeaf(leaves.getLast().range().last() + 1));
        }
        return leaves;
    }

    /** Returns the key's own cell, or else the first expired or empty cell of its probe sequence. */
    private static int chooseCell(long[] table, long token, long head, long replacedAddress) {
        int expiredCell = -1;
        int cell = getHomeCell(table, token);
        for (; table[cell + 1] != 0; cell = getNextCell(table, cell)) {
            if (table[cell + 1] < head) {
                expiredCell = expiredCell < 0 ? cell : expiredCell;
            } else if ((table[cell + 1] & ADDRESS_MASK) == replacedAddress) {
                return cell;
            }
        }
        return expiredCell < 0 ? cell : expiredCell;
    }

    /** Returns the directory of the table for {@code token}, which then has room for another key. */
    private TableDirectory ensureSpace(long token, long head) {
        TableDirectory directory = root.findDirectory(token);
        int index = directory.getIndex(token);
        long[] table = directory.getTable(index);
        int cellCount = table.length / CELL_LENGTH;
        if (directory.getOccupiedCount(index) >= cellCount * 3L / 4) {
            clearExpiredCells(directory, index, head);
            if (directory.getOccupiedCount(index) >= cellCount * 11L / 16) {
                if (directory.getOccupiedCount(index) >= MIN_SPLIT_COUNT && directory.canCreateChild()) {
                    return splitTable(directory, index, head);
                }
                buildTable(directory, index, head, _ -> true, table);
            }
        }
        return directory;
    }

    private static TableDirectory splitTable(TableDirectory directory, int index, long head) {
        TableDirectory child = directory.createChild(index);
        for (int childIndex = 0; childIndex < child.getEntryCount(); childIndex++) {
            buildTable(child, childIndex, head, child.getRange(childIndex)::contains, directory.getTable(index));
        }
        directory.setChild(index, child);
        return child;
    }

    private static boolean canMergeTables(TableDirectory directory, long head) {
        int count = 0;
        for (int index = 0; index < directory.getEntryCount() && count < MAX_MERGE_COUNT; index++) {
            if (!directory.hasTable(index)) {
                return false;
            }
            count += countCells(directory.getTable(index), head, 0, _ -> true);
        }
        return count < MAX_MERGE_COUNT;
    }

    /**
     * Empties the expired cells that are in no key's probe sequence. A steady turnover of keys then allocates no tables,
     * which the collector would copy in its pauses.
     */
    private static void clearExpiredCells(TableDirectory directory, int index, long head) {
        long[] table = directory.getTable(index);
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
                directory.addOccupiedCount(index, -1);
            }
        }
    }

    /** Sets an entry of {@code directory} to a new table with the unexpired cells that {@code tokenFilter} accepts. */
    private static void buildTable(
            TableDirectory directory, int index, long head, LongPredicate tokenFilter, long[]... oldTables) {
        int count = 0;
        for (long[] oldTable : oldTables) {
            count += countCells(oldTable, head, 0, tokenFilter);
        }
        long[] table = new long[CELL_LENGTH * (2 * count + MIN_CELL_COUNT)];
        for (long[] oldTable : oldTables) {
            for (int oldCell = 0; oldCell < oldTable.length; oldCell += CELL_LENGTH) {
                if (isMatch(oldTable[oldCell + 1], head, 0) && tokenFilter.test(oldTable[oldCell])) {
                    int cell = chooseCell(table, oldTable[oldCell], head, NOT_FOUND);
                    System.arraycopy(oldTable, oldCell, table, cell, CELL_LENGTH);
                }
            }
        }
        directory.setTable(index, table, count);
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
