package dev.tessaline.core.replication;

import dev.tessaline.core.replication.round.RoundTable;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.core.wire.Empty;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps when a job wrote a key, if the version of that write has another time: an event time, a {@code --changed-before}, or a future
 * timestamp. Only the times of {@code restore --match} read it. Confined to one data loop.
 *
 * <p>A job stores its entry before the key, in a permanent value under a {@linkplain ReservationKeys#createJobTimeKey hidden key}. An
 * entry describes one version, so it has no effect if its store never happens, or once the key is written again. The value keeps the
 * entries of the key's record and of unfinished writes, so an interrupted job hides no time from its repetition.
 *
 * <pre>
 * per entry: timestamp: 8 | write id: 8 | job time: 8 | replaced time: 8
 * </pre>
 */
final class JobTimes {
    private static final int ENTRY_BYTES = 4 * Long.BYTES;
    private static final int MAX_ENTRY_COUNT = 8;

    static final int MAX_VALUE_BYTES = MAX_ENTRY_COUNT * ENTRY_BYTES;

    private final Coordinator coordinator;
    private final RoundTable rounds;

    /**
     * The times of one write.
     *
     * @param replacedMicros the time by which a restore selected the key, so that the same times select it again
     */
    record Entry(Version version, long jobMicros, long replacedMicros) {
        boolean describes(Version found) {
            return version.equals(found.withoutPendingErasure().withoutInheritedHistory());
        }

        WriteTimes toWriteTimes() {
            long versionMicros = Versions.getEventTimeMillis(version).isPresent()
                    ? Versions.getOrderTimeMillis(version) * 1000
                    : Math.min(version.timestampMicros(), jobMicros);
            return new WriteTimes(List.of(replacedMicros, versionMicros, jobMicros), true);
        }
    }

    JobTimes(Coordinator coordinator, RoundTable rounds) {
        this.coordinator = coordinator;
        this.rounds = rounds;
    }

    /** Reads the entry of the key's record, whose version was seen to be {@code found}. */
    void readEntry(Key key, Version found, long deadlineNanos, Callback<Optional<Entry>> callback) {
        readRecord(
                key,
                deadlineNanos,
                Callback.of(
                        stored -> callback.onSuccess(findEntry(decodeEntries(stored), found)), callback::onFailure));
    }

    /**
     * Prepares a write of {@code version} over the record that {@code read} has found.
     *
     * @param keepsTimes whether the write takes the entry of that record, if it has one
     * @param entry the entry of the write otherwise, or null if it needs none
     */
    void storeEntry(
            Key key,
            JobRead read,
            Version version,
            boolean keepsTimes,
            @Nullable Entry entry,
            long deadlineNanos,
            Completion outcome) {
        VersionedValue current = read.getStoredRecord().value();
        Consumer<StoredRecord> onRead = stored -> {
            List<Entry> entries = decodeEntries(stored);
            Optional<Entry> currentEntry = current == null ? Optional.empty() : findEntry(entries, current.version());
            Entry newEntry = keepsTimes && currentEntry.isPresent()
                    ? new Entry(version, currentEntry.get().jobMicros, currentEntry.get().replacedMicros)
                    : entry;
            if (newEntry == null || entries.contains(newEntry)) {
                outcome.onComplete(null);
                return;
            }
            Stream<Entry> unfinishedEntries = entries.stream()
                    .filter(other -> current == null
                            || other.version.compareTo(current.version().withoutPendingErasure()) > 0)
                    .sorted(Comparator.comparing(Entry::version).reversed());
            Stream<Entry> keptEntries = Stream.concat(currentEntry.stream(), unfinishedEntries)
                    .filter(other -> !other.version.equals(version));
            storeRecord(
                    key,
                    Stream.concat(Stream.of(newEntry), keptEntries)
                            .limit(MAX_ENTRY_COUNT)
                            .toList(),
                    // By the time, the delayed store of an ended job loses to that of a later job.
                    Math.max(
                            stored.value() == null ? 0 : stored.getTimestampMicros() + 1,
                            read.getStoredRecord().time().earliestMicros()),
                    deadlineNanos,
                    outcome);
        };
        readRecord(key, deadlineNanos, Callback.of(onRead, outcome::onComplete));
    }

    private static Optional<Entry> findEntry(List<Entry> entries, Version found) {
        return entries.stream().filter(entry -> entry.describes(found)).findFirst();
    }

    private void readRecord(Key key, long deadlineNanos, Callback<StoredRecord> callback) {
        coordinator.readRecord(
                ReservationKeys.createJobTimeKey(key), new JobCall<>(rounds, deadlineNanos, null, callback));
    }

    /** The record is never deleted, so no purge outdates its store. */
    private void storeRecord(
            Key key, List<Entry> entries, long timestampMicros, long deadlineNanos, Completion outcome) {
        ByteBuffer buffer = ByteBuffer.allocate(entries.size() * ENTRY_BYTES);
        entries.forEach(entry -> buffer.putLong(entry.version.timestampMicros())
                .putLong(entry.version.writeId())
                .putLong(entry.jobMicros)
                .putLong(entry.replacedMicros));
        long writeId =
                WriteKind.AFTER_REPORT.createWriteId(Versions.hashContents(buffer.array(), VersionedValue.NO_EXPIRY));
        Callback<Empty> onStored = Callback.of(_ -> outcome.onComplete(null), outcome::onComplete);
        coordinator.storeRecord(
                ReservationKeys.createJobTimeKey(key),
                new VersionedValue(new Version(timestampMicros, writeId), buffer.array(), VersionedValue.NO_EXPIRY),
                Long.MAX_VALUE,
                new JobCall<>(rounds, deadlineNanos, null, onStored));
    }

    private static List<Entry> decodeEntries(StoredRecord stored) {
        byte[] bytes = stored.value() == null ? null : stored.value().value();
        List<Entry> entries = new ArrayList<>();
        ByteBuffer buffer = ByteBuffer.wrap(bytes == null ? new byte[0] : bytes);
        while (buffer.remaining() >= ENTRY_BYTES) {
            entries.add(new Entry(new Version(buffer.getLong(), buffer.getLong()), buffer.getLong(), buffer.getLong()));
        }
        return entries;
    }
}
