package dev.tessaline.server.exchange;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.config.TextFiles;
import java.io.BufferedReader;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads records from UTF-8 JSON Lines. Byte order marks, CRLF terminators and blank lines are accepted. */
final class JsonLinesReader {
    /** Holds the largest value, even if each of its bytes takes an escape of six. */
    private static final int MAX_LINE_BYTES = 7 * VersionedValue.MAX_VALUE_BYTES;

    /** The keys have one character per byte. */
    private static final Map<String, String> CAUSES_BY_FILE_SIGNATURE = Map.of(
            "\037\213", describeCompression("gzip", "gunzip -c"),
            "(\265/\375", describeCompression("zstd", "zstd -dc"),
            "\3757zXZ", describeCompression("xz", "xz -dc"),
            "BZh", describeCompression("bzip2", "bunzip2 -c"),
            "\004\"M\030", describeCompression("lz4", "lz4 -dc"),
            "PK\003\004", describeCompression("zip", "unzip -p"),
            "[", "expected one valid JSON object per line, got an array; use \"jq -c '.[]' FILE | tessaline import\"",
            "\377\376", "the text is UTF-16; save the file as UTF-8",
            "\376\377", "the text is UTF-16; save the file as UTF-8");

    private final BufferedReader lines;
    private final CharsetDecoder decoder = UTF_8.newDecoder();
    private long lineNumber;
    private long bytesSinceLastLine;

    JsonLinesReader(InputStream input) {
        // Lines are split as bytes and decoded one at a time, so that an encoding error has an exact line number.
        this.lines = new BufferedReader(new InputStreamReader(new LineLimiter(input), ISO_8859_1), 1 << 16);
    }

    /** Returns the next record, or null at the end of the input. The message of a failure names the line. */
    @Nullable
    ExportedRecord readRecord() throws IOException {
        for (String rawLine = lines.readLine(); rawLine != null; rawLine = lines.readLine()) {
            lineNumber++;
            bytesSinceLastLine = 0;
            try {
                ByteBuffer bytes = ByteBuffer.wrap(rawLine.getBytes(ISO_8859_1));
                String line =
                        TextFiles.removeByteOrderMark(decoder.decode(bytes).toString());
                if (!line.isBlank()) {
                    return JsonLineCodec.decodeLine(line);
                }
            } catch (CharacterCodingException | IllegalArgumentException failure) {
                throw new IOException("line %d: %s".formatted(lineNumber, describeFailure(rawLine, failure)), failure);
            }
        }
        return null;
    }

    /** Returns the line of the last record. */
    long getLineNumber() {
        return lineNumber;
    }

    private static String describeFailure(String rawLine, Exception failure) {
        for (Map.Entry<String, String> entry : CAUSES_BY_FILE_SIGNATURE.entrySet()) {
            if (rawLine.startsWith(entry.getKey())) {
                return entry.getValue();
            }
        }
        if (rawLine.indexOf(0) >= 0) {
            return "the file has NUL bytes, so it is binary or UTF-16; expected JSON Lines in UTF-8";
        }
        return failure instanceof IOException encodingError
                ? TextFiles.describeFailure(encodingError)
                : String.valueOf(failure.getMessage());
    }

    private static String describeCompression(String format, String command) {
        return "the file is compressed with %s; use '%s FILE | tessaline import'".formatted(format, command);
    }

    /** Fails before a file without line breaks exhausts the heap. */
    private final class LineLimiter extends FilterInputStream {
        LineLimiter(InputStream input) {
            super(input);
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            int byteCount = super.read(buffer, offset, length);
            bytesSinceLastLine += byteCount;
            if (bytesSinceLastLine > MAX_LINE_BYTES) {
                throw new IOException("line %d: expected one JSON object per line, but the line exceeds %d bytes"
                        .formatted(lineNumber + 1, MAX_LINE_BYTES));
            }
            return byteCount;
        }
    }
}
