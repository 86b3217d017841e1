package dev.tessaline.server.storage.memory;

/** Independent hashes from the low 50 bits of a token, which are uniform however small the node's share of the ring. */
public final class TokenHash {
    public static final int SHARD_COUNT = 16;
    public static final int TAG_BIT_COUNT = 14;
    public static final int TAG_MASK = (1 << TAG_BIT_COUNT) - 1;

    private TokenHash() {}

    /** Returns an index below {@code count}, which is at most 2^31. */
    public static long chooseIndex(long token, long count) {
        return (Integer.toUnsignedLong((int) token) * count) >>> Integer.SIZE;
    }

    public static short getTag(long token) {
        return (short) ((token >>> Integer.SIZE) & TAG_MASK);
    }

    public static int getShardIndex(long token) {
        return (int) (token >>> (Integer.SIZE + TAG_BIT_COUNT)) & (SHARD_COUNT - 1);
    }
}
