package dev.tessaline.server.storage.cold;

import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.DiskSpace;
import dev.tessaline.server.storage.directory.ReadFailureException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The framing of a closed write-ahead log or MANIFEST of RocksDB. A power loss can leave any sector of the last write as
 * zeros or garbage, but RocksDB accepts only a tail that is short or all zeros, and none of its recovery modes tells a torn
 * tail from earlier damage.
 *
 * <p>The file is a sequence of 32 KiB blocks. A record has one fragment in each block that it touches:
 *
 * <pre>masked CRC32C of type and payload (4) | payload length (2) | type (1) | payload</pre>
 */
public final class RocksLogFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(RocksLogFile.class);
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int LENGTH_OFFSET = 4;
    private static final int TYPE_OFFSET = 6;
    private static final int HEADER_BYTES = 7;
    private static final int FULL_TYPE = 1;
    private static final int FIRST_TYPE = 2;
    private static final int MIDDLE_TYPE = 3;
    private static final int CHECKSUM_ROTATION_BITS = 15;
    private static final int CHECKSUM_MASK_DELTA = 0xa282ead8;

    private final Path path;
    private final ByteBuffer contents;
    private final int invalidFragmentOffset;

    /** The end of the last complete record before the first invalid fragment. */
    private final int validBytes;

    public RocksLogFile(Path path) throws IOException {
        this.path = path;
        contents = ByteBuffer.wrap(readContents(path)).order(ByteOrder.LITTLE_ENDIAN);
        int offset = 0;
        int recordEnd = 0;
        while (isValidFragment(offset)) {
            int end = getFragmentEnd(offset);
            if (getType(offset) != FIRST_TYPE && getType(offset) != MIDDLE_TYPE) {
                recordEnd = end;
            }
            int remainingBlockBytes = Math.floorMod(-end, BLOCK_BYTES);
            offset = remainingBlockBytes < HEADER_BYTES ? end + remainingBlockBytes : end;
        }
        invalidFragmentOffset = offset;
        validBytes = recordEnd;
    }

    /** If each record is synced before the next is written, a record after an invalid one proves that it was durable. */
    public void checkNoRecordFollowsTail() throws CorruptionException {
        for (int offset = invalidFragmentOffset; offset + HEADER_BYTES <= contents.limit(); offset++) {
            if ((getType(offset) == FULL_TYPE || getType(offset) == FIRST_TYPE) && isValidFragment(offset)) {
                throw new CorruptionException(
                        path, "the record at offset %d is invalid, but later records exist".formatted(validBytes));
            }
        }
    }

    public void checkValidUpTo(long durableBytes) throws CorruptionException {
        if (validBytes < durableBytes) {
            throw new CorruptionException(
                    path,
                    "the records end at offset %d, but %d bytes were durable".formatted(validBytes, durableBytes));
        }
    }

    /** Durably removes the first invalid or incomplete record and everything after it, unless {@code pathCheck} throws. */
    public void truncateInvalidTail(DiskSpace.Action pathCheck) throws IOException {
        if (validBytes < contents.limit()) {
            LOGGER.info("Dropping an invalid tail of {} bytes from {}", contents.limit() - validBytes, path);
            try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
                pathCheck.run();
                channel.truncate(validBytes).force(true);
            }
        }
    }

    private boolean isValidFragment(int offset) {
        if (offset + HEADER_BYTES > contents.limit() || getFragmentEnd(offset) > contents.limit()) {
            return false;
        }
        var checksum = new CRC32C();
        checksum.update(contents.array(), offset + TYPE_OFFSET, getFragmentEnd(offset) - offset - TYPE_OFFSET);
        return contents.getInt(offset) == maskChecksum(checksum);
    }

    /** Returns the form in which RocksDB stores {@code checksum}. */
    public static int maskChecksum(CRC32C checksum) {
        return Integer.rotateRight((int) checksum.getValue(), CHECKSUM_ROTATION_BITS) + CHECKSUM_MASK_DELTA;
    }

    private int getFragmentEnd(int offset) {
        return offset + HEADER_BYTES + Short.toUnsignedInt(contents.getShort(offset + LENGTH_OFFSET));
    }

    private int getType(int offset) {
        return contents.get(offset + TYPE_OFFSET);
    }

    private static byte[] readContents(Path path) throws IOException {
        try (InputStream input = Files.newInputStream(path)) {
            try {
                return input.readAllBytes();
            } catch (IOException e) {
                throw new ReadFailureException(
                        path, 0, Files.size(path), "cannot read %s: %s".formatted(path, e.getMessage()), e);
            }
        }
    }
}
