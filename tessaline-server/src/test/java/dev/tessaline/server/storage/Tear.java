package dev.tessaline.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;

/** What a power loss can leave of an unfinished write. */
enum Tear {
    TRUNCATED,
    ZEROED_START,
    ZEROED_END,
    ZEROED_SECTOR,
    GARBAGE_START,
    GARBAGE_END,
    GARBAGE_SECTOR;

    private static final int SECTOR_BYTES = 512;

    /** Tears the write of the bytes from {@code start} to {@code end} of {@code file}. */
    void applyTo(Path file, int start, int end, SplittableRandom random) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int offset = random.nextInt(start, end);
        int sectorStart = Math.max(start, offset & -SECTOR_BYTES);
        int sectorEnd = Math.min(end, (offset & -SECTOR_BYTES) + SECTOR_BYTES);
        byte[] garbage = new byte[end - start];
        random.nextBytes(garbage);
        switch (this) {
            case TRUNCATED -> bytes = Arrays.copyOf(bytes, offset);
            case ZEROED_START -> Arrays.fill(bytes, start, offset + 1, (byte) 0);
            case ZEROED_END -> Arrays.fill(bytes, offset, end, (byte) 0);
            case ZEROED_SECTOR -> Arrays.fill(bytes, sectorStart, sectorEnd, (byte) 0);
            case GARBAGE_START -> System.arraycopy(garbage, 0, bytes, start, offset + 1 - start);
            case GARBAGE_END -> System.arraycopy(garbage, 0, bytes, offset, end - offset);
            case GARBAGE_SECTOR -> System.arraycopy(garbage, 0, bytes, sectorStart, sectorEnd - sectorStart);
        }
        Files.write(file, bytes);
    }
}
