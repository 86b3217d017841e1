package dev.tessaline.server.jsonlines;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.server.config.TextFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Reads records from UTF-8 JSON Lines. Byte order marks, CRLF terminators and blank lines are accepted. */
final class JsonLinesReader {
    private final BufferedReader lines;
    private final CharsetDecoder decoder = UTF_8.newDecoder();
    private long lineNumber;

    JsonLinesReader(InputStream input) {
        // Lines are split as bytes and decoded one at a time, so that an encoding error has an exact line number.
        this.lines = new BufferedReader(new InputStreamReader(input, StandardCharsets.ISO_8859_1), 1 << 16);
    }

    /** Returns the next record, or null at the end of the input. The message of a failure names the line. */
    @Nullable
    ExportedRecord readRecord() throws IOException {
        for (String rawLine = lines.readLine(); rawLine != null; rawLine = lines.readLine()) {
            lineNumber++;
            try {
                ByteBuffer bytes = ByteBuffer.wrap(rawLine.getBytes(StandardCharsets.ISO_8859_1));
                String line =
                        TextFiles.removeByteOrderMark(decoder.decode(bytes).toString());
                if (!line.isBlank()) {
                    return JsonLineCodec.decodeLine(line);
                }
            } catch (CharacterCodingException failure) {
                throw new IOException("line %d: %s".formatted(lineNumber, TextFiles.describeFailure(failure)), failure);
            } catch (IllegalArgumentException failure) {
                throw new IOException("line %d: %s".formatted(lineNumber, failure.getMessage()), failure);
            }
        }
        return null;
    }
}
