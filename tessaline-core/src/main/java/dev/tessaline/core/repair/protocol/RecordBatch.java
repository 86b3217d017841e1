package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.replication.context.PurgeFence;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Records on their way to another replica. Each has the replicated round that its source had before it read the record.
 *
 * <p>Layout: {@code count:varint (replicatedRoundDelta:varlong record)* crc32c:4}, where a delta is the XOR with the previous
 * replicated round.
 */
public final class RecordBatch implements Encodable {
    public static final RecordBatch EMPTY = new RecordBatch(List.of(), new long[0]);

    /** Stands for the replicated round of a source with {@link PurgeBounds#UNKNOWN}. */
    private static final long UNKNOWN_ROUND = Long.MAX_VALUE;

    private final List<KeyedValue> records;
    private final long[] sourceReplicatedRounds;
    private final long sizeBytes;

    private RecordBatch(List<KeyedValue> records, long[] sourceReplicatedRounds) {
        this.records = records;
        this.sourceReplicatedRounds = sourceReplicatedRounds;
        this.sizeBytes = records.stream().mapToLong(KeyedValue::getSizeBytes).sum();
    }

    public static RecordBatch of(List<KeyedValue> records, IntervalSnapshot<PurgeBounds> boundsBeforeRead) {
        return createBatch(
                records, boundsBeforeRead, bounds -> bounds.isUnknown() ? UNKNOWN_ROUND : bounds.replicatedRound());
    }

    /** Like {@link #of}, but unknown bounds pass no purged round, since another round may have erased {@code tombstones} meanwhile. */
    public static RecordBatch createPurgeBatch(
            List<KeyedValue> tombstones, IntervalSnapshot<PurgeBounds> boundsBeforeRead) {
        return createBatch(tombstones, boundsBeforeRead, PurgeBounds::replicatedRound);
    }

    private static RecordBatch createBatch(
            List<KeyedValue> records, IntervalSnapshot<PurgeBounds> bounds, ToLongFunction<PurgeBounds> roundSelector) {
        long[] replicatedRounds = new long[records.size()];
        Arrays.setAll(
                replicatedRounds,
                index -> roundSelector.applyAsLong(
                        bounds.get(records.get(index).key().getToken())));
        return new RecordBatch(records, replicatedRounds);
    }

    static RecordBatch decode(WireReader reader) {
        int startOffset = reader.skip(0);
        long[] replicatedRounds = new long[reader.readVarInt(reader.getRemainingBytes() / Long.BYTES)];
        List<KeyedValue> records = new ArrayList<>(replicatedRounds.length);
        long replicatedRound = 0;
        for (int index = 0; index < replicatedRounds.length; index++) {
            replicatedRound ^= reader.readVarLong();
            replicatedRounds[index] = replicatedRound;
            records.add(KeyedValue.decode(reader));
        }
        int actualChecksum = computeChecksum(reader.getBuffer(), startOffset, reader.skip(0));
        int expectedChecksum = reader.readInt();
        if (actualChecksum != expectedChecksum) {
            throw new WireFormatException(
                    "record batch has checksum %08x, expected %08x".formatted(actualChecksum, expectedChecksum));
        }
        return new RecordBatch(records, replicatedRounds);
    }

    public List<KeyedValue> getRecords() {
        return records;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns this batch as if its source had taken part in no purge round in {@code ranges}. */
    public RecordBatch withInitialRound(RangeSet ranges) {
        if (ranges.isEmpty()) {
            return this;
        }
        long[] replicatedRounds = new long[records.size()];
        Arrays.setAll(
                replicatedRounds,
                index -> ranges.contains(records.get(index).key().getToken())
                        ? PurgeBounds.INITIAL.replicatedRound()
                        : sourceReplicatedRounds[index]);
        return new RecordBatch(records, replicatedRounds);
    }

    /**
     * Returns a new list of the records that cannot be older than a tombstone that the owner of {@code fence} has
     * erased. A placeholder is as old as its promise.
     */
    public List<KeyedValue> selectAdmissibleRecords(PurgeFence fence) {
        List<KeyedValue> admissible = new ArrayList<>(records.size());
        for (int index = 0; index < sourceReplicatedRounds.length; index++) {
            KeyedValue record = records.get(index);
            if (isAdmissible(index, fence.getPurgedRound(record.key().getToken()))) {
                admissible.add(record);
            }
        }
        return admissible;
    }

    /** Returns whether a purge between the bounds {@code before} and {@code after} may have outdated an admissible record. */
    public boolean isOvertakenByPurge(IntervalSnapshot<PurgeBounds> before, IntervalSnapshot<PurgeBounds> after) {
        return !before.equals(after)
                && IntStream.range(0, records.size()).anyMatch(index -> {
                    long token = records.get(index).key().getToken();
                    long roundBefore = before.get(token).purgedRound();
                    long roundAfter = after.get(token).purgedRound();
                    return sourceReplicatedRounds[index] == UNKNOWN_ROUND
                            ? roundAfter > roundBefore
                            : isAdmissible(index, roundBefore) && !isAdmissible(index, roundAfter);
                });
    }

    @Override
    public void encode(WireWriter writer) {
        int startOffset = writer.size();
        writer.writeVarInt(records.size());
        long previousReplicatedRound = 0;
        for (int index = 0; index < sourceReplicatedRounds.length; index++) {
            writer.writeVarLong(sourceReplicatedRounds[index] ^ previousReplicatedRound);
            previousReplicatedRound = sourceReplicatedRounds[index];
            records.get(index).encode(writer);
        }
        writer.writeInt(computeChecksum(writer.getBuffer(), startOffset, writer.size()));
    }

    private boolean isAdmissible(int index, long purgedRound) {
        VersionedValue value = records.get(index).value();
        Version version = value.isPlaceholder() ? value.extension().promise() : value.version();
        return sourceReplicatedRounds[index] >= purgedRound || version.timestampMicros() > purgedRound;
    }

    private static int computeChecksum(byte[] buffer, int startOffset, int endOffset) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer, startOffset, endOffset - startOffset);
        return (int) checksum.getValue();
    }
}
