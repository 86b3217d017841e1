package dev.tessaline.core.backup;

import dev.tessaline.core.replication.Coordinator;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.StoredRecord;
import dev.tessaline.core.replication.Versions;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives keys of a live cluster the state that a backup holds, through one data loop's coordinator. A key that has that state
 * already is only read.
 *
 * <p>A node can pause at any instant, and resume after its job has ended. What fences its stores out then is their version,
 * which replicas compare, persist and move like any other:
 *
 * <ol>
 *   <li>The node reads the key, which leaves its record on a quorum.
 *   <li>It obtains a {@linkplain WritePermits permit}. So the read precedes the end of the job, and a client's write after that
 *       end finds that record or a later one, and goes {@link Versions#WRITE_STEP_MICROS} higher.
 *   <li>It stores the backup's record under a provisional version that is less far above the record. However late the store
 *       arrives, it loses to that write, or meets the purge fence if the write was a DEL.
 *   <li>It obtains another permit, and stores the record under a higher version. That one exceeds whatever a paused node of
 *       an earlier job, with another backup, may have derived from the same read.
 * </ol>
 */
public final class KeyReplacer {
    private static final int MAX_RUNNING_KEY_COUNT = 64;

    private static final int MAX_ATTEMPT_COUNT = 20;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final EventLoop loop;
    private final ReplacerCalls calls;
    private final ClusterClock clock;
    private final Coordinator coordinator;

    /**
     * The totals of some replacements.
     *
     * @param latestReplacedMicros the highest timestamp of a replaced value; its key ignores reports up to that time
     */
    public record Result(long matchedCount, long replacedCount, long latestReplacedMicros) {
        public static final Result EMPTY = new Result(0, 0, 0);
        static final Result UNCHANGED_KEY = new Result(1, 0, 0);

        public Result add(Result other) {
            return new Result(
                    matchedCount + other.matchedCount,
                    replacedCount + other.replacedCount,
                    Math.max(latestReplacedMicros, other.latestReplacedMicros));
        }
    }

    /**
     * Which keys that differ from the backup count as changed: those that are absent, or have a timestamp within the bounds.
     *
     * @param dryRun whether they are only counted
     */
    public record Selection(long minTimestampMicros, long maxTimestampMicros, boolean dryRun) {
        public static final Selection ALL = new Selection(Long.MIN_VALUE, Long.MAX_VALUE, false);

        boolean includes(StoredRecord stored) {
            return stored.value() == null
                    || (minTimestampMicros <= stored.getTimestampMicros()
                            && stored.getTimestampMicros() <= maxTimestampMicros);
        }
    }

    public KeyReplacer(Environment environment, ClusterClock clock, Coordinator coordinator, Duration requestTimeout) {
        this.loop = environment.loop();
        this.calls = new ReplacerCalls(environment, requestTimeout);
        this.clock = clock;
        this.coordinator = coordinator;
    }

    /** Any thread may call this method, and {@code callback} runs on the data loop. A failure may have replaced some keys. */
    void replaceKeys(List<KeyedValue> records, Selection selection, WritePermits permits, Callback<Result> callback) {
        loop.execute(new Batch(records, selection, permits, callback)::startAttempt);
    }

    /** The progress of one key. */
    private static final class KeyState {
        final KeyedValue expected;

        /** What the first read found. */
        @Nullable
        Result result;

        /** What the last read planned. */
        @Nullable
        Replacement replacement;

        boolean done;

        KeyState(KeyedValue expected) {
            this.expected = expected;
        }
    }

    private void readKey(KeyState state, Selection selection, Completion completion) {
        VersionedValue expected = state.expected.value();
        Consumer<StoredRecord> onRead = stored -> {
            TimeBounds now = clock.getTime();
            if (!now.isKnown()) {
                completion.onComplete(RequestException.createClusterTimeError());
                return;
            }
            VersionedValue current = stored.value();
            boolean same = Replacement.hasSameState(current, expected, now);
            boolean excluded = !same && !selection.includes(stored);
            if (state.result == null) {
                state.result = same || excluded
                        ? Result.UNCHANGED_KEY
                        : new Result(
                                1, 1, current == null ? 0 : current.version().timestampMicros());
            }
            state.replacement =
                    excluded || selection.dryRun() ? null : Replacement.planReplacement(stored, expected, now);
            state.done = state.replacement == null;
            completion.onComplete(null);
        };
        coordinator.readRecord(state.expected.key(), calls.createCall(onRead, failure -> {
            if (ReplacerCalls.isOverloaded(failure)) {
                loop.schedule(RETRY_DELAY, () -> readKey(state, selection, completion));
            } else {
                completion.onComplete(failure);
            }
        }));
    }

    private void storeKey(KeyState state, boolean provisional, Completion completion) {
        Replacement replacement = Objects.requireNonNull(state.replacement);
        VersionedValue expected = state.expected.value();
        Version version = provisional ? replacement.provisionalVersion() : replacement.finalVersion();
        Consumer<Empty> onStored = _ -> {
            state.done = !provisional;
            completion.onComplete(null);
        };
        coordinator.storeRecord(
                state.expected.key(),
                new VersionedValue(version, expected.value(), expected.expiresAtMillis()),
                replacement.sourceReplicatedRound(),
                calls.createCall(onStored, completion::onComplete));
    }

    /** Takes keys through the steps together, so that they share their permits. A key whose step fails starts again. */
    private final class Batch {
        private final List<KeyState> remainingKeys = new ArrayList<>();
        private final Selection selection;
        private final WritePermits permits;
        private final Callback<Result> callback;
        private Result total = Result.EMPTY;
        private int failedAttemptCount;
        private @Nullable Exception lastFailure;

        Batch(List<KeyedValue> records, Selection selection, WritePermits permits, Callback<Result> callback) {
            records.forEach(record -> remainingKeys.add(new KeyState(record)));
            this.selection = selection;
            this.permits = permits;
            this.callback = callback;
        }

        void startAttempt() {
            runStep(
                    remainingKeys,
                    (key, completion) -> readKey(key, selection, completion),
                    readKeys -> storeKeys(readKeys, true));
        }

        private void storeKeys(List<KeyState> keys, boolean provisional) {
            if (keys.isEmpty()) {
                finishAttempt();
                return;
            }
            Completion onPermitted = Completions.continueWith(
                    failure -> callback.onFailure(Objects.requireNonNull(failure)),
                    () -> runStep(
                            keys,
                            (key, completion) -> storeKey(key, provisional, completion),
                            storedKeys -> storeKeys(storedKeys, false)));
            permits.requestPermit(failure -> loop.execute(() -> onPermitted.onComplete(failure)));
        }

        /** Passes to {@code nextStep} the keys for which {@code step} succeeded, and that are not done. */
        private void runStep(
                List<KeyState> keys, BiConsumer<KeyState, Completion> step, Consumer<List<KeyState>> nextStep) {
            List<KeyState> continuingKeys = new ArrayList<>();
            Iterator<KeyState> waitingKeys = keys.iterator();
            Completion onSequenceEnded = Completions.joinAll(MAX_RUNNING_KEY_COUNT, failure -> {
                lastFailure = failure == null ? lastFailure : failure;
                nextStep.accept(continuingKeys);
            });
            for (int index = 0; index < MAX_RUNNING_KEY_COUNT; index++) {
                runSequence(waitingKeys, step, continuingKeys, onSequenceEnded);
            }
        }

        /** Takes one key after the other, until none is waiting or one fails. */
        private void runSequence(
                Iterator<KeyState> waitingKeys,
                BiConsumer<KeyState, Completion> step,
                List<KeyState> continuingKeys,
                Completion outcome) {
            if (!waitingKeys.hasNext()) {
                outcome.onComplete(null);
                return;
            }
            KeyState key = waitingKeys.next();
            step.accept(key, Completions.continueWith(outcome, () -> {
                if (!key.done) {
                    continuingKeys.add(key);
                }
                loop.execute(() -> runSequence(waitingKeys, step, continuingKeys, outcome));
            }));
        }

        private void finishAttempt() {
            total = remainingKeys.stream()
                    .filter(key -> key.done)
                    .map(key -> Objects.requireNonNull(key.result))
                    .reduce(total, Result::add);
            failedAttemptCount = remainingKeys.removeIf(key -> key.done) ? 0 : failedAttemptCount + 1;
            if (remainingKeys.isEmpty()) {
                callback.onSuccess(total);
            } else if (failedAttemptCount < MAX_ATTEMPT_COUNT) {
                loop.schedule(RETRY_DELAY, this::startAttempt);
            } else {
                callback.onFailure(Objects.requireNonNull(lastFailure));
            }
        }
    }
}
