package dev.tessaline.core.store;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Completion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies a whole store as files, without decoding its records. The source lists and reads its files. The receiver
 * <b>stages</b> them, which has no effect on its records and survives a restart, and then installs them. It is confined
 * to the loop of its session, where callbacks run in a later task.
 */
public interface StoreFiles {
    /** Lists the files that a snapshot would share with the store. The store may delete any of them at any time. */
    void listTableFiles(Callback<List<StoreFile>> callback);

    /**
     * Replaces the store's one snapshot, and lists its files. For each key, they hold a state that the key had during
     * this operation. They remain readable until the next call, {@link #deleteSnapshot} or a restart.
     */
    void createSnapshot(Callback<List<StoreFile>> callback);

    void deleteSnapshot();

    /**
     * Reads at least one and about {@code maxBytes} bytes. The result is null if {@code file} no longer exists.
     *
     * @param offset 0, or the end of an earlier chunk
     */
    void readChunk(StoreFile file, long offset, int maxBytes, Callback<byte @Nullable []> callback);

    /** Fails if the store still has {@code file} and finds it corrupt, which then counts like damage that a read has met. */
    void verifyTableFile(StoreFile file, Completion completion);

    /** Reports the space that the staged files take, complete or not. */
    void measureStagedBytes(Callback<Long> callback);

    /** Deletes every staged file that is not among {@code files}. */
    void retainStagedFiles(List<StoreFile> files, Completion completion);

    /** Deletes all staged files, in the background. */
    void deleteStagedFiles();

    /** Writes a result of {@link #readChunk} to the staged copy of {@code file}. */
    void writeChunk(StoreFile file, long offset, byte[] bytes, Completion completion);

    /**
     * Reads the staged copy of {@code file} back, and reports whether it is complete, durable and matches all checksums
     * that the source's store wrote into it. Any other copy is deleted.
     */
    void verifyStagedFile(StoreFile file, Callback<Boolean> callback);

    /**
     * Durably adds the records in {@code ranges} of a snapshot, all of whose {@code files} are verified. The change log
     * does not report them. It fails if the store holds a record in {@code ranges}, and may fail if it holds any other.
     * A failed or cancelled installation takes effect wholly or not at all, and before any later erasure.
     */
    Cancellable installSnapshot(List<StoreFile> files, RangeSet ranges, Completion completion);
}
