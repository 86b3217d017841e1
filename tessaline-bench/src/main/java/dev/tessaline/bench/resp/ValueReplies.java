package dev.tessaline.bench.resp;

import dev.tessaline.bench.load.Request;

/** Reads the reply to a GET or an MGET in place: one bulk string, or an array of one per key. */
final class ValueReplies {
    static final int OTHER_SHAPE = 0;
    static final int INCOMPLETE = -1;

    /** The type byte, eight digits and the line end. */
    private static final int MAX_HEADER_BYTES = 11;

    private static final int INVALID_LENGTH = -2;

    private ValueReplies() {}

    /** Returns the length of the reply at {@code offset}, or OTHER_SHAPE, or INCOMPLETE if it extends beyond {@code limit}. */
    static int measureReply(byte[] bytes, int offset, int limit, int keyCount) {
        int position = offset;
        // Index -1 is the header of the array.
        for (int index = keyCount > 1 ? -1 : 0; index < keyCount; index++) {
            if (position >= limit) {
                return INCOMPLETE;
            }
            if (bytes[position] != (index < 0 ? '*' : '$')) {
                return OTHER_SHAPE;
            }
            int headerEnd = findHeaderEnd(bytes, position, Math.min(limit, position + MAX_HEADER_BYTES));
            if (headerEnd < 0) {
                return limit - position < MAX_HEADER_BYTES ? INCOMPLETE : OTHER_SHAPE;
            }
            int length = parseLength(bytes, position, headerEnd);
            if (index < 0 ? length != keyCount : length == INVALID_LENGTH) {
                return OTHER_SHAPE;
            }
            position = index < 0 || length < 0 ? headerEnd : headerEnd + length + 2;
        }
        return position <= limit ? position - offset : INCOMPLETE;
    }

    /** Completes {@code request} with a reply that {@link #measureReply} has accepted. */
    static void completeRead(byte[] bytes, int offset, Request request) {
        int position = request.getKeyCount() > 1 ? findHeaderEnd(bytes, offset, bytes.length) : offset;
        for (int index = 0; index < request.getKeyCount(); index++) {
            int headerEnd = findHeaderEnd(bytes, position, bytes.length);
            int length = parseLength(bytes, position, headerEnd);
            request.completeKey(index, bytes, headerEnd, length);
            position = length < 0 ? headerEnd : headerEnd + length + 2;
        }
    }

    /** Returns the index after the line feed, or -1. */
    private static int findHeaderEnd(byte[] bytes, int offset, int limit) {
        for (int index = offset + 1; index < limit; index++) {
            if (bytes[index] == '\n') {
                return index + 1;
            }
        }
        return -1;
    }

    private static int parseLength(byte[] bytes, int offset, int headerEnd) {
        int digitsEnd = headerEnd - 2;
        if (digitsEnd == offset + 3 && bytes[offset + 1] == '-' && bytes[offset + 2] == '1') {
            return -1;
        }
        int length = digitsEnd > offset + 1 ? 0 : INVALID_LENGTH;
        for (int index = offset + 1; index < digitsEnd; index++) {
            if (bytes[index] < '0' || bytes[index] > '9') {
                return INVALID_LENGTH;
            }
            length = 10 * length + bytes[index] - '0';
        }
        return length;
    }
}
