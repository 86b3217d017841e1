package dev.tessaline.server.resp;

/**
 * The two forms of the cursor of SCAN. Both name the next token, so any node can continue a scan.
 *
 * <p>Libraries read a cursor as a signed integer or a double, so it must have at most 53 bits. A short cursor is the index of a
 * block of tokens. A long cursor, the only form below feature level 6, is the unsigned distance of the token from the start of
 * the ring. A scan keeps its form, and few long cursors are small enough to pass for a short one after the level has risen.
 */
enum ScanCursor {
    LONG(0),
    SHORT(20);

    private final int blockBits;

    ScanCursor(int blockBits) {
        this.blockBits = blockBits;
    }

    static ScanCursor selectForm(long cursor, boolean allowsShortForm) {
        return allowsShortForm && cursor >>> (Long.SIZE - SHORT.blockBits) == 0 ? SHORT : LONG;
    }

    long toToken(long cursor) {
        return (cursor << blockBits) ^ Long.MIN_VALUE;
    }

    /** {@code token} must be the first of its block. */
    long toCursor(long token) {
        return (token ^ Long.MIN_VALUE) >>> blockBits;
    }

    long getFirstTokenOfBlock(long token) {
        return token & (-1L << blockBits);
    }

    long getLastTokenOfBlock(long token) {
        return token | ~(-1L << blockBits);
    }
}
