package dev.tessaline.bench.resp;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A RESP2 reply. */
sealed interface RespReply {
    int MAX_LINE_BYTES = 64 << 10;
    int MAX_LENGTH = 64 << 20;
    int MAX_DEPTH = 8;

    record Status(String text) implements RespReply {}

    record Failure(String text) implements RespReply {}

    record Count(long value) implements RespReply {}

    @SuppressWarnings("ArrayRecordComponent") // Replies are never compared or hashed.
    record Bulk(byte @Nullable [] bytes) implements RespReply {}

    record Array(List<RespReply> elements) implements RespReply {}

    /** Consumes one reply. Returns null, with the reader index unspecified, if the reply is incomplete. */
    static @Nullable RespReply decode(ByteBuf buffer, int depth) {
        int lineLength = buffer.bytesBefore((byte) '\n');
        if (lineLength < 0 && buffer.readableBytes() <= MAX_LINE_BYTES) {
            return null;
        }
        if (lineLength < 2 || depth > MAX_DEPTH) {
            throw new IllegalArgumentException(
                    "invalid reply: line length %d at depth %d".formatted(lineLength, depth));
        }
        byte type = buffer.readByte();
        String line = buffer.readString(lineLength - 2, StandardCharsets.ISO_8859_1);
        buffer.skipBytes(2);
        return switch (type) {
            case '+' -> new Status(line);
            case '-' -> new Failure(line);
            case ':' -> new Count(Long.parseLong(line));
            case '$' -> decodeBulk(buffer, parseLength(line));
            case '*' -> decodeArray(buffer, parseLength(line), depth);
            default -> throw new IllegalArgumentException("invalid reply: type byte 0x%02x".formatted(type));
        };
    }

    private static int parseLength(String line) {
        int length = Integer.parseInt(line);
        if (length < -1 || length > MAX_LENGTH) {
            throw new IllegalArgumentException(
                    "reply length must be in [-1, %d], got %d".formatted(MAX_LENGTH, length));
        }
        return length;
    }

    private static @Nullable RespReply decodeBulk(ByteBuf buffer, int length) {
        if (length < 0) {
            return new Bulk(null);
        }
        if (buffer.readableBytes() < length + 2) {
            return null;
        }
        byte[] bytes = new byte[length];
        buffer.readBytes(bytes).skipBytes(2);
        return new Bulk(bytes);
    }

    private static @Nullable RespReply decodeArray(ByteBuf buffer, int length, int depth) {
        List<RespReply> elements = new ArrayList<>();
        while (elements.size() < length) {
            RespReply element = decode(buffer, depth + 1);
            if (element == null) {
                return null;
            }
            elements.add(element);
        }
        return new Array(elements);
    }
}
