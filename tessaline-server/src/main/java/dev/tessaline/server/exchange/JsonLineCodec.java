package dev.tessaline.server.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import com.google.gson.stream.JsonWriter;
import dev.tessaline.core.replication.ReservationKeys;
import dev.tessaline.core.store.HashFields;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.ValueType;
import dev.tessaline.core.store.VersionedValue;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Converts a record to and from one line of JSON.
 *
 * <pre>{"key":"vehicle:1","value_base64":"/wA=","expires_at_ms":1800000000000,"event_time_ms":1700000000000}
 * {"key":"vehicle:2","hash":[{"field":"speed","value":"50","event_time_ms":1700000000000}]}</pre>
 *
 * <p>A key, field name or value is text if it is valid UTF-8, and Base64 otherwise. The times are optional. Unknown fields are
 * rejected, so a file of a later format is never imported with part of its meaning lost.
 */
final class JsonLineCodec {
    private static final String KEY = "key";
    private static final String VALUE = "value";
    private static final String BASE64_SUFFIX = "_base64";
    private static final String EXPIRES_AT = "expires_at_ms";
    private static final String EVENT_TIME = "event_time_ms";
    private static final String HASH = "hash";
    private static final String FIELD = "field";
    private static final List<String> RECORD_MEMBERS =
            List.of(KEY, KEY + BASE64_SUFFIX, VALUE, VALUE + BASE64_SUFFIX, HASH, EXPIRES_AT, EVENT_TIME);
    private static final List<String> HASH_FIELD_MEMBERS =
            List.of(FIELD, FIELD + BASE64_SUFFIX, VALUE, VALUE + BASE64_SUFFIX, EVENT_TIME);

    private JsonLineCodec() {}

    /** Returns the line in UTF-8, with its terminator. */
    static byte[] encodeLine(ExportedRecord record) throws IOException {
        StringWriter line = new StringWriter(record.value().length * 3 / 2 + 128);
        JsonWriter writer = new JsonWriter(line).beginObject();
        writeBytes(writer, KEY, record.key());
        boolean hash = record.type() == ValueType.HASH;
        if (hash) {
            writeHash(writer, HashFields.fromBytes(record.value()));
        } else {
            writeBytes(writer, VALUE, record.value());
        }
        writeTime(writer, EXPIRES_AT, record.expiresAtMillis());
        writeTime(writer, EVENT_TIME, hash ? ExportedRecord.ABSENT : record.eventTimeMillis());
        writer.endObject();
        return line.append('\n').toString().getBytes(UTF_8);
    }

    /** Returns a line that names {@code key} as {@link #encodeLine} does, with the {@code reason} why it was skipped. */
    static byte[] encodeSkippedKey(byte[] key, String reason) throws IOException {
        StringWriter line = new StringWriter();
        JsonWriter writer = new JsonWriter(line).beginObject();
        writeBytes(writer, KEY, key);
        writer.name("skipped").value(reason).endObject();
        return line.append('\n').toString().getBytes(UTF_8);
    }

    private static void writeHash(JsonWriter writer, HashFields hash) throws IOException {
        writer.name(HASH).beginArray();
        for (HashFields.Field field : hash.getFields()) {
            writeBytes(writer.beginObject(), FIELD, field.name());
            writeBytes(writer, VALUE, field.value());
            writeTime(writer, EVENT_TIME, field.eventTimeMillis());
            writer.endObject();
        }
        writer.endArray();
    }

    private static void writeTime(JsonWriter writer, String fieldName, long timeMillis) throws IOException {
        if (timeMillis != ExportedRecord.ABSENT) {
            writer.name(fieldName).value(timeMillis);
        }
    }

