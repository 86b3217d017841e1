package dev.tessaline.bench.load;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.runtime.Arguments;
import java.nio.charset.StandardCharsets;

/**
 * The keys, values and request mix of a run. Writes visit the keys in turn, and reads follow a Zipf distribution.
 *
 * @param writeFraction the share of requests that are writes or deletes
 * @param deleteFraction the share of those that are deletes
 * @param valueSizeBytes the median value size
 * @param valueSizeSigma the standard deviation of the logarithm of the value size; 0 for a fixed size
 * @param keysPerRead more than 1 makes each read an MGET
 * @param hotKeyFraction the share of all requests that go to the first {@code hotKeyCount} keys
 * @param coldKeyCount additional keys that only the preload writes and only the read-back reads
 * @param unconfirmedReadFraction the share of reads that go to a key whose write is pending or uncertain
 * @param firstKeyNumber the number in the name of the first key
 * @param mgetFraction the share of read keys that are read by MGETs of 20 to 100 keys
 * @param coldSlotCount the number of hash tags that the cold keys have, or 0 for none
 */
public record Workload(
        int keyCount,
        double writeFraction,
        double deleteFraction,
        double zipfExponent,
        int valueSizeBytes,
        double valueSizeSigma,
        int keysPerRead,
        double hotKeyFraction,
        int hotKeyCount,
        int coldKeyCount,
        int coldValueSizeBytes,
        double unconfirmedReadFraction,
        int firstKeyNumber,
        double mgetFraction,
        int coldSlotCount) {
    static final int MIN_MGET_KEY_COUNT = 20;
    static final int MAX_MGET_KEY_COUNT = 100;

    private static final int MAX_KEY_COUNT = 1_000_000_000;

    public Workload {
        Arguments.checkRange("keyCount", keyCount, 1, MAX_KEY_COUNT);
        Arguments.checkRange("writeFraction", writeFraction, 0.0, 1.0);
        Arguments.checkRange("deleteFraction", deleteFraction, 0.0, 1.0);
        Arguments.checkRange("zipfExponent", zipfExponent, 0.0, 10.0);
        Arguments.checkRange("valueSizeBytes", valueSizeBytes, ValueCodec.MIN_SIZE_BYTES, ValueCodec.MAX_SIZE_BYTES);
        Arguments.checkRange("valueSizeSigma", valueSizeSigma, 0.0, 3.0);
        Arguments.checkRange("keysPerRead", keysPerRead, 1, 10_000);
        Arguments.checkRange("mgetFraction", mgetFraction, 0.0, 1.0);
        Arguments.checkRange("hotKeyFraction", hotKeyFraction, 0.0, 1.0);
        Arguments.checkRange("unconfirmedReadFraction", unconfirmedReadFraction, 0.0, 1.0);
        Arguments.checkRange("hotKeyCount", hotKeyCount, 1, keyCount);
        Arguments.checkRange(
                "firstKeyNumber", (long) firstKeyNumber, 0L, (long) Integer.MAX_VALUE - keyCount - coldKeyCount);
        Arguments.checkRange("coldSlotCount", coldSlotCount, 0, KeyTokens.SLOT_COUNT);
        Arguments.checkRange("coldKeyCount", coldKeyCount, 0, MAX_KEY_COUNT);
        Arguments.checkRange(
                "coldValueSizeBytes", coldValueSizeBytes, ValueCodec.MIN_SIZE_BYTES, ValueCodec.MAX_SIZE_BYTES);
    }

    /** Creates a workload whose keys have no hash tag. */
    public Workload(
            int keyCount,
            double writeFraction,
            double deleteFraction,
            double zipfExponent,
            int valueSizeBytes,
            double valueSizeSigma,
            int keysPerRead,
            double hotKeyFraction,
            int hotKeyCount,
            int coldKeyCount,
            int coldValueSizeBytes,
            double unconfirmedReadFraction,
            int firstKeyNumber,
            double mgetFraction) {
        this(
                keyCount,
                writeFraction,
                deleteFraction,
                zipfExponent,
                valueSizeBytes,
                valueSizeSigma,
                keysPerRead,
                hotKeyFraction,
                hotKeyCount,
                coldKeyCount,
                coldValueSizeBytes,
                unconfirmedReadFraction,
                firstKeyNumber,
                mgetFraction,
                0);
    }

    /** Returns a workload of single keys that are equally likely, with values of one size. */
    public static Workload createUniform(int keyCount, double writeFraction, int valueSizeBytes, int firstKeyNumber) {
        return new Workload(
                keyCount, writeFraction, 0, 0, valueSizeBytes, 0, 1, 0, 1, 0, valueSizeBytes, 0, firstKeyNumber, 0);
    }

    /** Returns the {@code fleet} workload: 1 write to 2 reads, Zipf 0.99, values of about 512 bytes. */
    public static Workload createFleet(int keyCount) {
        return new Workload(keyCount, 1.0 / 3, 0, 0.99, 512, 0.3, 1, 0, 1, 0, 16_384, 0, 0, 0);
    }

    public Workload withMgetFraction(double newMgetFraction) {
        return new Workload(
                keyCount,
                writeFraction,
                deleteFraction,
                zipfExponent,
                valueSizeBytes,
                valueSizeSigma,
                keysPerRead,
                hotKeyFraction,
                hotKeyCount,
                coldKeyCount,
                coldValueSizeBytes,
                unconfirmedReadFraction,
                firstKeyNumber,
                newMgetFraction,
                coldSlotCount);
    }

    /** Returns the name of a hot key, or from {@code keyCount} on that of a cold key. */
    public byte[] encodeKey(int keyIndex) {
        byte[] key = ValueCodec.encodeKey(firstKeyNumber + keyIndex);
        return keyIndex < keyCount || coldSlotCount == 0
                ? key
                : ("{" + keyIndex % coldSlotCount + "}" + new String(key, StandardCharsets.US_ASCII))
                        .getBytes(StandardCharsets.US_ASCII);
    }

    public int getTotalKeyCount() {
        return keyCount + coldKeyCount;
    }
}
