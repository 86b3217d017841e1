package dev.tessaline.core.backup;

import dev.tessaline.core.replication.JobTicket;
import dev.tessaline.core.replication.JobUpdate;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.ReservationKeys;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.KeyedValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives keys of a live cluster the state that a backup holds, through one data loop's coordinator.
 *
 * <p>It takes a batch of keys through the steps of their {@link KeyReplacement}s in rounds. One {@linkplain
 * WritePermits permit} proves for all of them that the job was still running after the reads of the last round.
 */
public final class KeyReplacer {
    private static final int MAX_RUNNING_KEY_COUNT = 64;
    private static final int MAX_FAILED_ROUND_COUNT = 20;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final EventLoop loop;
    private final ReplacerCalls calls;
    private final KeyValueService service;

    /**
     * The totals of some replacements.
     *
     * @param latestReplacedMicros the highest floor of a replaced record; its key ignores reports up to that time
     * @param undatedCount the replaced keys that had no value and no write time, so that the selection's times did not apply
     * @param undecidedCount the keys that were left because an earlier task may have written them before clients did
     * @param undecidedKeys the first of those
     */
    public record Result(
            long matchedCount,
            long replacedCount,
            long latestReplacedMicros,
            long undatedCount,
            long undecidedCount,
            List<String> undecidedKeys) {
        private static final int MAX_LISTED_KEY_COUNT = 100;

        public static final Result EMPTY = new Result(0, 0, 0, 0, 0, List.of());

        public Result {
            // A node of release 0.7.0 omits the list.
            undecidedKeys = Objects.requireNonNullElse(undecidedKeys, List.of());
        }

        public Result add(Result other) {
            return new Result(
                    matchedCount + other.matchedCount,
                    replacedCount + other.replacedCount,
                    Math.max(latestReplacedMicros, other.latestReplacedMicros),
                    undatedCount + other.undatedCount,
                    undecidedCount + other.undecidedCount,
                    other.undecidedKeys.isEmpty()
                            ? undecidedKeys
                            : Stream.concat(undecidedKeys.stream(), other.undecidedKeys.stream())
                                    .limit(MAX_LISTED_KEY_COUNT)
                                    .toList());
        }
    }

    /**
     * Which keys that differ from the backup count as changed: those whose event time, write time or replaced write
     * time is within the bounds, and those that have no value and no report history.
     *
     * @param dryRun whether they are only counted
     * @param startMicros the cluster time at which the job began, or 0 if unknown. The bounds apply to every later DEL.
     * @param repeated whether an earlier task of the job may have written the keys
     */
    public record Selection(
            long minTimestampMicros, long maxTimestampMicros, boolean dryRun, long startMicros, boolean repeated) {
        public static final Selection ALL = new Selection(Long.MIN_VALUE, Long.MAX_VALUE, false, 0);

        public Selection(long minTimestampMicros, long maxTimestampMicros, boolean dryRun, long startMicros) {
            this(minTimestampMicros, maxTimestampMicros, dryRun, startMicros, false);
        }

        public Selection withStartTime(long timeMicros) {
            return new Selection(minTimestampMicros, maxTimestampMicros, dryRun, timeMicros, repeated);
        }

        public Selection asRepeated() {
            return new Selection(minTimestampMicros, maxTimestampMicros, dryRun, startMicros, true);
        }

        public boolean isWithinBounds(long timeMicros) {
            return minTimestampMicros <= timeMicros && timeMicros <= maxTimestampMicros;
        }
    }

    public KeyReplacer(Environment environment, KeyValueService service, Duration requestTimeout) {
        this.loop = environment.loop();
        this.calls = new ReplacerCalls(environment, requestTimeout);
        this.service = service;
    }

    /** Returns whether {@code failure} of {@link #replaceKeys} would recur in every repetition. */
    public static boolean isPermanent(@Nullable Throwable failure) {
        return failure instanceof RequestException refusal && refusal.getKind() == RequestException.Kind.ERR;
    }

