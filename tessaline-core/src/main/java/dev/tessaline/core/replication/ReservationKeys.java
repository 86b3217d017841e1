package dev.tessaline.core.replication;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.store.Key;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Recognizes the hidden keys of release 0.6.0, which replicas erase at feature level 5, and names those of its
 * reservations. They are in the hash slot of the key that they protect.
 *
 * <pre>
 * "\0tessaline-reservation" | '{' | tag: 2 bytes | '}' | type: 1 byte | hash of the key: 16 bytes
 * </pre>
 */
public final class ReservationKeys {
    public static final String RESERVED_KEY_MESSAGE =
            "a key of 43 bytes must not start with \\0tessaline-reservation{, which is reserved";

    private static final byte[] PREFIX = "\0tessaline-reservation{".getBytes(StandardCharsets.US_ASCII);
    private static final int KEY_BYTES = PREFIX.length + Character.BYTES + 2 + 2 * Long.BYTES;

    private ReservationKeys() {}

    /** Is initialized at its first use. */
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

    /** Versions with a report history have a reservation of their own. */
    public static Key createReservationKey(Key key, boolean hasReportHistory) {
        HashValue128 hash = Hashing.xxh3_128().hashBytesTo128Bits(key.getBytes());
        return Key.of(ByteBuffer.allocate(KEY_BYTES)
                .put(PREFIX)
                .putChar(SlotTags.TAGS[KeyTokens.getSlot(key.getToken())])
                .put((byte) '}')
                .put((byte) (hasReportHistory ? 1 : 0))
                .putLong(hash.getMostSignificantBits())
                .putLong(hash.getLeastSignificantBits())
                .array());
    }
}
