package dev.tessaline.core.replication;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.replication.JobWriter.Reservation;
import dev.tessaline.core.replication.round.RoundTable;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.core.time.TimeBounds;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one IMPORTRECORD through a {@link JobWriter}. The node keeps no state: it answers with the reservation, and stores the
 * record when the command repeats that.
 *
 * <p>An import goes above an open reservation, whose job may have ended. If that job is still running, and has a later record, one of the two
 * sees the other: the first reads the key after its reservation, and the second reads the reservations and the key after its store.
 *
 * <p>If the store or its refusal was slow, the steps after it would miss the deadline. The node then answers with the same reservation
 * and the next step, and continues there when the command repeats that.
 *
 * <pre>
 * timestamp: 8 | write id: 8 | source replicated round: 8 | next step, conclusive: 1 | hash of those, the key and the record: 8
 * </pre>
 */
final class RecordImport {
    private static final int RESERVATION_BYTES = 4 * Long.BYTES + 1;
    private static final int CONCLUSIVE_FLAG = 1;

    /** A store takes at least one round trip, and a read and another reservation take four. */
    private static final int MIN_REMAINING_TIME_FACTOR = 5;

    private final JobWriter writer;
    private final WriteDates writeDates;
    private final TimeAdmission timeAdmission;
    private final Key key;
    private final ImportedRecord record;
    private final ClientCall<ImportedRecord.Outcome> call;
    private final RoundTable rounds;
    private final long startNanos;

    /** The reservation of the command, under which the record may have been stored. */
    private @Nullable Reservation usedReservation;

    /** What a command with a reservation does first. */
    private enum Step {
        STORE(0),
        CHECK_OTHER_JOBS(1),
        READ(2);

        final int code;

        Step(int code) {
            this.code = code;
        }
    }

    RecordImport(Operation.Context context, Key key, ImportedRecord record, ClientCall<ImportedRecord.Outcome> call) {
        this.writer = context.jobWriter();
        this.writeDates = context.writeDates();
        this.timeAdmission = context.timeAdmission();
        this.rounds = context.rounds();
        this.startNanos = rounds.getTimeNanos();
        this.key = key;
        this.record = record;
        this.call = call;
    }

    void start() {
        if (record.reservation().length == 0) {
            readKey();
            return;
        }
        Reservation reservation = decodeReservation(record.reservation());
        if (reservation == null) {
            reportError("reservation must be empty, or the last reply for the same key and record");
            return;
        }
        usedReservation = reservation;
        runStep(decodeStep(record.reservation()), reservation);
    }

    private void runStep(Step step, Reservation reservation) {
        switch (step) {
            case STORE -> checkAndStoreRecord(reservation);
            case CHECK_OTHER_JOBS -> checkOtherJobs();
            case READ -> readKey();
        }
    }

    private void checkAndStoreRecord(Reservation reservation) {
        if (!Versions.isRestored(reservation.version())) {
            storeRecord(reservation);
            return;
        }
        Consumer<JobRead> onRead = read -> {
            VersionedValue found = read.getStoredRecord().value();
            if (found == null || read.isAbsent(found)) {
                storeRecord(reservation);
            } else {
                compareWithValue(read, () -> storeRecord(reservation), () -> handleRead(read));
            }
        };
        writer.readKey(key, call, Callback.of(onRead, this::reportFailure));
    }

    private void storeRecord(Reservation reservation) {
        var value = new VersionedValue(reservation.version(), record.value(), record.expiresAtMillis());
        writer.storeRecord(key, value, reservation, call.getDeadlineNanos(), failure -> {
            long nowNanos = rounds.getTimeNanos();
            Step nextStep = failure == null && reservation.conclusive() ? Step.CHECK_OTHER_JOBS : Step.READ;
            long remainingNanos = call.getDeadlineNanos() - nowNanos;
            // A store that has timed out gets its error from the read.
            if (remainingNanos > 0 && remainingNanos < MIN_REMAINING_TIME_FACTOR * (nowNanos - startNanos)) {
                call.onSuccess(new ImportedRecord.Reserved(encodeReservation(reservation, nextStep)));
            } else {
                runStep(nextStep, reservation);
            }
        });
    }

    private void checkOtherJobs() {
        Consumer<JobRead> onRead = read -> {
            if (read.isOvertakenByEarlierJob(Objects.requireNonNull(usedReservation))) {
                handleRead(read);
            } else {
                call.onSuccess(new ImportedRecord.Finished(true));
            }
        };
        writer.readKey(key, call, Callback.of(onRead, this::reportFailure));
    }

    private void readKey() {
        writer.readKey(key, call, Callback.of(this::handleRead, this::reportFailure));
    }

    private void handleRead(JobRead read) {
        VersionedValue found = read.getStoredRecord().value();
        TimeBounds now = read.getStoredRecord().time();
        if (record.eventTimeMillis().isEmpty()) {
            var plainVersion = new Version(0, WriteKind.PLAIN.createWriteId(0));
            // An equal value is written too, since it must reject the reports from before the import.
            reserveVersion(read, new VersionedValue(plainVersion, record.value(), record.expiresAtMillis()));
            return;
        }
        long eventTimeMillis = record.eventTimeMillis().getAsLong();
        long maxMillis = timeAdmission.getMaxEventTimeMillis(now);
        if (eventTimeMillis < 0 || eventTimeMillis > maxMillis) {
            reportError("event_time_ms must be in [0, %d], got %d".formatted(maxMillis, eventTimeMillis));
            return;
        }
        VersionedValue report = new EventTimeWrite(
                        eventTimeMillis, record.value(), Expiry.ofUnixTime(record.expiresAtMillis()))
                .toRecord(0);
        if (found == null || read.isAbsent(found)) {
            reserveVersion(read, report);
        } else if (Expiry.mayBeExpired(found.expiresAtMillis(), now)) {
            reportFailure(RequestException.createClusterTimeError());
        } else if (!read.hasSameState(report)) {
            compareWithValue(read, () -> reserveVersion(read, report), () -> finishImport(read, false));
        } else if (read.needsWrite(report)) {
            reserveVersion(read, report);
        } else {
            finishImport(read, true);
        }
    }

