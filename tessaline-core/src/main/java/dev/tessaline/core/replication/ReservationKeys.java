package dev.tessaline.core.replication;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.store.Key;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Names the keys that hold the reservations of a {@link JobWriter}, {@link WriteDates} and {@link JobTimes}. They are in the hash slot of the key that
 * they protect.
 *
 * <pre>
 * "\0tessaline-reservation" | '{' | tag: 2 bytes | '}' | report history: 0 or 1, 2 for a date, 3 for a write time, 4 for job times, or 5 for a minimum date | hash of the key: 16 bytes
 * </pre>
 */
public final class ReservationKeys {
    public static final String RESERVED_KEY_MESSAGE =
            "a key of 43 bytes must not start with \\0tessaline-reservation{, which is reserved";

    private static final byte[] PREFIX = "\0tessaline-reservation{".getBytes(StandardCharsets.US_ASCII);
    private static final int KEY_BYTES = PREFIX.length + Character.BYTES + 2 + 2 * Long.BYTES;

    private static final int DATE_KEY_TYPE = 2;
    private static final int WRITE_TIME_KEY_TYPE = 3;
    private static final int JOB_TIME_KEY_TYPE = 4;
    private static final int MIN_DATE_KEY_TYPE = 5;

    private ReservationKeys() {}

    /** Is initialized by the first job. */
    private static final class SlotTags {
        static final char[] TAGS = createTags();

        private static char[] createTags() {
            char[] tags = new char[KeyTokens.SLOT_COUNT];
            for (int tag = 0; tag <= Character.MAX_VALUE; tag++) {
                byte[] bytes = {'{', (byte) (tag >> Byte.SIZE), (byte) tag, '}'};
                if (bytes[1] != '}' && bytes[2] != '}') {
                    tags[KeyTokens.computeSlot(bytes)] = (char) tag;
                }
            }
            return tags;
        }
    }

    public static boolean isReservationKey(Key key) {
        return isReservationKey(key.getBytes(), 0, key.getBytes().length);
    }

    public static boolean isReservationKey(byte[] bytes, int offset, int length) {
        return length == KEY_BYTES && Arrays.equals(bytes, offset, offset + PREFIX.length, PREFIX, 0, PREFIX.length);
    }

    /**
     * A key's timestamps start anew if its first report follows a purge, so versions with a report history have their own
     * reservation. Otherwise the tombstone of an earlier reservation could supersede theirs.
     */
    static Key createReservationKey(Key key, boolean hasReportHistory) {
        return createHiddenKey(key, hasReportHistory ? 1 : 0);
    }

    static Key createDateKey(Key key) {
        return createHiddenKey(key, DATE_KEY_TYPE);
    }

    static Key createMinDateKey(Key key) {
        return createHiddenKey(key, MIN_DATE_KEY_TYPE);
    }

    public static Key createWriteTimeKey(Key key) {
        return createHiddenKey(key, WRITE_TIME_KEY_TYPE);
    }

    public static Key createJobTimeKey(Key key) {
        return createHiddenKey(key, JOB_TIME_KEY_TYPE);
    }

    private static Key createHiddenKey(Key key, int type) {
        HashValue128 hash = Hashing.xxh3_128().hashBytesTo128Bits(key.getBytes());
        return Key.of(ByteBuffer.allocate(KEY_BYTES)
                .put(PREFIX)
                .putChar(SlotTags.TAGS[KeyTokens.getSlot(key.getToken())])
                .put((byte) '}')
                .put((byte) type)
                .putLong(hash.getMostSignificantBits())
                .putLong(hash.getLeastSignificantBits())
                .array());
    }
}
