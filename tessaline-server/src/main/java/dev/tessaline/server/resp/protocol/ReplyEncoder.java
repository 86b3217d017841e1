package dev.tessaline.server.resp.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/** Serializes replies as RESP2 or RESP3 into a reusable array. Not thread-safe. */
public final class ReplyEncoder {
    /** A type byte, a signed 64-bit decimal, a verbatim format and two line terminators. */
    private static final int MAX_FRAMING_BYTES = 32;

    private static final int MAX_RETAINED_BYTES = 256 << 10;
    private static final byte[] VERBATIM_FORMAT = "txt:".getBytes(US_ASCII);

    private byte[] output = new byte[MAX_FRAMING_BYTES];
    private int length;

    /** Returns an equivalent reply that is cheap to send many times. */
    public static Reply encodeInAdvance(Reply reply) {
        return new Reply.Encoded(encodeReply(reply, false), encodeReply(reply, true));
    }

    public static byte[] encodeReply(Reply reply, boolean resp3) {
        ReplyEncoder encoder = new ReplyEncoder();
        encoder.writeReply(reply, resp3);
        return encoder.copyOutput();
    }

    /** Returns an upper bound of the serialized size of {@code reply} in either protocol version. */
    public static long getMaxSizeBytes(Reply reply) {
        return switch (reply) {
            case Reply.Bulk(byte[] bytes) -> (long) bytes.length + MAX_FRAMING_BYTES;
            case Reply.Encoded(byte[] resp2Bytes, byte[] resp3Bytes) -> Math.max(resp2Bytes.length, resp3Bytes.length);
            case Reply.Failure failure -> failure.line().length;
            case Reply.Int _ -> MAX_FRAMING_BYTES;
            case Reply.Verbatim(byte[] bytes) -> (long) bytes.length + MAX_FRAMING_BYTES;
            case Reply.Aggregate aggregate ->
                MAX_FRAMING_BYTES
                        + aggregate.elements().stream()
                                .mapToLong(ReplyEncoder::getMaxSizeBytes)
                                .sum();
        };
    }

    /** Returns an array that starts with the {@link #getLength} bytes of output. */
    byte[] getOutput() {
        return output;
    }

    int getLength() {
        return length;
    }

    byte[] copyOutput() {
        return Arrays.copyOf(output, length);
    }

    void clear() {
        length = 0;
        if (output.length > MAX_RETAINED_BYTES) {
            output = new byte[MAX_RETAINED_BYTES];
        }
    }

    void writeReply(Reply reply, boolean resp3) {
        switch (reply) {
            case Reply.Int(long value) -> writeHeader(':', value);
            case Reply.Bulk(byte[] bytes) -> writeBulk(bytes, bytes.length);
            case Reply.Encoded(byte[] resp2Bytes, byte[] resp3Bytes) -> writeBytes(resp3 ? resp3Bytes : resp2Bytes);
            case Reply.Failure failure -> writeBytes(failure.line());
            case Reply.Verbatim(byte[] bytes) -> {
                writeVerbatimHeader(bytes.length, resp3);
                writeBytes(bytes);
                writeTerminator();
            }
            case Reply.Aggregate aggregate -> {
                writeAggregateHeader(aggregate, resp3);
                aggregate.elements().forEach(element -> writeReply(element, resp3));
            }
        }
    }

    /** Writes the first {@code byteCount} of {@code bytes} as a bulk string. */
    void writeBulk(byte[] bytes, int byteCount) {
        writeHeader('$', byteCount);
        writeBytes(bytes, byteCount);
        writeTerminator();
    }

    void writeVerbatimHeader(int textBytes, boolean resp3) {
        if (resp3) {
            writeHeader('=', (long) VERBATIM_FORMAT.length + textBytes);
            writeBytes(VERBATIM_FORMAT);
        } else {
            writeHeader('$', textBytes);
        }
    }

    void writeAggregateHeader(Reply.Aggregate aggregate, boolean resp3) {
        int elementCount = aggregate.elements().size();
        switch (resp3 ? aggregate.type() : Reply.AggregateType.ARRAY) {
            case ARRAY -> writeHeader('*', elementCount);
            case SET -> writeHeader('~', elementCount);
            case PUSH -> writeHeader('>', elementCount);
            case MAP -> writeHeader('%', elementCount / 2);
        }
    }

    void writeHeader(char type, long number) {
        ensureRoom(MAX_FRAMING_BYTES);
        output[length++] = (byte) type;
        if (number < 0) {
            output[length++] = '-';
        }
        int start = length++;
        for (long rest = number / 10; rest != 0; rest /= 10) {
            length++;
        }
        long rest = number;
        for (int index = length - 1; index >= start; index--) {
            output[index] = (byte) ('0' + Math.abs(rest % 10));
            rest /= 10;
        }
        writeTerminator();
    }

    void writeTerminator() {
        ensureRoom(2);
        output[length] = '\r';
        output[length + 1] = '\n';
        length += 2;
    }

    void writeBytes(byte[] bytes) {
        writeBytes(bytes, bytes.length);
    }

    private void writeBytes(byte[] bytes, int byteCount) {
        ensureRoom(byteCount);
        System.arraycopy(bytes, 0, output, length, byteCount);
        length += byteCount;
    }

    private void ensureRoom(int byteCount) {
        if (byteCount > output.length - length) {
            output = Arrays.copyOf(output, Math.max(length + byteCount, 2 * output.length));
        }
    }
}
