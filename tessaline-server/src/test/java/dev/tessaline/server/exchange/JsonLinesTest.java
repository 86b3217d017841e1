package dev.tessaline.server.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.replication.EventTimeWrite;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.GZIPOutputStream;
import net.jqwik.api.EdgeCasesMode;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonLinesTest {
    private static final String VALID_LINE =
            "{\"key\":\"k\",\"value_base64\":\"/wA=\",\"expires_at_ms\":1900000000000,\"event_time_ms\":7}\n";

    @Property(seed = "1", tries = 300, edgeCases = EdgeCasesMode.NONE)
    void binaryRecordsRoundTrip(
            @ForAll byte[] key,
            @ForAll byte[] value,
            @ForAll @LongRange(min = 1_700_000_000_000L) long expiresAtMillis,
            @ForAll @LongRange(min = -1, max = EventTimeWrite.MAX_EVENT_TIME_MILLIS) long eventTimeMillis)
            throws IOException {
        checkRoundTrip(new ExportedRecord(key, value, expiresAtMillis, eventTimeMillis));
    }

    @Property(seed = "2", tries = 300)
    void textRecordsRoundTrip(@ForAll String key, @ForAll String value) throws IOException {
        checkRoundTrip(new ExportedRecord(
                key.getBytes(UTF_8), value.getBytes(UTF_8), ExportedRecord.ABSENT, ExportedRecord.ABSENT));
    }

    @Test
    void writesTextAsTextAndBinaryAsBase64() throws IOException {
        byte[] line = JsonLineCodec.encodeLine(
                new ExportedRecord(new byte[] {'k'}, new byte[] {-1, 0}, 1_900_000_000_000L, 7));

        assertThat(line).asString(UTF_8).isEqualTo(VALID_LINE);
    }

    @Test
    void hashRoundTripsWithTheEventTimesOfItsFields() throws IOException {
        String line = """
                {"key":"k","hash":[{"field":"b","value":"","event_time_ms":0},\
                {"field_base64":"/w==","value_base64":"/wA="}],"expires_at_ms":1900000000000}
                """;

        assertThat(JsonLineCodec.encodeLine(JsonLineCodec.decodeLine(line)))
                .asString(UTF_8)
                .isEqualTo(line);
    }

    @Test
    void acceptsByteOrderMarkCrlfBlankLinesAndNulls() throws IOException {
        String text =
                "\uFEFF{\"key\":\"a\",\"value\":\"é\"}\r\n\r\n  \r\n { \"value\" : \"\", \"key\" : \"b\", \"expires_at_ms\": null } ";

        assertThat(readRecords(text.getBytes(UTF_8)))
                .extracting(record -> new String(record.key(), UTF_8) + "=" + new String(record.value(), UTF_8))
                .containsExactly("a=é", "b=");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"key":"k","value":"v"                         | expected one valid JSON object
            [{"key":"k","value":"v"}]                      | expected one valid JSON object per line, got an array
            {"key":"k","value":"v","expires_at_ms":NaN}    | the error is at or after $.expires_at_ms
            {"key":"k","value":"v"}{"key":"l","value":"v"} | expected one valid JSON object
            {"key":"k"}                                    | exactly one of the fields 'value' and 'value_base64'
            {"key":"k","key_base64":"aw==","value":"v"}    | exactly one of the fields 'key' and 'key_base64'
            {"key":"k","value":{"speed":1}}                | field 'value' must be a JSON string
            {"key":"k","value":"v","value":"w"}            | field 'value' appears twice
            {"key":"\\u0000tessaline-reservation{ab}ccccccccccccccccc","value":"v"} | which is reserved
            {"key":"k","value":"v","ttl":5}                | unknown field 'ttl'
            {"key":"k","hash":[]}                          | a hash must have at least one field
            {"key":"k","hash":"v"}                         | field 'hash' must be a JSON array
            {"key":"k","hash":[{"field":"f"}]}             | exactly one of the fields 'value' and 'value_base64'
            {"key":"k","hash":[{"field":"f","hash":[]}]}   | unknown field 'hash'
            {"key":"k","value":"v","hash":[{"field":"f","value":""}]}                | only in its fields
            {"key":"k","hash":[{"field":"f","value":""},{"field":"f","value":""}]}   | has the field 'f' twice
            {"key":"k","hash":[{"field":"f","value":"","event_time_ms":1.8e15}]}     | which looks like microseconds
            {"key":"k","value_base64":"!"}                 | field 'value_base64' is not Base64
            {"key":"k","value":"\\ud800"}                  | expected one valid JSON object
            {"key":"k","value":"v","expires_at_ms":1.5}    | field 'expires_at_ms' must be a non-negative integer
            {"key":"k","value":"v","expires_at_ms":1.9e9}  | got 1900000000 (1970-01-22T23:46:40Z), which looks like seconds
            {"key":"k","value":"v","expires_at_ms":0}      | omit the field for no expiry
            {"key":"k","value":"v","event_time_ms":1.8e15} | got 1800000000000000, which looks like microseconds
            """)
    void namesLineAndCauseOfInvalidRecord(String line, String expectedMessage) {
        assertThatThrownBy(() -> readRecords((VALID_LINE + "\n" + line).getBytes(UTF_8)))
                .isInstanceOf(IOException.class)
                .hasMessageStartingWith("line 3: ")
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1800000000000.0", "1.8e12", "\"1800000000000\""})
    void acceptsIntegerTimeInAnyNotation(String time) throws IOException {
        assertThat(readRecords(VALID_LINE.replace(":1900000000000", ":" + time).getBytes(UTF_8)))
                .extracting(ExportedRecord::expiresAtMillis)
                .containsExactly(1_800_000_000_000L);
    }

    @Test
    void rejectsOtherEncodings() {
        byte[] latin1Text = (VALID_LINE + "{\"key\":\"k\",\"value\":\"é\"}").getBytes(StandardCharsets.ISO_8859_1);

        assertThatThrownBy(() -> readRecords(latin1Text)).hasMessageStartingWith("line 2: the text is not UTF-8");
    }

    @Test
    void namesCompressedAndBinaryFiles() throws IOException {
        var compressed = new ByteArrayOutputStream();
        try (var output = new GZIPOutputStream(compressed)) {
            output.write(VALID_LINE.getBytes(UTF_8));
        }

        assertThatThrownBy(() -> readRecords(compressed.toByteArray()))
                .hasMessage("line 1: the file is compressed with gzip; use 'gunzip -c FILE | tessaline import'");
        assertThatThrownBy(() -> readRecords(VALID_LINE.getBytes(StandardCharsets.UTF_16)))
                .hasMessageStartingWith("line 1: the text is UTF-16");
        assertThatThrownBy(() -> readRecords(new byte[100])).hasMessageStartingWith("line 1: the file has NUL bytes");
        assertThatThrownBy(() -> readRecords(new byte[60 << 20])).hasMessageContaining("the line exceeds");
    }

    @Test
    void warnsOfUnusualTimesThatAnExportCanContain() {
        long nowMillis = 1_000_000_000_000L;
        long hourMillis = 3_600_000;
        var progress = new TransferProgress();
        var filter = new ImportTimeFilter(nowMillis, hourMillis, progress);
        var record = new ExportedRecord(new byte[1], new byte[1], nowMillis + hourMillis, nowMillis + hourMillis);

        assertThat(filter.filterRecord(record, 1))
                .as("expired only by the local clock")
                .isSameAs(record);
        assertThat(filter.filterRecord(record.withEventTime(nowMillis + 23 * hourMillis), 2)
                        .eventTimeMillis())
                .isBetween(nowMillis, nowMillis + 60_000);
        assertThat(filter.filterRecord(record.withEventTime(7), 3).eventTimeMillis())
                .isEqualTo(7);
        assertThat(filter.filterRecord(new ExportedRecord(new byte[1], new byte[1], Long.MAX_VALUE, 7), 4))
                .isNotNull();
        assertThat(filter.filterRecord(new ExportedRecord(new byte[1], new byte[1], nowMillis, 7), 5))
                .isNull();
        assertThat(progress.formatWarnings())
                .satisfiesExactly(
                        warning -> assertThat(warning).startsWith("warning: line 2: event_time_ms is further ahead"),
                        warning -> assertThat(warning)
                                .startsWith("warning: line 3 and 1 more: event_time_ms looks like seconds"),
                        warning -> assertThat(warning)
                                .startsWith("warning: line 4: expires_at_ms looks like microseconds"));
    }

    @Test
    void mutatedLineIsParsedOrRejectedWithItsLineNumber() {
        SplittableRandom random = new SplittableRandom(3);
        for (int iteration = 0; iteration < 5_000; iteration++) {
            byte[] bytes = VALID_LINE.getBytes(UTF_8);
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
            try {
                assertThat(readRecords(bytes)).hasSize(1);
            } catch (IOException failure) {
                assertThat(failure).hasMessageStartingWith("line ");
            }
        }
    }

    private static void checkRoundTrip(ExportedRecord record) throws IOException {
        assertThat(readRecords(JsonLineCodec.encodeLine(record)))
                .singleElement()
                .usingRecursiveComparison()
                .isEqualTo(record);
    }

    private static List<ExportedRecord> readRecords(byte[] bytes) throws IOException {
        JsonLinesReader reader = new JsonLinesReader(new ByteArrayInputStream(bytes));
        List<ExportedRecord> records = new ArrayList<>();
        for (ExportedRecord record = reader.readRecord(); record != null; record = reader.readRecord()) {
            records.add(record);
        }
        return records;
    }
}
