package dev.tessaline.core.update;

import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.Revision;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.replication.command.ChangeExpiry;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * EXEC: applies {@code updates} to one key as a single change. As in Redis, the error of one does not stop the others.
 *
 * @param watchedRevision if the key has another revision, nothing runs
 */
public record Transaction(@Nullable Revision watchedRevision, List<KeyUpdate> updates) implements KeyUpdate, Encodable {
    /** Bounds the results other than the largest. Only the memory for one copy of the value is reserved beyond this. */
    public static final int MAX_FURTHER_RESULT_BYTES = 64 << 10;

    public static final String LARGE_RESULTS_MESSAGE =
            "the results of a block, apart from the largest, must have at most %d bytes; no command of this block was applied"
                    .formatted(MAX_FURTHER_RESULT_BYTES);

    /** Bounds the work, since each update copies the value that it reads or changes. */
    private static final int MAX_COPIED_BYTES = 2 * VersionedValue.MAX_VALUE_BYTES;

    private static final int RECORD_OVERHEAD_BYTES = 64;

    static Transaction decode(WireReader reader) {
        return new Transaction(
                reader.readNullable(Revision::decode), reader.readList(KeyUpdateCodec::readTransactionStep));
    }

    /** Returns the results of the updates, or null if the watched key had changed. */
    public static @Nullable List<UpdateResult> decodeResults(UpdateResult result) {
        byte[] value = result.value();
        return value == null ? null : new WireReader(value).readList(KeyUpdateCodec.INSTANCE::readResult);
    }

    @Override
    public UpdateResult apply(KeyState state, UpdateTime time) {
        if (watchedRevision != null && !state.hasRevision(watchedRevision)) {
            return UpdateResult.ofNoChange(0);
        }
        var results = new WireWriter();
        results.writeVarInt(updates.size());
        KeyState changedState = null;
        long copiedBytes = 0;
        int largestResultBytes = 0;
        long eventTimeMillis = Long.MAX_VALUE;
        for (KeyUpdate update : updates) {
            KeyState present = changedState == null ? state : changedState;
            copiedBytes += Objects.requireNonNullElse(present.getValue(), new byte[0]).length;
            if (copiedBytes > MAX_COPIED_BYTES) {
                return UpdateResult.ofError(
                        ("the commands of a block must read at most %d bytes together, and each reads the whole value;"
                                        + " no command of this block was applied")
                                .formatted(MAX_COPIED_BYTES));
            }
            UpdateResult result = update instanceof ChangeExpiry change
                    ? change.applyAfterReport(present, time, eventTimeMillis)
                    : update.apply(present, time);
            eventTimeMillis = update.getEventTimeMillis().orElse(eventTimeMillis);
            int previousSize = results.size();
            KeyUpdateCodec.INSTANCE.writeResult(results, result);
            largestResultBytes = Math.max(largestResultBytes, results.size() - previousSize);
            if (results.size() - largestResultBytes > MAX_FURTHER_RESULT_BYTES) {
                return UpdateResult.ofError(LARGE_RESULTS_MESSAGE);
            }
            KeyState newState = result.newState();
            changedState = newState == null ? changedState : newState.applyExpiry(time.now());
        }
        return new UpdateResult(changedState, 0, results.toByteArray(), null);
    }

    /** At another node, each {@link ProjectedRead} returns the whole record. */
    @Override
    public boolean canForward(int valueBytes) {
        long readCount =
                updates.stream().filter(ProjectedRead.class::isInstance).count();
        return (readCount - 1) * (valueBytes + RECORD_OVERHEAD_BYTES) <= MAX_FURTHER_RESULT_BYTES / 2;
    }

    /** Any update may depend on the time, so a transaction waits for exact cluster time, as a relative expiry does. */
    @Override
    public Expiry getExpiry() {
        return Expiry.ofTimeToLive(1);
    }

    /** Returns a negative event time if there is one, and otherwise the latest, so that one check covers all. */
    @Override
    public OptionalLong getEventTimeMillis() {
        return updates.stream()
                .flatMapToLong(update -> update.getEventTimeMillis().stream())
                .reduce((first, second) -> Long.compareUnsigned(first, second) > 0 ? first : second);
    }

    @Override
    public int getPaddedValueBytes() {
        return updates.stream().mapToInt(KeyUpdate::getPaddedValueBytes).max().orElse(0);
    }

    @Override
    public boolean isExclusive() {
        return watchedRevision != null;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeNullable(watchedRevision);
        writer.writeVarInt(updates.size());
        updates.forEach(update ->
                KeyUpdateCodec.INSTANCE.write(writer, update instanceof ProjectedRead ? ReadKey.RECORD : update));
    }
}
