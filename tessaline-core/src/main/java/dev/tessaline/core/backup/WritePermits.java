package dev.tessaline.core.backup;

import dev.tessaline.core.runtime.Completion;

/** Proves to a node that the job for which it writes has not ended. */
@FunctionalInterface
public interface WritePermits {
    /**
     * Succeeds only if the job was running at some instant after this call, so an answer that was sent earlier must not count.
     * {@code completion} may run on any thread.
     */
    void requestPermit(Completion completion);

    /** Tells the command that a key has taken a step, so that it does not give up on slow disks. Any thread may call this method. */
    default void recordProgress() {}
}
