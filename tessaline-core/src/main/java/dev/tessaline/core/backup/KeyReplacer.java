package dev.tessaline.core.backup;

import dev.tessaline.core.repair.protocol.RepairException;
import dev.tessaline.core.replication.JobRead;
import dev.tessaline.core.replication.JobWriter;
import dev.tessaline.core.replication.ReservationKeys;
import dev.tessaline.core.replication.StoredRecord;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.VersionedValue;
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
 * <p>It takes a batch of keys through the steps of {@link JobWriter}. One {@linkplain WritePermits permit} proves for all of them
 * that the job was still running after their reservations were made.
 */
public final class KeyReplacer {
    private static final int MAX_RUNNING_KEY_COUNT = 64;

    private static final int MAX_ATTEMPT_COUNT = 20;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final EventLoop loop;
    private final ReplacerCalls calls;
    private final JobWriter writer;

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

    public KeyReplacer(Environment environment, JobWriter writer, Duration requestTimeout) {
        this.loop = environment.loop();
        this.calls = new ReplacerCalls(environment, requestTimeout);
        this.writer = writer;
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

        /** The reservation that followed the last read. */
        JobWriter.@Nullable Reservation reservation;

        boolean done;

        KeyState(KeyedValue expected) {
            this.expected = expected;
        }
    }

    private void readKey(KeyState state, Selection selection, Completion completion) {
        Consumer<JobRead> onRead = read -> reserveVersion(state, read, selection, completion);
        writer.readKey(state.expected.key(), calls.createCall(onRead, failure -> {
            if (ReplacerCalls.isOverloaded(failure)) {
                loop.schedule(RETRY_DELAY, () -> readKey(state, selection, completion));
            } else {
                completion.onComplete(failure);
            }
        }));
    }

    private void reserveVersion(KeyState state, JobRead read, Selection selection, Completion completion) {
        VersionedValue expected = state.expected.value();
        StoredRecord stored = read.getStoredRecord();
        boolean same = read.hasSameState(expected);
        // The store of an ended job may change the timestamp of a key that is being replaced.
        boolean excluded = !same && state.reservation == null && !selection.includes(stored);
        if (state.result == null) {
            state.result = same || excluded
                    ? Result.UNCHANGED_KEY
                    : new Result(1, 1, stored.value() == null ? 0 : stored.getTimestampMicros());
        }
        state.done = excluded || selection.dryRun() || !read.needsWrite(expected);
        if (state.done) {
            completion.onComplete(null);
            return;
        }
        Consumer<JobWriter.Reservation> onReserved = reservation -> {
            state.reservation = reservation;
            completion.onComplete(null);
        };
        writer.reserveVersion(
                state.expected.key(),
                read,
                expected,
                calls.createDeadlineNanos(),
                Callback.of(onReserved, completion::onComplete));
    }

    private void storeKey(KeyState state, Completion completion) {
        JobWriter.Reservation reservation = Objects.requireNonNull(state.reservation);
        writer.storeRecord(
                state.expected.key(), state.expected.value(), reservation, calls.createDeadlineNanos(), failure -> {
                    state.done = failure == null && reservation.conclusive();
                    completion.onComplete(failure);
                });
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
            records.stream()
                    .filter(record -> !ReservationKeys.isReservationKey(record.key()))
                    .forEach(record -> remainingKeys.add(new KeyState(record)));
            this.selection = selection;
            this.permits = permits;
            this.callback = callback;
        }

        void startAttempt() {
            runStep(remainingKeys, (key, completion) -> readKey(key, selection, completion), this::storeKeys);
        }

        private void storeKeys(List<KeyState> keys) {
            if (keys.isEmpty()) {
                finishAttempt();
                return;
            }
            Completion onPermitted = Completions.continueWith(
                    failure -> callback.onFailure(Objects.requireNonNull(failure)),
                    () -> runStep(keys, KeyReplacer.this::storeKey, _ -> finishAttempt()));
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
                callback.onFailure(Objects.requireNonNullElseGet(
                        lastFailure, () -> new RepairException("another job keeps writing the same keys")));
            }
        }
    }
}
