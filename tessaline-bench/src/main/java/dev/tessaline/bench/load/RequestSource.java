package dev.tessaline.bench.load;

import dev.tessaline.checker.Outcome;
import org.jspecify.annotations.Nullable;

/** Chooses the requests of one {@link LoadWorker}. Confined to that worker's event loop. */
interface RequestSource {
    /** Returns the next request, or null if there is none at present. */
    @Nullable
    Request createRequest(LoadWorker worker, long intendedNanos);

    void recordResult(Request request, Outcome outcome);
}
