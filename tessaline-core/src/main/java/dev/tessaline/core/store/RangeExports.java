package dev.tessaline.core.store;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import org.jspecify.annotations.Nullable;

/**
 * Copies a part of a store as files, most of whose records neither end decodes. The files are read, staged and verified
 * through {@link StoreFiles}, and added by {@link RecordLoader#commitExport}. It is confined to the loop of its session,
 * where callbacks run in a later task.
 */
public interface RangeExports {
    /**
     * Exports a prefix of {@code range} whose files have about {@code targetBytes}. They remain readable until {@link
     * #deleteExport} or a restart. The result is null if all of {@code range} has less than about {@code minBytes}.
     *
     * @param id differs from that of every earlier export
     */
    void createExport(
            long id, TokenRange range, long minBytes, long targetBytes, Callback<@Nullable RangeExport> callback);

    /** Deletes the files of an export whose creation has ended, in the background. */
    void deleteExport(long id);

    /** Reports whether this store is likely to accept an export of any part of {@code range}. */
    void checkImportable(TokenRange range, Callback<Boolean> callback);

    /** Deletes the staged copies of the files of {@code export}, in the background. */
    void deleteStagedFiles(RangeExport export);
}
