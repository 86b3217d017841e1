package dev.tessaline.server.resp.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.store.RecordBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable reply to a client, independent of the protocol version. {@link ReplyEncoder} serializes it. */
// The arrays are payloads that are never compared or modified; copying them would double the cost of a large value.
@SuppressWarnings("ArrayRecordComponent")
public sealed interface Reply {
    Reply OK = ofStatus("OK");
    Reply ZERO = new Int(0);
    Reply ONE = new Int(1);
    Reply NULL = new Encoded("$-1\r\n".getBytes(UTF_8), "_\r\n".getBytes(UTF_8));
    Reply NULL_ARRAY = new Encoded("*-1\r\n".getBytes(UTF_8), "_\r\n".getBytes(UTF_8));
    Reply WRONG_TYPE = ofFailure(new RequestException(RequestException.Kind.WRONGTYPE));

    /** A reply that is already serialized for both protocol versions. */
    record Encoded(byte[] resp2Bytes, byte[] resp3Bytes) implements Reply {}

    /** An error. {@code code} is its first word, such as {@code ERR}, and {@code line} is the serialized reply. */
    record Failure(String code, byte[] line) implements Reply {}

    record Int(long value) implements Reply {}

    record Bulk(byte[] bytes) implements Reply {}

    /** Text for display: a verbatim string in RESP3 and a bulk string in RESP2. */
    record Verbatim(byte[] bytes) implements Reply {}

    record Aggregate(AggregateType type, List<Reply> elements) implements Reply {}

    /** RESP2 serializes all types as arrays. The elements of a map alternate between keys and values. */
    enum AggregateType {
        ARRAY,
        SET,
        MAP,
        /** A message that answers no command. */
        PUSH
    }

    static Reply ofStatus(String status) {
        byte[] line = encodeLine('+', status);
        return new Encoded(line, line);
    }

    /** Creates an error from a {@code message} that starts with an error code, such as {@code "ERR syntax error"}. */
    static Reply ofError(String message) {
        int codeEnd = message.indexOf(' ');
        return new Failure(codeEnd < 0 ? message : message.substring(0, codeEnd), encodeLine('-', message));
    }

    static Reply ofFailure(RequestException cause) {
        return ofError(cause.getKind() + " " + cause.getMessage());
    }

    static Reply ofInteger(long value) {
        return value == 0 ? ZERO : value == 1 ? ONE : new Int(value);
    }

    static Reply ofBytes(byte[] bytes) {
        return new Bulk(bytes);
    }

    static Reply ofNullable(byte @Nullable [] bytes) {
        return bytes == null ? NULL : new Bulk(bytes);
    }

    /** Returns the string in {@code record}, or nil. The caller may reuse {@code record} afterwards. */
    static Reply ofValue(RecordBuffer record) {
        if (!record.isString()) {
            return NULL;
        }
        byte[] bytes = record.getValueBytes();
        return ofBytes(record.isValueShared() ? bytes : Arrays.copyOf(bytes, record.getValueLength()));
    }

    static Reply ofText(String text) {
        return new Bulk(text.getBytes(UTF_8));
    }

    static Reply ofVerbatim(String text) {
        return new Verbatim(text.getBytes(UTF_8));
    }

    static Reply ofArray(List<Reply> elements) {
        return new Aggregate(AggregateType.ARRAY, elements);
    }

    static Reply ofArray(Reply... elements) {
        return ofArray(List.of(elements));
    }

    static Reply ofSet(List<Reply> elements) {
        return new Aggregate(AggregateType.SET, elements);
    }

    static Reply ofMap(List<Map.Entry<String, Reply>> entries) {
        return new Aggregate(
                AggregateType.MAP,
                entries.stream()
                        .flatMap(entry -> Stream.of(ofText(entry.getKey()), entry.getValue()))
                        .toList());
    }

    /** Line terminators become spaces, so that client text quoted in a message cannot forge a second reply. */
    private static byte[] encodeLine(char type, String text) {
        return (type + text.replace('\r', ' ').replace('\n', ' ') + "\r\n").getBytes(UTF_8);
    }
}
