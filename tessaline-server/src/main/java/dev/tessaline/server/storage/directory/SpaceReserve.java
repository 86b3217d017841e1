package dev.tessaline.server.storage.directory;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;

/** A file that occupies disk space, so that neither records nor other programs can take it. */
record SpaceReserve(Path file) {
    private static final int CHUNK_BYTES = 64 << 10;

    long getSizeBytes() {
        return file.toFile().length();
    }

    void growTo(long sizeBytes) throws IOException {
        if (getSizeBytes() + CHUNK_BYTES > sizeBytes) {
            return;
        }
        // A file system that compresses would allocate nothing for zeros.
        var random = new SplittableRandom();
        byte[] chunk = new byte[CHUNK_BYTES];
        try (OutputStream output = Files.newOutputStream(file, CREATE, APPEND)) {
            for (long end = getSizeBytes() + CHUNK_BYTES; end <= sizeBytes; end += CHUNK_BYTES) {
                random.nextBytes(chunk);
                output.write(chunk);
            }
        }
    }

    /** Frees up to {@code maxBytes}, and returns how many bytes it freed. */
    long release(long maxBytes) throws IOException {
        long releasedBytes = Math.min(maxBytes, getSizeBytes());
        if (releasedBytes > 0) {
            try (FileChannel channel = FileChannel.open(file, WRITE)) {
                channel.truncate(channel.size() - releasedBytes);
            }
        }
        return releasedBytes;
    }
}
