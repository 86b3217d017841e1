package dev.tessaline.server.resp.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/** Serializes replies as RESP2 or RESP3. */
public final class ReplyEncoder {
    private static final int CRLF = '\r' << 8 | '\n';
    private static final byte[] VERBATIM_FORMAT = "txt:".getBytes(US_ASCII);
    /** A type byte, a signed 64-bit decimal, a verbatim format and two line terminators. */
    static final int MAX_FRAMING_BYTES = 32;

    private ReplyEncoder() {}

    static void writeReply(ByteBuf output, Reply reply, boolean resp3) {
        switch (reply) {
            case Reply.Bulk(byte[] bytes) -> {
                writeHeader(output, '$', bytes.length);
                output.writeBytes(bytes).writeShort(CRLF);
            }
            case Reply.Encoded(byte[] resp2Bytes, byte[] resp3Bytes) ->
                output.writeBytes(resp3 ? resp3Bytes : resp2Bytes);
            case Reply.Failure failure -> output.writeBytes(failure.line());
            case Reply.Int(long value) -> writeHeader(output, ':', value);
            case Reply.Verbatim(byte[] bytes) -> writeVerbatim(output, bytes, resp3);
            case Reply.Aggregate aggregate -> writeAggregate(output, aggregate, resp3);
        }
    }

    /** Returns an equivalent reply that is cheap to send many times. */
    public static Reply encodeInAdvance(Reply reply) {
        return new Reply.Encoded(encodeReply(reply, false), encodeReply(reply, true));
    }

    static byte[] encodeReply(Reply reply, boolean resp3) {
        ByteBuf output = Unpooled.buffer();
        writeReply(output, reply, resp3);
        return ByteBufUtil.getBytes(output);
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

    private static void writeVerbatim(ByteBuf output, byte[] bytes, boolean resp3) {
        if (resp3) {
            writeHeader(output, '=', (long) VERBATIM_FORMAT.length + bytes.length);
            output.writeBytes(VERBATIM_FORMAT);
        } else {
            writeHeader(output, '$', bytes.length);
        }
        output.writeBytes(bytes).writeShort(CRLF);
    }

    static void writeAggregateHeader(ByteBuf output, Reply.Aggregate aggregate, boolean resp3) {
        int elementCount = aggregate.elements().size();
        switch (resp3 ? aggregate.type() : Reply.AggregateType.ARRAY) {
            case ARRAY -> writeHeader(output, '*', elementCount);
            case SET -> writeHeader(output, '~', elementCount);
            case MAP -> writeHeader(output, '%', elementCount / 2);
        }
    }

    private static void writeAggregate(ByteBuf output, Reply.Aggregate aggregate, boolean resp3) {
        writeAggregateHeader(output, aggregate, resp3);
        for (Reply element : aggregate.elements()) {
            writeReply(output, element, resp3);
        }
    }

    private static void writeHeader(ByteBuf output, char type, long number) {
        output.writeByte(type);
        output.writeCharSequence(Long.toString(number), US_ASCII);
        output.writeShort(CRLF);
    }
}