    private static void writeBytes(JsonWriter writer, String fieldName, byte[] bytes) throws IOException {
        CharBuffer text = CharBuffer.allocate(bytes.length);
        if (!UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes), text, true).isError()) {
            writer.name(fieldName).value(text.flip().toString());
        } else {
            // Base64 has no character that needs an escape.
            writer.name(fieldName + BASE64_SUFFIX)
                    .jsonValue('"' + Base64.getEncoder().encodeToString(bytes) + '"');
        }
    }

    /** Parses {@code line}, or throws {@link IllegalArgumentException} with a message for the operator. */
    static ExportedRecord decodeLine(String line) {
        var hash = new HashFields(HashFields.NO_TIME);
        JsonReader reader = new JsonReader(new StringReader(line));
        Map<String, String> fields;
        try {
            fields = readFields(reader, hash);
        } catch (IOException | IllegalStateException failure) {
            throw new IllegalArgumentException(
                    "expected one valid JSON object per line, such as {\"key\":\"k\",\"value\":\"v\"}; the error is at or after %.100s"
                            .formatted(reader.getPath()),
                    failure);
        }
        if (!hash.isEmpty()
                && Stream.of(VALUE, VALUE + BASE64_SUFFIX, EVENT_TIME).anyMatch(fields::containsKey)) {
            throw new IllegalArgumentException(
                    "a record with 'hash' must have 'value' and 'event_time_ms' only in its fields");
        }
        byte[] key = decodeBytes(fields, KEY, Key.MAX_BYTES);
        ExportedRecord record = !hash.isEmpty()
                ? ExportedRecord.ofHash(key, hash, decodeTime(fields, EXPIRES_AT))
                : new ExportedRecord(
                        key,
                        decodeBytes(fields, VALUE, VersionedValue.MAX_VALUE_BYTES),
                        decodeTime(fields, EXPIRES_AT),
                        decodeTime(fields, EVENT_TIME));
        if (ReservationKeys.isReservationKey(record.key(), 0, record.key().length)) {
            throw new IllegalArgumentException(ReservationKeys.RESERVED_KEY_MESSAGE);
        }
        checkTimeUnits(record);
        return record;
    }

    /** Rejects only times that no export can contain. */
    private static void checkTimeUnits(ExportedRecord record) {
        if (ExportedRecord.looksLikeSeconds(record.expiresAtMillis())) {
            throw new IllegalArgumentException(
                    "field '%s' must be a Unix time in milliseconds, got %d (%s), which looks like seconds or a time to live; omit the field for no expiry"
                            .formatted(
                                    EXPIRES_AT,
                                    record.expiresAtMillis(),
                                    Instant.ofEpochMilli(record.expiresAtMillis())));
        }
        if (ExportedRecord.looksLikeMicroseconds(record.eventTimeMillis())) {
            throw new IllegalArgumentException(
                    "field '%s' must be a Unix time in milliseconds, got %d, which looks like microseconds or nanoseconds"
                            .formatted(EVENT_TIME, record.eventTimeMillis()));
        }
    }

    /** Returns the members of the line's object, and adds the fields of its hash to {@code hash}. */
    private static Map<String, String> readFields(JsonReader reader, HashFields hash) throws IOException {
        reader.setStrictness(Strictness.STRICT);
        Map<String, String> fields = readObject(reader, RECORD_MEMBERS, hash);
        // In strict mode this throws if anything follows the object.
        var _ = reader.peek();
        return fields;
    }

    private static Map<String, String> readObject(JsonReader reader, List<String> memberNames, HashFields hash)
            throws IOException {
        Map<String, String> fields = new HashMap<>();
        reader.beginObject();
        while (reader.hasNext()) {
            String fieldName = reader.nextName();
            if (!memberNames.contains(fieldName)) {
                throw new IllegalArgumentException("unknown field '%.100s'; expected one of %s"
                        .formatted(fieldName, String.join(", ", memberNames)));
            }
            JsonToken expectedType = getFieldType(fieldName);
            if (reader.peek() == JsonToken.NULL) {
                reader.nextNull();
            } else if (reader.peek() != expectedType && (reader.peek() != JsonToken.STRING || fieldName.equals(HASH))) {
                throw new IllegalArgumentException("field '%s' must be a JSON %s"
                        .formatted(
                                fieldName,
                                expectedType.name().toLowerCase(Locale.ROOT).replace("begin_", "")));
            } else if (fields.put(fieldName, fieldName.equals(HASH) ? "" : reader.nextString()) != null) {
                throw new IllegalArgumentException("field '%s' appears twice".formatted(fieldName));
            } else if (fieldName.equals(HASH)) {
                readHash(reader, hash);
            }
        }
        reader.endObject();
        return fields;
    }

    private static void readHash(JsonReader reader, HashFields hash) throws IOException {
        reader.beginArray();
        while (reader.hasNext() && hash.getFieldCount() <= HashFields.MAX_FIELD_COUNT) {
            Map<String, String> members = readObject(reader, HASH_FIELD_MEMBERS, hash);
            byte[] name = decodeBytes(members, FIELD, HashFields.MAX_BYTES);
            if (hash.findValue(name) != null) {
                throw new IllegalArgumentException(
                        "the hash has the field '%.100s' twice".formatted(new String(name, UTF_8)));
            }
            ExportedRecord.addField(
                    hash, name, decodeBytes(members, VALUE, HashFields.MAX_BYTES), decodeTime(members, EVENT_TIME));
        }
        String violation = hash.isEmpty() ? "a hash must have at least one field" : hash.findLimitViolation();
        if (violation != null) {
            throw new IllegalArgumentException(violation);
        }
        reader.endArray();
    }

    private static JsonToken getFieldType(String fieldName) {
        return switch (fieldName) {
            case EXPIRES_AT, EVENT_TIME -> JsonToken.NUMBER;
            case HASH -> JsonToken.BEGIN_ARRAY;
            default -> JsonToken.STRING;
        };
    }

    private static byte[] decodeBytes(Map<String, String> fields, String fieldName, int maxBytes) {
        String text = fields.get(fieldName);
        String base64Text = fields.get(fieldName + BASE64_SUFFIX);
        byte[] bytes;
        if (text != null && base64Text == null) {
            bytes = text.getBytes(UTF_8);
        } else if (text == null && base64Text != null) {
            bytes = decodeBase64(fieldName + BASE64_SUFFIX, base64Text);
        } else {
            throw new IllegalArgumentException(
                    "expected exactly one of the fields '%s' and '%s'".formatted(fieldName, fieldName + BASE64_SUFFIX));
        }
        if (bytes.length > maxBytes) {
            throw new IllegalArgumentException(
                    "%s must be at most %d bytes, got %d".formatted(fieldName, maxBytes, bytes.length));
        }
        return bytes;
    }

    private static byte[] decodeBase64(String fieldName, String text) {
        try {
            return Base64.getDecoder().decode(text);
        } catch (IllegalArgumentException failure) {
            throw new IllegalArgumentException(
                    "field '%s' is not Base64: %s".formatted(fieldName, failure.getMessage()), failure);
        }
    }

    private static long decodeTime(Map<String, String> fields, String fieldName) {
        String text = fields.get(fieldName);
        if (text == null) {
            return ExportedRecord.ABSENT;
        }
        long timeMillis;
        try {
            // Data frame libraries write a column that has nulls as floating point, such as 1.8e12.
            timeMillis = new BigDecimal(text).longValueExact();
        } catch (NumberFormatException | ArithmeticException _) {
            timeMillis = ExportedRecord.ABSENT;
        }
        if (timeMillis < 0) {
            throw new IllegalArgumentException(
                    "field '%s' must be a non-negative integer of Unix milliseconds, got %.100s"
                            .formatted(fieldName, text));
        }
        return timeMillis;
    }
}
