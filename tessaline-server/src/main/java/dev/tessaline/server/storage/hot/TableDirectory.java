package dev.tessaline.server.storage.hot;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.TokenRange;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A node of the radix tree that maps tokens to the tables of a {@link HotIndex}. It divides its range evenly among its
 * entries, each of which is a table or a child directory. The root has one entry per hash slot.
 *
 * <p>The commit thread is the only writer, and fills a directory before it publishes it. Other threads may call only {@link
 * #findTable} and {@link #findLeaf}, which read each entry once.
 */
final class TableDirectory {
    private static final int CHILD_INDEX_BITS = 4;

    private final @Nullable TableDirectory parent;
    private final long firstToken;
    /** Each entry covers 2 to this power of tokens. */
    private final int entryBits;

    private final AtomicReferenceArray<Object> entries;
    private final int[] occupiedCounts;

    /** A table with the tokens that it covers. */
    @SuppressWarnings("ArrayRecordComponent") // The table is shared on purpose, and leaves are never compared.
    record Leaf(long[] table, TokenRange range) {}

    private TableDirectory(@Nullable TableDirectory parent, long firstToken, int rangeBits, int indexBits) {
        this.parent = parent;
        this.firstToken = firstToken;
        this.entryBits = rangeBits - indexBits;
        this.entries = new AtomicReferenceArray<>(1 << indexBits);
        this.occupiedCounts = new int[1 << indexBits];
    }

    /** Creates a root, whose tables the caller must set. */
    static TableDirectory createRoot() {
        return new TableDirectory(null, Long.MIN_VALUE, Long.SIZE, Integer.numberOfTrailingZeros(KeyTokens.SLOT_COUNT));
    }

    boolean canCreateChild() {
        return entryBits >= CHILD_INDEX_BITS;
    }

    /** Creates a directory for the range of one entry. The caller sets its tables and then calls {@link #setChild}. */
    TableDirectory createChild(int index) {
        return new TableDirectory(this, getRange(index).first(), entryBits, CHILD_INDEX_BITS);
    }

    long[] findTable(long token) {
        Object entry = entries.get(getIndex(token));
        while (entry instanceof TableDirectory child) {
            entry = child.entries.get(child.getIndex(token));
        }
        return (long[]) entry;
    }

    Leaf findLeaf(long token) {
        int index = getIndex(token);
        Object entry = entries.get(index);
        return entry instanceof TableDirectory child
                ? child.findLeaf(token)
                : new Leaf((long[]) entry, getRange(index));
    }

    /** Returns the directory whose entry for {@code token} is a table. */
    TableDirectory findDirectory(long token) {
        return entries.get(getIndex(token)) instanceof TableDirectory child ? child.findDirectory(token) : this;
    }

    @Nullable
    TableDirectory getParent() {
        return parent;
    }

    int getEntryCount() {
        return entries.length();
    }

    int getIndex(long token) {
        return (int) ((token - firstToken) >>> entryBits);
    }

    TokenRange getRange(int index) {
        long first = firstToken + ((long) index << entryBits);
        return new TokenRange(first, first + ((1L << entryBits) - 1));
    }

    boolean hasTable(int index) {
        return entries.get(index) instanceof long[];
    }

    long[] getTable(int index) {
        return (long[]) entries.get(index);
    }

    void setTable(int index, long[] table, int occupiedCount) {
        occupiedCounts[index] = occupiedCount;
        entries.set(index, table);
    }

    void setChild(int index, TableDirectory child) {
        entries.set(index, child);
    }

    int getOccupiedCount(int index) {
        return occupiedCounts[index];
    }

    void addOccupiedCount(int index, int difference) {
        occupiedCounts[index] += difference;
    }
}