    /**
     * Compares the record, which must have an event time, with the value that {@code read} has found. If that is no report and its timestamp
     * is far in the future, the key's date decides.
     */
    private void compareWithValue(JobRead read, Runnable onLater, Runnable onOutdated) {
        long eventTimeMillis = record.eventTimeMillis().orElseThrow();
        StoredRecord stored = read.getStoredRecord();
        Version found = Objects.requireNonNull(stored.value()).version();
        if (Versions.getEventTimeMillis(found).isEmpty()
                && timeAdmission.isFarInFuture(found.timestampMicros() / 1000, stored.time())) {
            Consumer<WriteDates.Order> onRead = order -> {
                // In a repeated import, an earlier line of the key has the event time of this one as its date.
                boolean winsTie = eventTimeMillis == order.dateMillis() && JobRead.isJobValueWithHistory(found);
                (eventTimeMillis > order.dateMillis() || winsTie ? onLater : onOutdated).run();
            };
            writeDates.readOrder(key, found, call.getDeadlineNanos(), Callback.of(onRead, this::reportFailure));
        } else if (isLater(found, eventTimeMillis) && !isEarlierLine(found, eventTimeMillis)) {
            onOutdated.run();
        } else {
            onLater.run();
        }
    }

    /**
     * A restored report is compared by its event time, and the import wins a tie. A dated write is compared by its timestamp, since its date
     * may stem from clocks that were behind.
     */
    private static boolean isLater(Version found, long eventTimeMillis) {
        OptionalLong foundMillis = Versions.getEventTimeMillis(found);
        return foundMillis.isPresent()
                ? foundMillis.getAsLong() > eventTimeMillis
                : found.timestampMicros() > eventTimeMillis * 1000;
    }

    /** In a repeated import, an earlier line of the key is stored microseconds above a report that is still in the future. */
    private static boolean isEarlierLine(Version found, long eventTimeMillis) {
        return JobRead.isJobValueWithHistory(found) && found.timestampMicros() / 1000 == eventTimeMillis;
    }

    private void finishImport(JobRead read, boolean stored) {
        Completion reply = _ -> call.onSuccess(new ImportedRecord.Finished(stored));
        if (usedReservation != null && read.hasPassed(usedReservation)) {
            writer.closeReservation(key, usedReservation, call.getDeadlineNanos(), reply);
        } else {
            reply.onComplete(null);
        }
    }

    private void reserveVersion(JobRead read, VersionedValue expected) {
        if (usedReservation != null
                && read.hasPassed(usedReservation)
                && !read.isReplacedByEarlierJob(usedReservation)) {
            // A client has written the key since, and may have read the imported value first.
            finishImport(read, true);
            return;
        }
        writer.reserveVersion(
                key,
                read,
                expected,
                read.getDueMicros(expected),
                OptionalLong.empty(),
                call.getDeadlineNanos(),
                Callback.of(
                        reservation ->
                                call.onSuccess(new ImportedRecord.Reserved(encodeReservation(reservation, Step.STORE))),
                        this::reportFailure));
    }

    private void reportError(String message) {
        call.onFailure(new RequestException(RequestException.Kind.ERR, message));
    }

    private void reportFailure(Exception cause) {
        call.onFailure(usedReservation != null ? new RequestException(RequestException.Kind.UNCERTAIN) : cause);
    }

    private byte[] encodeReservation(Reservation reservation, Step nextStep) {
        ByteBuffer buffer = ByteBuffer.allocate(RESERVATION_BYTES)
                .putLong(reservation.version().timestampMicros())
                .putLong(reservation.version().writeId())
                .putLong(reservation.sourceReplicatedRound())
                .put((byte) ((reservation.conclusive() ? CONCLUSIVE_FLAG : 0) | (nextStep.code << 1)));
        long hash = Hashing.xxh3_64()
                .hashStream()
                .putBytes(buffer.array())
                .putByteArray(key.getBytes())
                .putByteArray(record.value())
                .putLong(record.expiresAtMillis())
                .putOptionalLong(record.eventTimeMillis())
                .getAsLong();
        return buffer.putLong(hash).array();
    }

    /** Returns null unless {@code bytes} is a reservation for this key and record. */
    private @Nullable Reservation decodeReservation(byte[] bytes) {
        if (bytes.length != RESERVATION_BYTES) {
            return null;
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        var reservation = new Reservation(
                new Version(buffer.getLong(), buffer.getLong()),
                buffer.getLong(),
                (buffer.get() & CONCLUSIVE_FLAG) != 0);
        return Arrays.equals(encodeReservation(reservation, decodeStep(bytes)), bytes) ? reservation : null;
    }

    /** An unknown code gives a step whose encoding differs from {@code reservation}. */
    private static Step decodeStep(byte[] reservation) {
        return Arrays.stream(Step.values())
                .filter(step -> step.code == reservation[3 * Long.BYTES] >> 1)
                .findFirst()
                .orElse(Step.STORE);
    }
}
