package dev.tessaline.server.storage.format;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;

/** The column families of the cold store. The rows of a key in the second and third are its side rows. */
public enum ColdFamily {
    /** Every record; only the header if the value is large. */
    RECORDS("default"),
    /** The headers of tombstones and of values with an expiry. */
    PURGE_CANDIDATES("purge-candidates"),
    /** Large records, in blob files that compactions rarely rewrite and version checks never read. */
    LARGE_VALUES("large-values"),
    /**
     * Under the empty key: the log position up to which the other families are complete, their highest timestamp, and
     * the position up to which range erasures are applied. Since data format 6, also an empty <b>promise row</b> for each
     * record with a promise. A family of their own would keep earlier releases from opening the tables.
     */
    CHECKPOINT("checkpoint");

    private final String storedName;

    ColdFamily(String storedName) {
        this.storedName = storedName;
    }

    public byte[] getStoredName() {
        return storedName.getBytes(StandardCharsets.UTF_8);
    }

    @SuppressWarnings("EnumOrdinal") // The handles are opened in the order of values().
    public ColumnFamilyHandle getHandle(List<ColumnFamilyHandle> families) {
        return families.get(ordinal());
    }
}
