package dev.tessaline.core.store;

import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import java.util.List;

/**
 * Merges many sorted records into one range of a store, at a lower cost than {@link RecordStore#writeAll}. The change log
 * need not report them. It is confined to the loop of its session, and one operation runs at a time.
 *
 * <p>Writes may run meanwhile. Until the commit succeeds, each appended record may or may not be visible, and may be
 * hidden again by the write of an older one. So the range must not purge records. It may answer queries
 * only if no older write runs during the commit, which is when such a record first becomes visible.
 * From the opening until
 * {@link #close}, no erasure of the range may run, and no other loader may overlap it until the last operation completes.
 */
public interface RecordLoader {
    /** Adds {@code records}, which must be in the range, in key order, and after those of earlier calls. */
    void append(List<KeyedValue> records, Completion completion);

    /** The last operation. Success means that each appended record, or a later one, is durable and visible. */
    void commit(Completion completion);

    /**
     * The only operation: commits the records of {@code export}, which is of this range, and all of whose files are staged and
     * verified. The result is false if the store cannot take them as files, and has stored none.
     */
    void commitExport(RangeExport export, Callback<Boolean> callback);

    /** Frees the resources. Whatever a running operation still stores takes effect before any later erasure. */
    void close();
}
