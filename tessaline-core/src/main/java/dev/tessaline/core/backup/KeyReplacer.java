package dev.tessaline.core.backup;

import dev.tessaline.core.repair.protocol.RepairException;
import dev.tessaline.core.replication.JobRead;
import dev.tessaline.core.replication.JobWriter;
import dev.tessaline.core.replication.ReservationKeys;
import dev.tessaline.core.replication.StoredRecord;
import dev.tessaline.core.replication.Versions;
import dev.tessaline.core.replication.WriteTimes;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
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

    /** One change of a record can be an earlier UNCERTAIN write, which only the replica held that the first read left out. */
    private static final int MAX_DEFERRAL_COUNT = 2;

    /** The job time of an absent key whose time was unknown when a restore gave it a record. All bounds still select it. */
    private static final long UNDATED_MICROS = Long.MIN_VALUE;

    private static final int MAX_ATTEMPT_COUNT = 20;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final EventLoop loop;
    private final ReplacerCalls calls;
    private final JobWriter writer;

    /**
     * The totals of some replacements.
     *
     * @param latestReplacedMicros the highest timestamp of a replaced value; its key ignores reports up to that time
     * @param undatedCount the replaced keys that had no value and no report history, so that the selection's times did not apply
     * @param undecidedCount the keys that differ from the backup and were left, because the time of their last write is unknown
     * @param undecidedKeys the first {@link #MAX_LISTED_KEY_COUNT} of those
     * @param unfinishedCount the other keys that differ from the backup and were left, and that an import or restore may still store
     */
    public record Result(
            long matchedCount,
            long replacedCount,
            long latestReplacedMicros,
            long undatedCount,
            long undecidedCount,
            List<String> undecidedKeys,
            long unfinishedCount) {
        public static final int MAX_LISTED_KEY_COUNT = 100;

        public static final Result EMPTY = new Result(0, 0, 0, 0, 0, List.of(), 0);
        static final Result UNCHANGED_KEY = new Result(1, 0, 0, 0, 0, List.of(), 0);
        static final Result UNFINISHED_KEY = new Result(1, 0, 0, 0, 0, List.of(), 1);

        public Result add(Result other) {
            return new Result(
                    matchedCount + other.matchedCount,
                    replacedCount + other.replacedCount,
                    Math.max(latestReplacedMicros, other.latestReplacedMicros),
                    undatedCount + other.undatedCount,
                    undecidedCount + other.undecidedCount,
                    other.undecidedCount == 0
                            ? undecidedKeys
                            : Stream.concat(undecidedKeys.stream(), other.undecidedKeys.stream())
                                    .limit(MAX_LISTED_KEY_COUNT)
                                    .toList(),
                    unfinishedCount + other.unfinishedCount);
        }
    }

    /**
     * Which keys that differ from the backup count as changed: those with one of their {@link WriteTimes} within the bounds, and
     * those that have no value and no report history. A purge removes the time of the latter, and must not change the result.
     *
     * @param dryRun whether they are only counted
     * @param startMicros the cluster time at which the job began, or 0 if unknown. The bounds apply to every later DEL.
     */
    public record Selection(long minTimestampMicros, long maxTimestampMicros, boolean dryRun, long startMicros) {
        public static final Selection ALL = new Selection(Long.MIN_VALUE, Long.MAX_VALUE, false, 0);

        public Selection withStartTime(long timeMicros) {
            return new Selection(minTimestampMicros, maxTimestampMicros, dryRun, timeMicros);
        }

        boolean hasBounds() {
            return minTimestampMicros != Long.MIN_VALUE || maxTimestampMicros != Long.MAX_VALUE;
        }

        boolean isUndated(JobRead read, WriteTimes times) {
            return read.getStoredRecord().value() == null
                    || (read.isForgettable() && times.timesMicros().getLast() < startMicros)
                    || (read.isAbsent() && times.timesMicros().getLast() == UNDATED_MICROS);
        }

        /** Returns the time within the bounds by which the key counts as changed, if it does. */
        OptionalLong findSelectedMicros(JobRead read, WriteTimes times) {
            if (isUndated(read, times)) {
                return OptionalLong.of(Math.clamp(read.getPastMicros(), minTimestampMicros, maxTimestampMicros));
            }
            if (!times.known()
                    && (minTimestampMicros != Long.MIN_VALUE
                            || read.getStoredRecord().getTimestampMicros() > maxTimestampMicros)) {
                return OptionalLong.empty();
            }
            return times.timesMicros().stream()
                    .mapToLong(Long::longValue)
                    .filter(this::isWithinBounds)
                    .findFirst();
        }

        /** Returns whether a key that is not selected may have been written within the bounds nevertheless. */
        boolean isUndecided(WriteTimes times) {
            return !times.known() && times.timesMicros().getLast() >= minTimestampMicros;
        }

        /**
         * Returns whether a purge may have erased the tombstone of a DEL from after the job's start, which must stay. A round in the future
         * comes from wrong clocks; later tombstones exceed it, and are not due yet.
         */
        boolean mayMissDelete(StoredRecord stored) {
            return stored.value() == null
                    && !dryRun
                    && maxTimestampMicros != Long.MAX_VALUE
                    && startMicros != 0
                    && startMicros <= stored.purgedRound()
                    && stored.purgedRound() <= stored.time().latestMicros();
        }

        public boolean isWithinBounds(long timeMicros) {
            return minTimestampMicros <= timeMicros && timeMicros <= maxTimestampMicros;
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

        /** The time by which the first read selected the key. */
        OptionalLong selectedMicros = OptionalLong.empty();

        /** The reservation that followed the last read. */
        JobWriter.@Nullable Reservation reservation;

        /** The version that the last read found, if a RESTOREREPORT that the times exclude can go between it and the reservation. */
        @Nullable
        Version recheckedVersion;

        /** Whether the last attempt stored the key under a conclusive reservation. */
        boolean stored;

        /** The timestamps of the successive records whose write times were unknown. */
        final List<Long> undecidedTimestampsMicros = new ArrayList<>();

        /** Whether the key is read again after the request timeout, since a running SET or DEL looks like a failed one. */
        boolean deferred;

        boolean done;

        KeyState(KeyedValue expected) {
            this.expected = expected;
        }
    }

    private void prepareKey(KeyState state, Selection selection, Completion completion) {
        state.stored = false;
        state.deferred = false;
        readKey(state, (read, onUsed) -> readWriteTimes(state, read, selection, onUsed), completion);
    }

    /** The bytes of the value that was read stay reserved until {@code step} completes. */
    private void readKey(KeyState state, BiConsumer<JobRead, Completion> step, Completion completion) {
        BiConsumer<JobRead, Runnable> onRead = (read, releaseBytes) -> step.accept(read, failure -> {
            releaseBytes.run();
            completion.onComplete(failure);
        });
        writer.readKey(state.expected.key(), calls.createCall(onRead, failure -> {
            if (ReplacerCalls.isOverloaded(failure)) {
                loop.schedule(RETRY_DELAY, () -> readKey(state, step, completion));
            } else {
                completion.onComplete(failure);
            }
        }));
    }

    private void readWriteTimes(KeyState state, JobRead read, Selection selection, Completion completion) {
        Consumer<WriteTimes> nextStep = times -> reserveVersion(state, read, selection, times, completion);
        VersionedValue expected = state.expected.value();
        if (read.hasSameState(expected) ? read.isAbsent() && read.needsWrite(expected) : selection.hasBounds()) {
            writer.readWriteTimes(
                    state.expected.key(),
                    read,
                    calls.createDeadlineNanos(),
                    Callback.of(nextStep, completion::onComplete));
        } else {
            nextStep.accept(read.getVersionTimes());
        }
    }

    private void reserveVersion(
            KeyState state, JobRead read, Selection selection, WriteTimes times, Completion completion) {
        VersionedValue expected = state.expected.value();
        StoredRecord stored = read.getStoredRecord();
        boolean same = read.hasSameState(expected);
        if (!same && selection.mayMissDelete(stored)) {
            completion.onComplete(new UnknownDeleteTimeException());
            return;
        }
        JobWriter.Reservation previous = state.reservation;
        // The store of this job or an ended one may have changed the timestamp, but only up to the reserved one.
        boolean reserved = previous != null
                && stored.getTimestampMicros() <= previous.version().timestampMicros();
        OptionalLong selectedMicros = selection.findSelectedMicros(read, times);
        boolean excluded = !same && !reserved && selectedMicros.isEmpty();
        if (state.result == null) {
            boolean undecided = excluded && selection.isUndecided(times);
            boolean changed = !state.undecidedTimestampsMicros.contains(stored.getTimestampMicros());
            if (undecided && changed && state.undecidedTimestampsMicros.size() < MAX_DEFERRAL_COUNT) {
                state.undecidedTimestampsMicros.add(stored.getTimestampMicros());
                state.deferred = true;
                completion.onComplete(null);
                return;
            }
            // A record that has changed after every read was written during the command.
            if (undecided && (!changed || selection.startMicros() <= selection.maxTimestampMicros())) {
                state.result =
                        new Result(1, 0, 0, 0, 1, List.of(state.expected.key().toString()), 0);
            } else if (same || excluded) {
                state.result = excluded && read.hasOpenReservation() ? Result.UNFINISHED_KEY : Result.UNCHANGED_KEY;
            } else {
                long replacedMicros = stored.value() == null ? 0 : stored.getTimestampMicros();
                state.result =
                        new Result(1, 1, replacedMicros, selection.isUndated(read, times) ? 1 : 0, 0, List.of(), 0);
                state.selectedMicros = selectedMicros;
            }
        }
        boolean passed = previous != null
                && read.hasPassed(previous)
                && (expected.isTombstone() || !read.isReplacedByEarlierJob(previous));
        state.done = excluded || selection.dryRun() || !read.needsWrite(expected) || passed;
        if (state.done) {
            if (previous != null && passed) {
                writer.closeReservation(state.expected.key(), previous, calls.createDeadlineNanos(), completion);
            } else {
                completion.onComplete(null);
            }
            return;
        }
        Consumer<JobWriter.Reservation> onReserved = reservation -> {
            state.reservation = reservation;
            // An inconclusive reservation must replace the store of an ended job too.
            state.recheckedVersion =
                    selection.maxTimestampMicros() != Long.MAX_VALUE && !same && reservation.conclusive()
                            ? read.findVersionBelowRestoredReports()
                            : null;
            completion.onComplete(null);
        };
        // An equal value is written only to defeat another job's store, and keeps its time.
        long dueMicros = same ? 0 : read.getDueMicros(expected);
        writer.reserveVersion(
                state.expected.key(),
                read,
                expected,
                // A concurrent SET, or a late report from after --changed-before, must exceed the timestamp.
                selection.maxTimestampMicros() == Long.MAX_VALUE
                        ? dueMicros
                        : Math.min(dueMicros, Math.min(read.getPastMicros(), selection.maxTimestampMicros())),
                same ? findKeptMicros(read, times, selection, selectedMicros) : state.selectedMicros,
                calls.createDeadlineNanos(),
                Callback.of(onReserved, completion::onComplete));
    }

    /** Returns the time that an absent key keeps if the job writes it only to store the backup's record of its absence. */
    private static OptionalLong findKeptMicros(
            JobRead read, WriteTimes times, Selection selection, OptionalLong selectedMicros) {
        if (!read.isAbsent()) {
            return OptionalLong.empty();
        }
        if (selection.isUndated(read, times)) {
            return OptionalLong.of(UNDATED_MICROS);
        }
        return selectedMicros.isEmpty() && times.known()
                ? OptionalLong.of(times.timesMicros().getLast())
                : selectedMicros;
    }

    /** Leaves a report that a client has restored since the first read, unless the times enclose its event time. */
    private void checkAndStoreKey(KeyState state, Selection selection, Completion completion) {
        if (state.recheckedVersion == null) {
            storeKey(state, completion);
            return;
        }
        BiConsumer<JobRead, Completion> onRead = (read, onUsed) -> {
            VersionedValue found = read.getStoredRecord().value();
            if (found != null
                    && !found.isTombstone()
                    && Versions.getEventTimeMillis(found.version()).isPresent()
                    && !found.version().equals(state.recheckedVersion)
                    && !read.hasSameState(state.expected.value())
                    && selection
                            .findSelectedMicros(read, read.getVersionTimes())
                            .isEmpty()) {
                state.result = Result.UNCHANGED_KEY;
                state.done = true;
                onUsed.onComplete(null);
            } else {
                storeKey(state, onUsed);
            }
        };
        readKey(state, onRead, completion);
    }

    private void storeKey(KeyState state, Completion completion) {
        JobWriter.Reservation reservation = Objects.requireNonNull(state.reservation);
        writer.storeRecord(
                state.expected.key(), state.expected.value(), reservation, calls.createDeadlineNanos(), failure -> {
                    state.stored = failure == null && reservation.conclusive();
                    state.done = state.stored;
                    completion.onComplete(failure);
                });
    }

    /**
     * An import goes above an open reservation, and reads the key before its store. If that read preceded this job's store, then this
     * read finds the import's reservation or its report, and the key is written again. An import may replace a deletion.
     */
    private void checkOtherJobs(KeyState state, Completion completion) {
        if (!state.stored || state.expected.value().isTombstone()) {
            completion.onComplete(null);
            return;
        }
        state.done = false;
        BiConsumer<JobRead, Completion> onRead = (read, onUsed) -> {
            state.done = !read.isOvertakenByEarlierJob(Objects.requireNonNull(state.reservation));
            onUsed.onComplete(null);
        };
        readKey(state, onRead, completion);
    }

    /** Takes keys through the steps together, so that they share their permits. A key whose step fails starts again. */
    private final class Batch {
        private final List<KeyState> remainingKeys = new ArrayList<>();
        private final Selection selection;
        private final WritePermits permits;
        private final Callback<Result> callback;
        private Result total = Result.EMPTY;
        private int failedAttemptCount;
        private boolean stepFailed;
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
            stepFailed = false;
            runStep(remainingKeys, (key, completion) -> prepareKey(key, selection, completion), this::storeKeys);
        }

        private void storeKeys(List<KeyState> keys) {
            if (keys.isEmpty()) {
                finishAttempt();
                return;
            }
            Completion onPermitted = Completions.continueWith(
                    failure -> callback.onFailure(Objects.requireNonNull(failure)),
                    () -> runStep(
                            keys,
                            (key, completion) -> checkAndStoreKey(
                                    key,
                                    selection,
                                    Completions.continueWith(completion, () -> checkOtherJobs(key, completion))),
                            _ -> finishAttempt()));
            permits.requestPermit(failure -> loop.execute(() -> onPermitted.onComplete(failure)));
        }

        /** Passes to {@code nextStep} the keys for which {@code step} succeeded, and that are not done. */
        private void runStep(
                List<KeyState> keys, BiConsumer<KeyState, Completion> step, Consumer<List<KeyState>> nextStep) {
            List<KeyState> continuingKeys = new ArrayList<>();
            Iterator<KeyState> waitingKeys = keys.iterator();
            Completion onSequenceEnded = Completions.joinAll(MAX_RUNNING_KEY_COUNT, failure -> {
                lastFailure = failure == null ? lastFailure : failure;
                stepFailed |= failure != null;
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
                permits.recordProgress();
                if (!key.done && !key.deferred) {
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
            } else if (failedAttemptCount < MAX_ATTEMPT_COUNT && !(lastFailure instanceof UnknownDeleteTimeException)) {
                // Most keys need a second write, for which there is nothing to wait for.
                Duration delay = stepFailed || failedAttemptCount > 1 ? RETRY_DELAY : Duration.ZERO;
                loop.schedule(
                        remainingKeys.stream().anyMatch(key -> key.deferred) ? calls.getTimeout() : delay,
                        this::startAttempt);
            } else {
                callback.onFailure(Objects.requireNonNullElseGet(
                        lastFailure, () -> new RepairException("another job keeps writing the same keys")));
            }
        }
    }
}
