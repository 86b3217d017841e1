package dev.tessaline.server.storage;

import dev.tessaline.core.store.PackedRecords;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** The keys of {@link StorageBenchmark}, and their values: slices of JSON-like text that the token and the timestamp select. */
final class BenchmarkRecords {
    static final int VALUE_BYTES = Integer.getInteger("valueBytes", 560);

    private static final int SLICE_COUNT = 1 << 24;
    private static final int DIGIT_COUNT = 10;

    private final byte[] key =
            (System.getProperty("keyPrefix", "vehicle:") + "0".repeat(DIGIT_COUNT)).getBytes(StandardCharsets.UTF_8);
    private final byte[] text;

    BenchmarkRecords() {
        var random = new SplittableRandom(1);
        var fields = new StringBuilder();
        while (fields.length() < SLICE_COUNT + VALUE_BYTES) {
            for (String name :
                    List.of("lat", "lon", "speed", "heading", "odometer", "battery", "rpm", "coolant", "tire")) {
                fields.append('"').append(name).append("\":").append(random.nextInt(1000));
                fields.append('.').append(random.nextInt(1_000_000)).append(',');
            }
        }
        text = fields.toString().getBytes(StandardCharsets.US_ASCII);
        if (Boolean.getBoolean("randomValues")) {
            random.nextBytes(text);
        }
    }

    void setVehicleKey(RecordBuffer record, long number) {
        setKeyBytes(record, 0, number);
        record.computeToken();
    }

    /** Sets one of {@code count} keys whose tokens rise with {@code index}. */
    void setSortedKey(RecordBuffer record, long index, long count) {
        setKeyBytes(record, Long.MIN_VALUE + index * (Long.divideUnsigned(-1, count) | 1), index);
    }

    /** Adds the key of {@code record} to {@code batch}, with its value at {@code timestampMicros}. */
    void addRecord(PackedRecords batch, RecordBuffer record, long timestampMicros) {
        record.setHeader(timestampMicros, WriteKind.PLAIN.createWriteId(0), VersionedValue.NO_EXPIRY, VALUE_BYTES);
        batch.add(record, text, getSliceOffset(record));
    }

    /** Returns null if {@code record} is the right result of a read. For any thread. */
    Exception findMismatch(RecordBuffer record, int maxValueBytes) {
        int offset = getSliceOffset(record);
        boolean correct = maxValueBytes == 0
                ? record.hasValue()
                : record.isValueLoaded()
                        && Arrays.equals(
                                record.getValueBytes(), 0, record.getValueLength(), text, offset, offset + VALUE_BYTES);
        return correct
                ? null
                : new IllegalStateException(
                        "key %s has the wrong record %s".formatted(record.toKey(), record.toRecord()));
    }

    private static int getSliceOffset(RecordBuffer record) {
        return Math.floorMod(record.getToken() + record.getTimestampMicros(), SLICE_COUNT);
    }

    private void setKeyBytes(RecordBuffer record, long token, long number) {
        long rest = number;
        for (int index = 1; index <= DIGIT_COUNT; index++, rest /= 10) {
            key[key.length - index] = (byte) ('0' + rest % 10);
        }
        record.setKey(token, key, 0, key.length);
    }
}
