package dev.tessaline.bench.report;

import dev.tessaline.checker.HistoryEvent;
import dev.tessaline.checker.HistoryReplay;
import dev.tessaline.checker.InitialState;
import dev.tessaline.checker.Violation;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * A gzip text file with the header {@code tessaline-history 1 KEY_COUNT} and then one {@link HistoryEvent} per line.
 * Thread-safe.
 */
public final class HistoryFile implements Consumer<HistoryEvent>, AutoCloseable {
    private static final String HEADER_PREFIX = "tessaline-history 1 ";
    private static final int BUFFER_BYTES = 64 << 10;

    private final Path path;
    private final PrintWriter writer;

    public HistoryFile(Path path, int keyCount) throws IOException {
        this.path = path;
        this.writer = new PrintWriter(
                new GZIPOutputStream(Files.newOutputStream(path), BUFFER_BYTES), false, StandardCharsets.UTF_8);
        writer.println(HEADER_PREFIX + keyCount);
    }

    /** Checks a stored history and returns its first violations. {@code listener} receives each event. */
    public static List<Violation> checkFile(Path path, Consumer<HistoryEvent> listener) throws IOException {
        try (BufferedReader reader = new BufferedReader(new InputStreamReader(
                new GZIPInputStream(Files.newInputStream(path), BUFFER_BYTES), StandardCharsets.UTF_8))) {
            String header = reader.readLine();
            if (header == null || !header.startsWith(HEADER_PREFIX)) {
                throw new IOException("%s must begin with '%sKEY_COUNT'".formatted(path, HEADER_PREFIX));
            }
            HistoryReplay replay =
                    new HistoryReplay(Integer.parseInt(header.substring(HEADER_PREFIX.length())), InitialState.UNKNOWN);
            reader.lines().map(HistoryEvent::parseLine).forEach(replay.andThen(listener));
            return replay.finish();
        }
    }

    @Override
    public void accept(HistoryEvent event) {
        writer.println(event.formatLine());
    }

    @Override
    public void close() throws IOException {
        writer.close();
        if (writer.checkError()) {
            throw new IOException("the history file %s is incomplete because a write failed".formatted(path));
        }
    }
}