    Duration getMaxEventTimeLead() {
        return service.getMaxEventTimeLead();
    }

    /** Any thread may call this method, and {@code callback} runs on the data loop. A failure may have replaced some keys. */
    void replaceKeys(List<KeyedValue> records, Selection selection, WritePermits permits, Callback<Result> callback) {
        loop.execute(new Batch(records, selection, permits, callback)::runRound);
    }

    /** The progress of one key. It keeps its ticket after a failure, since that write may have taken effect. */
    private static final class KeyProgress {
        final KeyedValue record;

        @Nullable
        JobTicket ticket;

        boolean done;

        KeyProgress(KeyedValue record) {
            this.record = record;
        }
    }

    private final class Batch {
        private final List<KeyProgress> remainingKeys = new ArrayList<>();
        private final Selection selection;
        private final WritePermits permits;
        private final Callback<Result> callback;
        private Result total = Result.EMPTY;
        private @Nullable Exception permanentFailure;

        /** The failed rounds since a key was last done. */
        private int failedRoundCount;

        Batch(List<KeyedValue> records, Selection selection, WritePermits permits, Callback<Result> callback) {
            records.stream()
                    .filter(record -> !ReservationKeys.isReservationKey(record.key()))
                    .forEach(record -> remainingKeys.add(new KeyProgress(record)));
            this.selection = selection;
            this.permits = permits;
            this.callback = callback;
        }

        void runRound() {
            Iterator<KeyProgress> waitingKeys = remainingKeys.iterator();
            Completion onSequenceEnded = Completions.joinAll(MAX_RUNNING_KEY_COUNT, this::finishRound);
            for (int index = 0; index < MAX_RUNNING_KEY_COUNT; index++) {
                runSequence(waitingKeys, onSequenceEnded);
            }
        }

        /** Takes one key after the other, until none is waiting or one fails. */
        private void runSequence(Iterator<KeyProgress> waitingKeys, Completion outcome) {
            if (waitingKeys.hasNext()) {
                runStep(
                        waitingKeys.next(),
                        Completions.continueWith(outcome, () -> loop.execute(() -> runSequence(waitingKeys, outcome))));
            } else {
                outcome.onComplete(null);
            }
        }

        private void runStep(KeyProgress key, Completion outcome) {
            Consumer<UpdateResult> onResult = result -> {
                permits.recordProgress();
                key.ticket = JobUpdate.findTicket(result);
                key.done = key.ticket == null;
                if (key.done) {
                    total = total.add(KeyReplacement.decodeReply(key.record.key(), result.number()));
                }
                outcome.onComplete(null);
            };
            Consumer<Exception> onFailure = failure -> {
                if (ReplacerCalls.isOverloaded(failure)) {
                    loop.schedule(RETRY_DELAY, () -> runStep(key, outcome));
                } else {
                    permanentFailure = isPermanent(failure) ? failure : permanentFailure;
                    outcome.onComplete(failure);
                }
            };
            service.update(
                    key.record.key(),
                    new KeyReplacement(key.record, selection, key.ticket),
                    calls.createCall(Callback.of(onResult, onFailure)));
        }

        private void finishRound(@Nullable Exception failure) {
            if (remainingKeys.removeIf(key -> key.done)) {
                failedRoundCount = 0;
            }
            if (remainingKeys.isEmpty()) {
                callback.onSuccess(total);
            } else if (failure == null) {
                requestPermit();
            } else if (permanentFailure != null) {
                callback.onFailure(permanentFailure);
            } else if (++failedRoundCount < MAX_FAILED_ROUND_COUNT) {
                loop.schedule(RETRY_DELAY, this::requestPermit);
            } else {
                callback.onFailure(failure);
            }
        }

        private void requestPermit() {
            if (remainingKeys.stream().allMatch(key -> key.ticket == null)) {
                runRound();
            } else {
                permits.requestPermit(
                        failure -> loop.execute(failure == null ? this::runRound : () -> callback.onFailure(failure)));
            }
        }
    }
}
