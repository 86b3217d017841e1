package dev.tessaline.bench.load;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.checker.HistoryChecker;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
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

    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private final int runId;
    private final int firstKeyNumber;
    private final int firstColdKey;
    private final int[] sizes;
    private final int[] coldSizes;
    private final byte[] telemetry;

    ValueCodec(Workload workload, int runId) {
        this.runId = runId;
        this.firstKeyNumber = workload.firstKeyNumber();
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
        return encodeKey(firstKeyNumber + keyIndex);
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

    byte[] encodeValue(int key, int valueId) {
        long hash = HASHER.hashIntIntIntToLong(runId, key, valueId);
        byte[] value = Arrays.copyOf(
                HEADER_TEMPLATE, (key < firstColdKey ? sizes : coldSizes)[Math.floorMod(hash, SIZE_TABLE_LENGTH)]);
        writeHex(value, RUN_OFFSET, runId);
        writeHex(value, KEY_OFFSET, key);
        writeHex(value, VALUE_ID_OFFSET, valueId);
        int sliceOffset = Math.floorMod(hash >>> Integer.SIZE, SLICE_OFFSET_COUNT);
        System.arraycopy(telemetry, sliceOffset, value, BODY_OFFSET, value.length - BODY_OFFSET);
        value[value.length - 1] = '}';
        return value;
    }

    /** Returns the id of a value that was read from {@code key}, or ABSENT, PREEXISTING (another run) or CORRUPT. */
    int decodeValueId(int key, byte @Nullable [] value) {
        if (value == null) {
            return HistoryChecker.ABSENT;
        }
        if (value.length < MIN_SIZE_BYTES || readHex(value, KEY_OFFSET) != key) {
            return HistoryChecker.CORRUPT;
        }
        if (readHex(value, RUN_OFFSET) != runId) {
            return HistoryChecker.PREEXISTING;
        }
        int valueId = readHex(value, VALUE_ID_OFFSET);
        return valueId > 0 && Arrays.equals(value, encodeValue(key, valueId)) ? valueId : HistoryChecker.CORRUPT;
    }

    private static void writeHex(byte[] bytes, int offset, int number) {
        for (int index = HEX_DIGIT_COUNT - 1, rest = number; index >= 0; index--, rest >>>= 4) {
            bytes[offset + index] = (byte) HexFormat.of().toLowHexDigit(rest);
        }
    }

    private static int readHex(byte[] bytes, int offset) {
        int number = 0;
        for (int index = 0; index < HEX_DIGIT_COUNT; index++) {
            number = (number << 4) | Character.digit(bytes[offset + index], 16);
        }
        return number;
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
