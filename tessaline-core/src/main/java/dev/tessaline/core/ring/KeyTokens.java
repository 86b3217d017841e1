package dev.tessaline.core.ring;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.stream.IntStream;

/**
 * Maps keys to tokens. Measured from the start of the ring, a token has the key's Redis hash slot in its top 14 bits
 * and XXH3 of the key in the rest, so each slot is one contiguous range.
 */
public final class KeyTokens {
    public static final int SLOT_COUNT = 1 << 14;
    private static final int HASH_BITS = 50;
    private static final long HASH_MASK = (1L << HASH_BITS) - 1;
    private static final int CRC16_POLYNOMIAL = 0x1021;
    private static final Hasher64 HASHER = Hashing.xxh3_64();
    private static final int[] CRC16_TABLE =
            IntStream.range(0, 256).map(KeyTokens::computeByteCrc).toArray();

    private KeyTokens() {}

    public static long computeToken(byte[] key) {
        return computeToken(key, key.length);
    }

    /** Returns the token of the key in the first {@code length} bytes of {@code key}. */
    public static long computeToken(byte[] key, int length) {
        return getFirstToken(computeSlot(key, length)) | (HASHER.hashBytesToLong(key, 0, length) & HASH_MASK);
    }

    /** Returns CRC16 of the key, or of its first non-empty {@code {tag}}, modulo the slot count. */
    public static int computeSlot(byte[] key) {
        return computeSlot(key, key.length);
    }

    private static int computeSlot(byte[] key, int length) {
        int start = findByte(key, '{', 0, length) + 1;
        int end = findByte(key, '}', start, length);
        if (!isHashTag(length, start, end)) {
            start = 0;
            end = length;
        }
        int crc = 0;
        for (int index = start; index < end; index++) {
            crc = (crc << 8) ^ CRC16_TABLE[((crc >>> 8) ^ key[index]) & 0xFF];
        }
        return crc & (SLOT_COUNT - 1);
    }

    /** Returns whether {@code key} has a hash tag. Every key that starts with it is then in the same slot. */
    public static boolean hasHashTag(byte[] key) {
        int start = findByte(key, '{', 0, key.length) + 1;
        return isHashTag(key.length, start, findByte(key, '}', start, key.length));
    }

    private static boolean isHashTag(int keyLength, int start, int end) {
        return end < keyLength && end > start;
    }

    public static int getSlot(long token) {
        return (int) ((token ^ Long.MIN_VALUE) >>> HASH_BITS);
    }

    public static TokenRange getSlotRange(int slot) {
        return new TokenRange(getFirstToken(slot), getFirstToken(slot) | HASH_MASK);
    }

    private static long getFirstToken(int slot) {
        return ((long) slot << HASH_BITS) ^ Long.MIN_VALUE;
    }

    private static int findByte(byte[] key, char value, int fromIndex, int length) {
        int index = fromIndex;
        while (index < length && key[index] != value) {
            index++;
        }
        return index;
    }

    private static int computeByteCrc(int value) {
        int crc = value << 8;
        for (int bit = 0; bit < Byte.SIZE; bit++) {
            crc = (crc & 0x8000) == 0 ? crc << 1 : (crc << 1) ^ CRC16_POLYNOMIAL;
        }
        return crc & 0xFFFF;
    }
}
