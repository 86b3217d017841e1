package dev.tessaline.core.replication;

import dev.tessaline.core.replication.round.RoundTable;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.core.wire.Empty;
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
 * also exceeds the purged round and the cluster time, which are the only other bounds that a version is raised to. A later job reads
 * the reservation before the key. If it is open, the job writes above it. If it is closed, the key has reached its timestamp.
 */
public final class JobWriter {
    private static final byte[] EMPTY_VALUE = {};

    private final Coordinator coordinator;
    private final RoundTable rounds;

    /**
     * The version that a job may store, once it has proved that it ran after this reservation was made.
     *
     * @param sourceReplicatedRound of the read from which the version follows
     * @param conclusive false if the version only reaches an open reservation, since a higher one could beat a later SET. The job
     *     must then write the key again.
     */
    public record Reservation(Version version, long sourceReplicatedRound, boolean conclusive) {}

    JobWriter(Coordinator coordinator, RoundTable rounds) {
        this.coordinator = coordinator;
        this.rounds = rounds;
    }

    public void readKey(Key key, ClientCall<JobRead> call) {
        readKey(key, call, call);
    }

    /** Takes the deadline and the read budget from {@code limits}. */
    void readKey(Key key, ClientCall<?> limits, Callback<JobRead> callback) {
        Consumer<Reservations> readRecord = reservations -> {
            Consumer<StoredRecord> onRead = stored -> {
                if (stored.time().isKnown()) {
                    callback.onSuccess(new JobRead(stored, reservations));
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

    /** Reserves a version for {@code expected}, whose own version only tells its event time and report history. */
    public void reserveVersion(
            Key key, JobRead read, VersionedValue expected, long deadlineNanos, Callback<Reservation> callback) {
        Version version = read.chooseVersion(expected);
        var reservation = new Reservation(
                version,
                read.getStoredRecord().sourceReplicatedRound(),
                version.timestampMicros() > read.getReservations().getOpenMicros());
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
                        _ -> closeReservation(key, reservation, deadlineNanos, outcome),
                        outcome::onComplete));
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

    /** The tombstone stays true, so no purge outdates it. If it is lost, the open reservation only costs a later job a write. */
    private void closeReservation(Key key, Reservation reservation, long deadlineNanos, Completion outcome) {
        if (reservation.conclusive()) {
            storeReservation(
                    key,
                    reservation.version(),
                    null,
                    Long.MAX_VALUE,
                    createCall(deadlineNanos, _ -> outcome.onComplete(null), _ -> outcome.onComplete(null)));
        } else {
            outcome.onComplete(null);
        }
    }

    private void storeReservation(
            Key key, Version version, byte @Nullable [] value, long sourceReplicatedRound, ClientCall<Empty> call) {
        var plainVersion = new Version(version.timestampMicros(), WriteKind.PLAIN.createWriteId(version.writeId()));
        coordinator.storeRecord(
                ReservationKeys.createReservationKey(key, version.hasReportHistory()),
                new VersionedValue(plainVersion, value, VersionedValue.NO_EXPIRY),
                sourceReplicatedRound,
                call);
    }

    /** Creates a call that needs no value. */
    private <T> ClientCall<T> createCall(
            long deadlineNanos, Consumer<T> resultHandler, Consumer<Exception> failureHandler) {
        return new JobCall<>(rounds, deadlineNanos, null, Callback.of(resultHandler, failureHandler));
    }
}
