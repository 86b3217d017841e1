package dev.tessaline.core.backup;

import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.Coordinator;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.Versions;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.ClusterClock;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives keys of a live cluster the state that a backup holds. It acts as a client of one data loop's coordinator, so every
 * promise about a client's write holds for a replacement. A key that has that state already is only read.
 */
public final class KeyReplacer {
    private static final int MAX_RUNNING_KEY_COUNT = 64;

    /** A report with this expiry leaves only a permanent tombstone. */
    private static final Expiry LONG_EXPIRED = Expiry.ofUnixTime(1);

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

    public KeyReplacer(Environment environment, ClusterClock clock, Coordinator coordinator, Duration requestTimeout) {
        this.loop = environment.loop();
        this.calls = new ReplacerCalls(environment, requestTimeout);
        this.clock = clock;
        this.coordinator = coordinator;
    }

    /** Any thread may call this method, and {@code callback} runs on the data loop. A failure may have replaced some keys. */
    void replaceKeys(List<KeyedValue> records, Callback<Result> callback) {
        loop.execute(new Batch(records, callback)::start);
    }

    private static boolean hasSameState(@Nullable VersionedValue current, VersionedValue expected) {
        return current != null
                && Arrays.equals(current.value(), expected.value())
                && current.expiresAtMillis() == expected.expiresAtMillis()
                && Versions.getEventTimeMillis(current.version())
                        .equals(Versions.getEventTimeMillis(expected.version()));
    }

    private void replaceKey(Key key, VersionedValue expected, Callback<Result> callback) {
        Consumer<@Nullable VersionedValue> onRead = current -> {
            boolean bothAbsent = current == null
                    && (expected.isTombstone() || Expiry.isExpired(expected.expiresAtMillis(), clock.getTime()));
            // A read cannot tell whether an absent key has the tombstone that rejects late reports.
            if (bothAbsent ? !expected.version().hasReportHistory() : hasSameState(current, expected)) {
                callback.onSuccess(Result.UNCHANGED_KEY);
            } else {
                long replacedMicros = current == null ? 0 : current.version().timestampMicros();
                writeRecord(
                        key, expected, bothAbsent ? Result.UNCHANGED_KEY : new Result(1, 1, replacedMicros), callback);
            }
        };
        coordinator.get(key, calls.<@Nullable VersionedValue>createCall(onRead, callback::onFailure));
    }

    private void writeRecord(Key key, VersionedValue record, Result result, Callback<Result> callback) {
        byte[] value = record.value();
        Expiry expiry = Expiry.ofUnixTime(record.expiresAtMillis());
        OptionalLong eventTimeMillis = Versions.getEventTimeMillis(record.version());
        if (value == null) {
            var retirement =
                    new EventTimeWrite(record.version().timestampMicros() / 1000 + 1, new byte[0], LONG_EXPIRED);
            coordinator.replaceWithReport(key, retirement, completeWith(result, callback));
        } else if (eventTimeMillis.isPresent()) {
            coordinator.replaceWithReport(
                    key,
                    new EventTimeWrite(eventTimeMillis.getAsLong(), value, expiry),
                    completeWith(result, callback));
        } else {
            coordinator.set(key, value, expiry, completeWith(result, callback));
        }
    }

    private <T> ClientCall<T> completeWith(Result result, Callback<Result> callback) {
        return calls.createCall(_ -> callback.onSuccess(result), callback::onFailure);
    }

    /** Runs several sequences of keys, each of which takes the next key when its previous one is done. */
    private final class Batch {
        private final Iterator<KeyedValue> records;
        private final Completion onSequenceEnded;
        private Result total = Result.EMPTY;
        private boolean failed;

        Batch(List<KeyedValue> records, Callback<Result> callback) {
            this.records = records.iterator();
            this.onSequenceEnded = Completions.joinAll(MAX_RUNNING_KEY_COUNT, failure -> {
                if (failure == null) {
                    callback.onSuccess(total);
                } else {
                    callback.onFailure(failure);
                }
            });
        }

        void start() {
            IntStream.range(0, MAX_RUNNING_KEY_COUNT).forEach(_ -> replaceNextKey());
        }

        private void replaceNextKey() {
            if (records.hasNext() && !failed) {
                runAttempt(records.next(), 1);
            } else {
                onSequenceEnded.onComplete(null);
            }
        }

        private void runAttempt(KeyedValue record, int attemptNumber) {
            Consumer<Result> onReplaced = result -> {
                total = total.add(result);
                loop.execute(this::replaceNextKey);
            };
            replaceKey(record.key(), record.value(), Callback.of(onReplaced, failure -> {
                if (attemptNumber < MAX_ATTEMPT_COUNT) {
                    loop.schedule(
                            RETRY_DELAY,
                            () -> runAttempt(record, attemptNumber + (ReplacerCalls.isOverloaded(failure) ? 0 : 1)));
                } else {
                    failed = true;
                    onSequenceEnded.onComplete(failure);
                }
            }));
        }
    }
}
