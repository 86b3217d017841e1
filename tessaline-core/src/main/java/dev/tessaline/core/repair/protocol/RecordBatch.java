package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.replication.PurgeFence;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Records on their way to another replica. Each has the purge horizon that its source had before it read the record.
 *
 * <p>Layout: {@code count:varint (horizonDelta:varlong record)* crc32c:4}, where a delta is the XOR with the previous
 * horizon.
 */
public final class RecordBatch implements Encodable {
    public static final RecordBatch EMPTY = new RecordBatch(List.of(), new long[0]);

    private final List<KeyedValue> records;
    private final long[] sourceHorizons;
    private final long sizeBytes;

    private RecordBatch(List<KeyedValue> records, long[] sourceHorizons) {
        this.records = records;
        this.sourceHorizons = sourceHorizons;
        this.sizeBytes = records.stream().mapToLong(KeyedValue::getSizeBytes).sum();
    }

    public static RecordBatch of(List<KeyedValue> records, IntervalSnapshot<PurgeBounds> boundsBeforeRead) {
        long[] horizons = new long[records.size()];
        Arrays.setAll(
                horizons,
                index -> boundsBeforeRead
                        .get(records.get(index).key().getToken())
                        .horizon());
        return new RecordBatch(records, horizons);
    }

    static RecordBatch decode(WireReader reader) {
        int startOffset = reader.skip(0);
        long[] horizons = new long[reader.readVarInt(reader.getRemainingBytes() / Long.BYTES)];
        List<KeyedValue> records = new ArrayList<>(horizons.length);
        long horizon = 0;
        for (int index = 0; index < horizons.length; index++) {
            horizon ^= reader.readVarLong();
            horizons[index] = horizon;
            records.add(KeyedValue.decode(reader));
        }
        int actualChecksum = computeChecksum(reader.getBuffer(), startOffset, reader.skip(0));
        int expectedChecksum = reader.readInt();
        if (actualChecksum != expectedChecksum) {
            throw new WireFormatException(
                    "record batch has checksum %08x, expected %08x".formatted(actualChecksum, expectedChecksum));
        }
        return new RecordBatch(records, horizons);
    }

    public List<KeyedValue> getRecords() {
        return records;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the records that cannot be older than a tombstone that the owner of {@code fence} has erased. */
    public List<KeyedValue> selectAdmissibleRecords(PurgeFence fence) {
        List<KeyedValue> admissible = new ArrayList<>(records.size());
        for (int index = 0; index < sourceHorizons.length; index++) {
            KeyedValue record = records.get(index);
            long floor = fence.getFloor(record.key().getToken());
            if (sourceHorizons[index] >= floor || record.value().version().timestampMicros() > floor) {
                admissible.add(record);
            }
        }
        return admissible;
    }

    @Override
    public void encode(WireWriter writer) {
        int startOffset = writer.size();
        writer.writeVarInt(records.size());
        long previousHorizon = 0;
        for (int index = 0; index < sourceHorizons.length; index++) {
            writer.writeVarLong(sourceHorizons[index] ^ previousHorizon);
            previousHorizon = sourceHorizons[index];
            records.get(index).encode(writer);
        }
        writer.writeInt(computeChecksum(writer.getBuffer(), startOffset, writer.size()));
    }

    private static int computeChecksum(byte[] buffer, int startOffset, int endOffset) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer, startOffset, endOffset - startOffset);
        return (int) checksum.getValue();
    }
}
