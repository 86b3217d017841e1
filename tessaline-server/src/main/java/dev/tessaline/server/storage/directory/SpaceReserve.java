package dev.tessaline.server.storage.directory;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;

/**
 * A file that holds the disk space that a start needs: for RocksDB's library and manifests, and for the node's new
 * generation. It is created once the disk has little space left.
 */
public record SpaceReserve(Path dataDirectory) {
    private static final long RESERVE_BYTES = 32L << 20;
    private static final int CHUNK_BYTES = 64 << 10;
    private static final long MIN_FREE_BYTES = 4 * RESERVE_BYTES;
    private static final long MAX_FREE_BYTES = 4L << 30;

    public void createIfSpaceIsLow() throws IOException {
        long freeBytes = dataDirectory.toFile().getUsableSpace();
        if (freeBytes < MIN_FREE_BYTES
                || freeBytes > MAX_FREE_BYTES
                || getFile().toFile().length() == RESERVE_BYTES) {
            return;
        }
        // A file system that compresses would allocate nothing for zeros.
        var random = new SplittableRandom();
        byte[] chunk = new byte[CHUNK_BYTES];
        try (OutputStream output = Files.newOutputStream(getFile())) {
            for (long offset = 0; offset < RESERVE_BYTES; offset += CHUNK_BYTES) {
                random.nextBytes(chunk);
                output.write(chunk);
            }
        }
    }

    public void release() throws IOException {
        Files.deleteIfExists(getFile());
    }

    private Path getFile() {
        return dataDirectory.resolve("RESERVE");
    }
}
