package dev.tessaline.bench.load;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.checker.HistoryChecker;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes every byte of a value a function of (run, key, value id), so that a read is verified without storing what was
 * written. Immutable.
 *
 * <pre>
 * {"id":"RRRRRRRRKKKKKKKKVVVVVVVV",...}     run id, key and value id in hexadecimal,
 *                                           then a slice of random telemetry fields
 * </pre>
 */
public final class ValueCodec {
    static final int MIN_SIZE_BYTES = 40;
    static final int MAX_SIZE_BYTES = 8 << 20;

    private static final byte[] KEY_TEMPLATE = "vehicle:0000000000".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] HEADER_TEMPLATE =
            "{\"id\":\"RRRRRRRRKKKKKKKKVVVVVVVV\",".getBytes(StandardCharsets.US_ASCII);
    private static final int HEX_DIGIT_COUNT = 8;
    private static final int RUN_OFFSET = 7;
    private static final int KEY_OFFSET = RUN_OFFSET + HEX_DIGIT_COUNT;
    private static final int VALUE_ID_OFFSET = KEY_OFFSET + HEX_DIGIT_COUNT;
    private static final int BODY_OFFSET = HEADER_TEMPLATE.length;
    private static final int SIZE_TABLE_LENGTH = 1 << 12;
    /** Far larger than a compression block, so that the values in one block do not overlap. */
    private static final int SLICE_OFFSET_COUNT = 1 << 22;

    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private final int runId;
    private final Workload workload;
    private final int firstColdKey;
    private final int[] sizes;
    private final int[] coldSizes;
    private final byte[] telemetry;

    ValueCodec(Workload workload, int runId) {
        this.runId = runId;
        this.workload = workload;
        this.firstColdKey = workload.keyCount();
        RandomGenerator random = new SplittableRandom(runId);
        this.sizes = sampleSizes(random, workload.valueSizeBytes(), workload.valueSizeSigma());
        this.coldSizes = sampleSizes(random, workload.coldValueSizeBytes(), workload.valueSizeSigma());
        int maxSizeBytes = IntStream.concat(IntStream.of(sizes), IntStream.of(coldSizes))
                .max()
                .orElseThrow();
        this.telemetry = generateTelemetry(random, SLICE_OFFSET_COUNT + maxSizeBytes);
    }

    byte[] encodeKeyAtIndex(int keyIndex) {
        return workload.encodeKey(keyIndex);
    }

    public static byte[] encodeKey(int key) {
        byte[] bytes = KEY_TEMPLATE.clone();
        for (int index = bytes.length - 1, rest = key; rest > 0; index--, rest /= 10) {
            bytes[index] = (byte) ('0' + rest % 10);
        }
        return bytes;
    }

    /** The inverse of {@link #encodeKey}. */
    public static int parseKey(String key) {
        return Integer.parseInt(key.substring(key.indexOf(':') + 1));
    }

    int computeValueSize(int key, int valueId) {
        return getSize(key, HASHER.hashIntIntIntToLong(runId, key, valueId));
    }

    byte[] encodeValue(int key, int valueId) {
        byte[] value = new byte[computeValueSize(key, valueId)];
        writeValue(key, valueId, value, 0);
        return value;
    }

    void writeValue(int key, int valueId, byte[] target, int offset) {
        long hash = HASHER.hashIntIntIntToLong(runId, key, valueId);
        int length = getSize(key, hash);
        System.arraycopy(HEADER_TEMPLATE, 0, target, offset, BODY_OFFSET);
        LONGS.set(target, offset + RUN_OFFSET, formatHex(runId));
        LONGS.set(target, offset + KEY_OFFSET, formatHex(key));
        LONGS.set(target, offset + VALUE_ID_OFFSET, formatHex(valueId));
        System.arraycopy(telemetry, getSliceOffset(hash), target, offset + BODY_OFFSET, length - BODY_OFFSET - 1);
        target[offset + length - 1] = '}';
    }

    /** Returns the id of a value that was read from {@code key}, or ABSENT, PREEXISTING (another run) or CORRUPT. */
    int decodeValueId(int key, byte @Nullable [] value) {
        return value == null ? HistoryChecker.ABSENT : decodeValueId(key, value, 0, value.length);
    }

    int decodeValueId(int key, byte[] bytes, int offset, int length) {
        if (length < MIN_SIZE_BYTES || readLong(bytes, offset + KEY_OFFSET) != formatHex(key)) {
            return HistoryChecker.CORRUPT;
        }
        if (readLong(bytes, offset + RUN_OFFSET) != formatHex(runId)) {
            return HistoryChecker.PREEXISTING;
        }
        long valueIdDigits = readLong(bytes, offset + VALUE_ID_OFFSET);
        int valueId = parseHex(valueIdDigits);
        long hash = HASHER.hashIntIntIntToLong(runId, key, valueId);
        int sliceOffset = getSliceOffset(hash);
        int lastIndex = offset + length - 1;
        boolean intact = valueId > 0
                && valueIdDigits == formatHex(valueId)
                && length == getSize(key, hash)
                && matchesHeader(bytes, offset, 0, RUN_OFFSET)
                && matchesHeader(bytes, offset, VALUE_ID_OFFSET + HEX_DIGIT_COUNT, BODY_OFFSET)
                && Arrays.equals(
                        bytes,
                        offset + BODY_OFFSET,
                        lastIndex,
                        telemetry,
                        sliceOffset,
                        sliceOffset + length - BODY_OFFSET - 1)
                && bytes[lastIndex] == '}';
        return intact ? valueId : HistoryChecker.CORRUPT;
    }

    private int getSize(int key, long hash) {
        return (key < firstColdKey ? sizes : coldSizes)[(int) hash & (SIZE_TABLE_LENGTH - 1)];
    }

    private static int getSliceOffset(long hash) {
        return (int) (hash >>> Integer.SIZE) & (SLICE_OFFSET_COUNT - 1);
    }

    private static boolean matchesHeader(byte[] bytes, int offset, int fromIndex, int toIndex) {
        return Arrays.equals(bytes, offset + fromIndex, offset + toIndex, HEADER_TEMPLATE, fromIndex, toIndex);
    }

    private static long readLong(byte[] bytes, int offset) {
        return (long) LONGS.get(bytes, offset);
    }

    /** Returns the eight lower-case hexadecimal digits of {@code number}, one in each byte. */
    private static long formatHex(int number) {
        long nibbles = Long.expand(Integer.toUnsignedLong(number), 0x0F * EACH_BYTE);
        long letters = ((nibbles + 6 * EACH_BYTE) >>> 4) & EACH_BYTE;
        return nibbles + '0' * EACH_BYTE + letters * ('a' - '0' - 10);
    }

    /** The inverse of {@link #formatHex}; the result for other bytes is unspecified. */
    private static int parseHex(long digits) {
        long letters = (digits >>> 6) & EACH_BYTE;
        return (int) Long.compress(digits + 9 * letters, 0x0F * EACH_BYTE);
    }

    private static int[] sampleSizes(RandomGenerator random, int medianBytes, double sigma) {
        return IntStream.range(0, SIZE_TABLE_LENGTH)
                .map(_ -> Math.clamp(
                        Math.round(medianBytes * Math.exp(sigma * random.nextGaussian())),
                        MIN_SIZE_BYTES,
                        MAX_SIZE_BYTES))
                .toArray();
    }

    private static byte[] generateTelemetry(RandomGenerator random, int sizeBytes) {
        List<String> fields =
                List.of("lat", "lon", "speed", "heading", "odometer", "battery", "rpm", "coolant", "tire");
        StringBuilder text = new StringBuilder(sizeBytes);
        while (text.length() < sizeBytes) {
            for (String field : fields) {
                text.append('"').append(field).append("\":").append(random.nextInt(1000));
                text.append('.').append(random.nextInt(1_000_000)).append(',');
            }
        }
        return text.toString().getBytes(StandardCharsets.US_ASCII);
    }
}
