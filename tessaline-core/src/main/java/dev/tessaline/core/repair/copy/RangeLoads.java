package dev.tessaline.core.repair.copy;

import dev.tessaline.core.repair.persistence.ChangeLogGaps;
import dev.tessaline.core.repair.protocol.RepairException;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RangeExport;
import dev.tessaline.core.store.RecordLoader;
import dev.tessaline.core.store.RecordStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens the {@link RecordLoader}s of a node where their contract allows, and records the gaps that they leave. */
public final class RangeLoads {
    /** A load fails if the store's log wraps during it, which may recur, so ordinary writes take over for this long. */
    private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(10);

    private static final Duration GAP_RETRY_DELAY = Duration.ofMillis(250);

    private final RecordStore store;
    private final ChangeLogGaps gaps;
    private final Clock clock;
    private final EventLoop loop;
    private final List<TokenRange> loadingRanges = new ArrayList<>();
    private long backoffEndNanos;

    RangeLoads(RecordStore store, ChangeLogGaps gaps, Environment environment) {
        this.store = store;
        this.gaps = gaps;
        this.clock = environment.clock();
        this.loop = environment.loop();
        this.backoffEndNanos = clock.getTimeNanos();
    }

    /** Returns null if {@code range} cannot be loaded now. */
    public @Nullable RecordLoader tryOpenLoader(TokenRange range) {
        if (clock.getTimeNanos() - backoffEndNanos < 0 || isLoading(RangeSet.of(range))) {
            return null;
        }
        loadingRanges.add(range);
        return new TrackedLoader(range);
    }

    /** Durably invalidates the cursors that peers hold for {@code ranges}. Fails while a part of them is being loaded. */
    public void recordGap(RangeSet ranges, Completion onDurable) {
        if (ranges.isEmpty()) {
            onDurable.onComplete(null);
        } else if (isLoading(ranges)) {
            onDurable.onComplete(new RepairException("another transfer is loading a part of the ranges"));
        } else {
            store.advanceChangeCursor(Completions.continueWith(onDurable, () -> {
                gaps.addGap(ranges, store.getChangeCursor().position());
                gaps.save(onDurable);
            }));
        }
    }

    /** Refuses the cursors of peers for {@code range}, in which loaded records may become visible at any time. */
    public void openGap(TokenRange range) {
        gaps.openGap(range);
    }

    /** Replaces an open gap with a durable one, retrying until that succeeds. */
    public void closeGap(TokenRange range, Runnable onDurable) {
        recordGap(RangeSet.of(range), failure -> {
            if (failure == null) {
                gaps.closeGap(range);
                onDurable.run();
            } else {
                loop.schedule(GAP_RETRY_DELAY, () -> closeGap(range, onDurable));
            }
        });
    }

    private boolean isLoading(RangeSet ranges) {
        return !RangeSet.of(loadingRanges).intersect(ranges).isEmpty();
    }

    /** Keeps its range in {@link #loadingRanges} until it is closed and its last operation has completed. */
    private final class TrackedLoader implements RecordLoader {
        private final TokenRange range;
        private final RecordLoader loader;
        private int referenceCount = 1;

        TrackedLoader(TokenRange range) {
            this.range = range;
            this.loader = store.openLoader(range);
        }

        @Override
        public void append(List<KeyedValue> records, Completion completion) {
            loader.append(records, trackOperation(completion));
        }

        @Override
        public void commit(Completion completion) {
            loader.commit(trackOperation(completion));
        }

        @Override
        public void commitExport(RangeExport export, Callback<Boolean> callback) {
            referenceCount++;
            loader.commitExport(
                    export,
                    Callback.of(
                            accepted -> {
                                finishOperation(null);
                                callback.onSuccess(accepted);
                            },
                            failure -> {
                                finishOperation(failure);
                                callback.onFailure(failure);
                            }));
        }

        @Override
        public void close() {
            loader.close();
            releaseReference();
        }

        private Completion trackOperation(Completion completion) {
            referenceCount++;
            return failure -> {
                finishOperation(failure);
                completion.onComplete(failure);
            };
        }

        private void finishOperation(@Nullable Exception failure) {
            releaseReference();
            if (failure != null && referenceCount > 0) {
                backoffEndNanos = clock.getTimeNanos() + FAILURE_BACKOFF.toNanos();
            }
        }

        private void releaseReference() {
            if (--referenceCount == 0) {
                loadingRanges.remove(range);
            }
        }
    }
}
