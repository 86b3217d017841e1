package dev.tessaline.core.ring;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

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
    private static final VarHandle BIG_ENDIAN_INTS =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final int BYTE_VALUE_COUNT = 256;
    private static final int LOW_BITS = 0x01010101;
    private static final int HIGH_BITS = 0x80808080;
    /** Element {@code 256 * zeroCount + value} is the CRC of the byte {@code value} followed by {@code zeroCount} zero bytes. */
    private static final char[] CRC16_TABLE = createCrcTable();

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
        return computeCrc(key, start, end) & (SLOT_COUNT - 1);
    }

    /** Takes four bytes per step, whose table lookups do not depend on each other. */
    private static int computeCrc(byte[] key, int start, int end) {
        int crc = 0;
        int index = start;
        for (; index <= end - Integer.BYTES; index += Integer.BYTES) {
            int word = (int) BIG_ENDIAN_INTS.get(key, index) ^ (crc << 16);
            crc = CRC16_TABLE[3 * BYTE_VALUE_COUNT + (word >>> 24)]
                    ^ CRC16_TABLE[2 * BYTE_VALUE_COUNT + ((word >>> 16) & 0xFF)]
                    ^ CRC16_TABLE[BYTE_VALUE_COUNT + ((word >>> 8) & 0xFF)]
                    ^ CRC16_TABLE[word & 0xFF];
        }
        for (; index < end; index++) {
            crc = (crc << 8) ^ CRC16_TABLE[((crc >>> 8) ^ key[index]) & 0xFF];
        }
        return crc;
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
        while (index <= length - Integer.BYTES
                && !hasZeroByte((int) BIG_ENDIAN_INTS.get(key, index) ^ (value * LOW_BITS))) {
            index += Integer.BYTES;
        }
        while (index < length && key[index] != value) {
            index++;
        }
        return index;
    }

    private static boolean hasZeroByte(int word) {
        return ((word - LOW_BITS) & ~word & HIGH_BITS) != 0;
    }

    private static char[] createCrcTable() {
        char[] table = new char[Integer.BYTES * BYTE_VALUE_COUNT];
        for (int index = 0; index < table.length; index++) {
            table[index] = (char) computeByteCrc(index % BYTE_VALUE_COUNT, index / BYTE_VALUE_COUNT);
        }
        return table;
    }

    private static int computeByteCrc(int value, int zeroCount) {
        int crc = value << 8;
        for (int bit = 0; bit < Byte.SIZE * (zeroCount + 1); bit++) {
            crc = (crc & 0x8000) == 0 ? crc << 1 : (crc << 1) ^ CRC16_POLYNOMIAL;
        }
        return crc & 0xFFFF;
    }
}
