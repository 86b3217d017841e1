package dev.tessaline.core.replication;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.replication.context.ReservationFence;
import dev.tessaline.core.replication.round.RoundTable;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes keys for a job, such as {@code restore --match} or {@code import}. Confined to one data loop.
 *
 * <p>A store can arrive at any time after its job has ended, from a paused node or from the one replica that it reached. So its
 * version must lose to every later write, and the replicas must hold the evidence for that before the job ends:
 *
 * <ol>
 *   <li>{@link #readKey} leaves the key's record on a quorum.
 *   <li>{@link #reserveVersion} chooses a version just above that record, and stores its timestamp on a quorum, as the version of
 *       a {@linkplain ReservationKeys reservation}. That is an ordinary record, which replicas persist, repair and move.
 *   <li>The caller proves that the job is still running.
 *   <li>{@link #storeRecord} stores the key, and then closes the reservation by a tombstone of the same version.
 * </ol>
 *
 * <p>A SET or DEL after the job's end finds that record or a later one, and goes {@link Versions#WRITE_STEP_MICROS} higher. It
 * also exceeds the purged round. A later job reads the reservation before the key. If it is open, the job
 * writes above it. If it is closed, the key has reached its timestamp.
 *
 * <p>A write must count as made at its event time, or else when the job ran, which may be far above the key's record. Step 2 then
 * first raises the {@link ReservationFence} of the key's replicas, so that a SET or DEL whose clock is behind reads the reservation too.
 */
public final class JobWriter {
    /** A value without an event time counts as written at most this long before its read, so a job first waits for as long. */
    public static final Duration MAX_BACKDATING = Duration.ofMillis(ClusterClock.MAX_WRITER_SKEW_MICROS / 1000 + 100);

    private static final byte[] EMPTY_VALUE = {};

    private final Coordinator coordinator;
    private final RoundTable rounds;
    private final TimeAdmission timeAdmission;
    private final WriteDates writeDates;
    private final JobTimes jobTimes;
    private final LocalProcess localProcess;

    /**
     * The version that a job may store, once it has proved that it ran after this reservation was made.
     *
     * @param sourceReplicatedRound of the read from which the version follows
     * @param conclusive false if the version only reaches an open reservation, since a higher one could beat a later SET. The job
     *     must then write the key again.
     */
    public record Reservation(Version version, long sourceReplicatedRound, boolean conclusive) {}

    JobWriter(
            Coordinator coordinator,
            RoundTable rounds,
            TimeAdmission timeAdmission,
            WriteDates writeDates,
            LocalProcess localProcess) {
        this.coordinator = coordinator;
        this.rounds = rounds;
        this.timeAdmission = timeAdmission;
        this.writeDates = writeDates;
        this.jobTimes = new JobTimes(coordinator, rounds);
        this.localProcess = localProcess;
    }

    public void readKey(Key key, ClientCall<JobRead> call) {
        readKey(key, call, call);
    }

    /** Takes the deadline and the read budget from {@code limits}. */
    void readKey(Key key, ClientCall<?> limits, Callback<JobRead> callback) {
        if (!localProcess.isActive(FeatureLevel.LEVEL_5)) {
            // The SET of an earlier release reads no reservation, and a SCAN of 0.4.0 lists them.
            callback.onFailure(new RequestException(
                    RequestException.Kind.ERR,
                    "import and restore --match need release 0.7.0 or later on every node; finish the upgrade first"));
            return;
        }
        Consumer<Reservations> readRecord = reservations -> {
            Consumer<StoredRecord> onRead = stored -> {
                if (stored.time().isKnown()) {
                    callback.onSuccess(new JobRead(stored, reservations, timeAdmission));
                } else {
                    callback.onFailure(RequestException.createClusterTimeError());
                }
            };
            coordinator.readRecord(
                    key,
                    new JobCall<>(rounds, limits.getDeadlineNanos(), limits, Callback.of(onRead, callback::onFailure)));
        };
        readReservations(key, limits.getDeadlineNanos(), Callback.of(readRecord, callback::onFailure));
    }

    /**
     * Reserves a version for {@code expected}, whose own version only tells its event time and report history.
     *
     * @param dueMicros the time at which it must count as written, up to {@link JobRead#getDueMicros}, or 0 if it keeps the key's time
     * @param selectedMicros the time by which a restore has selected the key, or that an absent key keeps
     */
    public void reserveVersion(
            Key key,
            JobRead read,
            VersionedValue expected,
            long dueMicros,
            OptionalLong selectedMicros,
            long deadlineNanos,
            Callback<Reservation> callback) {
        Version version = read.chooseVersion(expected, dueMicros);
        var reservation = new Reservation(
                version,
                read.getStoredRecord().sourceReplicatedRound(),
                read.getReservations().areCoveredBy(version));
        Completion onStored = Completions.joinAll(
                2,
                Completions.continueWith(
                        failure -> callback.onFailure(Objects.requireNonNull(failure)),
                        () -> callback.onSuccess(reservation)));
        boolean keepsTimes = read.hasSameState(expected) && (dueMicros == 0 || version.isReport());
        JobTimes.Entry entry = createEntry(read, version, dueMicros, selectedMicros, keepsTimes);
        if (keepsTimes || entry != null) {
            jobTimes.storeEntry(key, read, version, keepsTimes, entry, deadlineNanos, onStored);
        } else {
            onStored.onComplete(null);
        }
        raiseDate(key, read, version, dueMicros, deadlineNanos, onStored);
    }

    /** Returns null if {@code version} tells when the job ran, or if the write keeps the time of an equal record. */
    private static JobTimes.@Nullable Entry createEntry(
            JobRead read, Version version, long dueMicros, OptionalLong selectedMicros, boolean keepsTimes) {
        if (keepsTimes && selectedMicros.isPresent() && version.hasReportHistory()) {
            // The new record of an absent key has the event time of the backup's.
            return new JobTimes.Entry(version, selectedMicros.getAsLong(), selectedMicros.getAsLong());
        }
        TimeBounds now = read.getStoredRecord().time();
        boolean needed = version.isReport()
                ? !keepsTimes
                : WriteDates.isAhead(version, now) || (!keepsTimes && dueMicros < read.getPastMicros());
        return needed
                ? new JobTimes.Entry(version, now.latestMicros(), selectedMicros.orElse(now.latestMicros()))
                : null;
    }

    private void raiseDate(
            Key key, JobRead read, Version version, long dueMicros, long deadlineNanos, Completion outcome) {
        StoredRecord stored = read.getStoredRecord();
        Runnable reserve = () -> raiseFence(key, read, version, deadlineNanos, outcome);
        VersionedValue replaced = stored.value();
        if (!writeDates.needsDate(version.timestampMicros(), stored.time())) {
            if (replaced != null
                    && version.hasReportHistory()
                    && writeDates.mayNeedWrongTimestampMark(replaced.version(), stored.time())) {
                writeDates.keepWrongTimestampMark(
                        key,
                        replaced.version(),
                        stored.time(),
                        deadlineNanos,
                        Completions.continueWith(outcome, reserve));
            } else {
                reserve.run();
            }
            return;
        }
        boolean sharesTimestamp = version.timestampMicros() == stored.getTimestampMicros()
                && timeAdmission.hasValidEventTime(version, stored.time());
        writeDates.raiseDate(
                key,
                replaced == null
                        ? new Version(stored.getTimestampMicros(), WriteKind.PLAIN.createWriteId(0))
                        : replaced.version().withoutPendingErasure(),
                sharesTimestamp,
                Math.max(
                        version.isReport() ? 0 : dueMicros / 1000,
                        replaced == null ? 0 : writeDates.getTimestampDateMillis(replaced.version(), stored.time())),
                version.hasReportHistory(),
                stored.time(),
                deadlineNanos,
                Completions.continueWith(outcome, reserve));
    }

    private void raiseFence(Key key, JobRead read, Version version, long deadlineNanos, Completion outcome) {
        VersionedValue current = read.getStoredRecord().value();
        if (current != null && current.version().equals(version)) {
            // The key has reached this reservation, which may have been purged. Repair would take a repetition of it
            // for the first store.
            outcome.onComplete(null);
        } else if (version.timestampMicros()
                < read.getStoredRecord().getTimestampMicros() + Versions.WRITE_STEP_MICROS) {
            openReservation(key, read, version, deadlineNanos, outcome);
        } else {
            coordinator.raiseFence(
                    key,
                    version.timestampMicros(),
                    createCall(
                            deadlineNanos,
                            _ -> openReservation(key, read, version, deadlineNanos, outcome),
                            outcome::onComplete));
        }
    }

    private void openReservation(Key key, JobRead read, Version version, long deadlineNanos, Completion outcome) {
        storeReservation(
                key,
                version,
                EMPTY_VALUE,
                read.getReservations().selectRecord(version).sourceReplicatedRound(),
                createCall(deadlineNanos, _ -> outcome.onComplete(null), outcome::onComplete));
    }

    /** After a failure, the write needs a new reservation. */
    public void storeRecord(
            Key key, VersionedValue expected, Reservation reservation, long deadlineNanos, Completion outcome) {
        Version version = reservation.version();
        coordinator.storeRecord(
                key,
                new VersionedValue(version, expected.value(), expected.expiresAtMillis()),
                reservation.sourceReplicatedRound(),
                createCall(
                        deadlineNanos,
                        _ -> {
                            if (reservation.conclusive()) {
                                closeReservation(key, reservation, deadlineNanos, outcome);
                            } else {
                                outcome.onComplete(null);
                            }
                        },
                        outcome::onComplete));
    }

    /** Reads when the record that {@code read} has found counts as written. */
    public void readWriteTimes(Key key, JobRead read, long deadlineNanos, Callback<WriteTimes> callback) {
        VersionedValue current = read.getStoredRecord().value();
        if (current == null) {
            callback.onSuccess(read.getVersionTimes());
            return;
        }
        Version version = current.version().withoutPendingErasure();
        Consumer<Optional<JobTimes.Entry>> onRead = entry -> {
            if (entry.isPresent()) {
                callback.onSuccess(entry.get().toWriteTimes());
            } else if (Versions.getEventTimeMillis(version).isPresent()) {
                callback.onSuccess(read.getVersionTimes());
            } else {
                writeDates.readWriteTimes(key, version, read.getStoredRecord().time(), deadlineNanos, callback);
            }
        };
        jobTimes.readEntry(key, version, deadlineNanos, Callback.of(onRead, callback::onFailure));
    }

    void readReservations(Key key, long deadlineNanos, Callback<Reservations> callback) {
        coordinator.readRecordPair(
                ReservationKeys.createReservationKey(key, false),
                ReservationKeys.createReservationKey(key, true),
                deadlineNanos,
                (plain, withHistory) -> callback.onSuccess(new Reservations(plain, withHistory)),
                callback::onFailure);
    }

    /**
     * The key must have reached the version of {@code reservation} on a quorum. The tombstone stays true, so no purge outdates it.
     * If it is lost, the open reservation only costs a later job a write, so {@code outcome} always succeeds.
     */
    public void closeReservation(Key key, Reservation reservation, long deadlineNanos, Completion outcome) {
        storeReservation(
                key,
                reservation.version(),
                null,
                Long.MAX_VALUE,
                createCall(deadlineNanos, _ -> outcome.onComplete(null), _ -> outcome.onComplete(null)));
    }

    private void storeReservation(
            Key key, Version version, byte @Nullable [] value, long sourceReplicatedRound, ClientCall<Empty> call) {
        coordinator.storeRecord(
                ReservationKeys.createReservationKey(key, version.hasReportHistory()),
                new VersionedValue(Reservations.createReservationVersion(version), value, VersionedValue.NO_EXPIRY),
                sourceReplicatedRound,
                call);
    }

    /** Creates a call that needs no value. */
    private <T> ClientCall<T> createCall(
            long deadlineNanos, Consumer<T> resultHandler, Consumer<Exception> failureHandler) {
        return new JobCall<>(rounds, deadlineNanos, null, Callback.of(resultHandler, failureHandler));
    }
}
