package dev.tessaline.server.jsonlines;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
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
            "{\"key\":\"k\",\"value_base64\":\"/wA=\",\"expires_at_ms\":5,\"event_time_ms\":7}\n";

    @Property(seed = "1", tries = 300, edgeCases = EdgeCasesMode.NONE)
    void binaryRecordsRoundTrip(@ForAll byte[] key, @ForAll byte[] value, @ForAll @LongRange(min = -1) long timeMillis)
            throws IOException {
        checkRoundTrip(new ExportedRecord(key, value, timeMillis, timeMillis / 2));
    }

    @Property(seed = "2", tries = 300)
    void textRecordsRoundTrip(@ForAll String key, @ForAll String value) throws IOException {
        checkRoundTrip(new ExportedRecord(
                key.getBytes(UTF_8), value.getBytes(UTF_8), ExportedRecord.ABSENT, ExportedRecord.ABSENT));
    }

    @Test
    void writesTextAsTextAndBinaryAsBase64() throws IOException {
        byte[] line = JsonLineCodec.encodeLine(new ExportedRecord(new byte[] {'k'}, new byte[] {-1, 0}, 5, 7));

        assertThat(line).asString(UTF_8).isEqualTo(VALID_LINE);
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
            [{"key":"k","value":"v"}]                      | expected one valid JSON object
            {"key":"k","value":"v"}{"key":"l","value":"v"} | expected one valid JSON object
            {"key":"k"}                                    | exactly one of the fields 'value' and 'value_base64'
            {"key":"k","key_base64":"aw==","value":"v"}    | exactly one of the fields 'key' and 'key_base64'
            {"key":"k","value":{"speed":1}}                | field 'value' must be a JSON string
            {"key":"k","value":"v","value":"w"}            | field 'value' appears twice
            {"key":"k","value":"v","ttl":5}                | unknown field 'ttl'
            {"key":"k","value_base64":"!"}                 | field 'value_base64' is not Base64
            {"key":"k","value":"\\ud800"}                  | expected one valid JSON object
            {"key":"k","value":"v","expires_at_ms":1.5}    | field 'expires_at_ms' must be a non-negative integer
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
        assertThat(readRecords(VALID_LINE.replace(":5", ":" + time).getBytes(UTF_8)))
                .extracting(ExportedRecord::expiresAtMillis)
                .containsExactly(1_800_000_000_000L);
    }

    @Test
    void rejectsOtherEncodings() {
        byte[] latin1Text = (VALID_LINE + "{\"key\":\"k\",\"value\":\"é\"}").getBytes(StandardCharsets.ISO_8859_1);

        assertThatThrownBy(() -> readRecords(latin1Text)).hasMessageStartingWith("line 2: the text is not UTF-8");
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
