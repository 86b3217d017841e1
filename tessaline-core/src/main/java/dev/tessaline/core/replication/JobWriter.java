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
        this.localProcess = localProcess;
    }

    public void readKey(Key key, ClientCall<JobRead> call) {
        readKey(key, call, call);
    }

    /** Takes the deadline and the read budget from {@code limits}. */
    void readKey(Key key, ClientCall<?> limits, Callback<JobRead> callback) {
        if (!localProcess.isActive(FeatureLevel.LEVEL_4)) {
            // The SET of an earlier release reads no reservation, and a SCAN of 0.4.0 lists them.
            callback.onFailure(new RequestException(
                    RequestException.Kind.ERR,
                    "import and restore --match need release 0.6.0 or later on every node; finish the upgrade first"));
            return;
        }
        Consumer<Reservations> readRecord = reservations -> {
            Consumer<StoredRecord> onRead = stored -> {
                if (stored.time().isKnown()) {
                    callback.onSuccess(new JobRead(
                            stored, reservations, timeAdmission.getMaxEventTimeMillis(stored.time()) * 1000));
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
     * @param dueMicros the time at which it must count as written, up to {@link JobRead#getDueMicros}
     */
    public void reserveVersion(
            Key key,
            JobRead read,
            VersionedValue expected,
            long dueMicros,
            long deadlineNanos,
            Callback<Reservation> callback) {
        Version version = read.chooseVersion(expected, dueMicros);
        StoredRecord stored = read.getStoredRecord();
        Runnable reserve = () -> raiseFence(key, read, version, deadlineNanos, callback);
        if (!writeDates.needsDate(version.timestampMicros(), stored.time())) {
            reserve.run();
            return;
        }
        VersionedValue replaced = stored.value();
        boolean sharesTimestamp = version.timestampMicros() == stored.getTimestampMicros()
                && timeAdmission.hasValidEventTime(version, stored.time());
        writeDates.raiseDate(
                key,
                replaced == null
                        ? new Version(stored.getTimestampMicros(), WriteKind.PLAIN.createWriteId(0))
                        : replaced.version().withoutPendingErasure(),
                sharesTimestamp,
                version.isReport() ? 0 : dueMicros / 1000,
                version.hasReportHistory(),
                stored.time(),
                deadlineNanos,
                failure -> {
                    if (failure == null) {
                        reserve.run();
                    } else {
                        callback.onFailure(failure);
                    }
                });
    }

    private void raiseFence(
            Key key, JobRead read, Version version, long deadlineNanos, Callback<Reservation> callback) {
        if (version.timestampMicros() < read.getStoredRecord().getTimestampMicros() + Versions.WRITE_STEP_MICROS) {
            openReservation(key, read, version, deadlineNanos, callback);
        } else {
            coordinator.raiseFence(
                    key,
                    version.timestampMicros(),
                    createCall(
                            deadlineNanos,
                            _ -> openReservation(key, read, version, deadlineNanos, callback),
                            callback::onFailure));
        }
    }

    private void openReservation(
            Key key, JobRead read, Version version, long deadlineNanos, Callback<Reservation> callback) {
        var reservation = new Reservation(
                version,
                read.getStoredRecord().sourceReplicatedRound(),
                read.getReservations().areCoveredBy(version));
        storeReservation(
                key,
                version,
                EMPTY_VALUE,
                read.getReservations().selectRecord(version).sourceReplicatedRound(),
                createCall(deadlineNanos, _ -> callback.onSuccess(reservation), callback::onFailure));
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
                                storeWriteTime(
                                        key,
                                        version,
                                        deadlineNanos,
                                        () -> closeReservation(key, reservation, deadlineNanos, outcome));
                            } else {
                                outcome.onComplete(null);
                            }
                        },
                        outcome::onComplete));
    }

    /** It follows the store, so that a job that ends earlier leaves the time of the key's record. Its failure does not undo the write. */
    private void storeWriteTime(Key key, Version version, long deadlineNanos, Runnable nextStep) {
        TimeBounds now = timeAdmission.getTimeAfter(ClusterClock.NO_PEER_TIME, null);
        if (writeDates.needsWriteTime(version, now)) {
            writeDates.storeWriteTime(key, version, now, deadlineNanos, _ -> nextStep.run());
        } else {
            nextStep.run();
        }
    }

    /** Reads the time of the write that {@code read} has found, which is before its timestamp if it replaced a future record. */
    public void readWriteTimeMicros(Key key, JobRead read, long deadlineNanos, Callback<Long> callback) {
        StoredRecord stored = read.getStoredRecord();
        if (stored.value() == null) {
            callback.onSuccess(stored.getTimestampMicros());
        } else {
            writeDates.readWriteTimeMicros(
                    key, stored.value().version().withoutPendingErasure(), deadlineNanos, callback);
        }
    }

    void readReservations(Key key, long deadlineNanos, Callback<Reservations> callback) {
        var records = new StoredRecord[2];
        Completion onRead = Completions.joinAll(records.length, failure -> {
            if (failure == null) {
                callback.onSuccess(new Reservations(records[0], records[1]));
            } else {
                callback.onFailure(failure);
            }
        });
        for (int index = 0; index < records.length; index++) {
            int recordIndex = index;
            Consumer<StoredRecord> keepRecord = record -> {
                records[recordIndex] = record;
                onRead.onComplete(null);
            };
            coordinator.readRecord(
                    ReservationKeys.createReservationKey(key, index == 1),
                    createCall(deadlineNanos, keepRecord, onRead::onComplete));
        }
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
