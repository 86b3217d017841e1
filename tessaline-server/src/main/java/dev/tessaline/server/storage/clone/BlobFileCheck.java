package dev.tessaline.server.storage.clone;

import dev.tessaline.server.storage.cold.RocksLogFile;
import dev.tessaline.server.storage.directory.CorruptionException;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Verifies a blob file of RocksDB, whose own verification covers only tables. All integers are little-endian, and each
 * checksum is a masked CRC32C.
 *
 * <pre>
 * header: magic (4) | version (4) | family (4) | flags (1) | compression (1) | expirations (16)
 * record: key length (8) | value length (8) | expiration (8) | checksum of those (4) | checksum of the rest (4) | key | value
 * footer: magic (4) | record count (8) | expirations (16) | checksum (4)
 * </pre>
 */
public final class BlobFileCheck {
    private static final int MAGIC_NUMBER = 0x248f37;
    private static final int VERSION = 1;
    private static final int LARGE_VALUES_FAMILY_ID = 2;
    private static final byte ZSTANDARD_TYPE = 7;
    private static final int HEADER_BYTES = 30;
    private static final int RECORD_HEADER_BYTES = 32;
    private static final int FOOTER_BYTES = 32;
    private static final int BUFFER_BYTES = 64 << 10;

    private final Path file;
    private final DataInputStream input;
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private long offset;

    /** Whether a record without a key stands for several that a bad block has cost. */
    private boolean hasFiller;

    private BlobFileCheck(Path file, InputStream stream) {
        this.file = file;
        input = new DataInputStream(stream);
    }

    /** Throws {@link CorruptionException} if {@code stream}, which has the contents of {@code file}, is invalid. */
    public static void verifyFile(Path file, InputStream stream) throws IOException {
        long sizeBytes = Files.size(file);
        var check = new BlobFileCheck(file, stream);
        check.verifyHeader();
        long recordCount = 0;
        for (; check.offset < sizeBytes - FOOTER_BYTES; recordCount++) {
            check.verifyRecord();
        }
        check.verifyFooter(recordCount);
    }

    /** The header has no checksum, but is the same in every file. */
    private void verifyHeader() throws IOException {
        ByteBuffer header = readFields(HEADER_BYTES);
        ByteBuffer expected = ByteBuffer.allocate(HEADER_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(MAGIC_NUMBER)
                .putInt(VERSION)
                .putInt(LARGE_VALUES_FAMILY_ID)
                .put((byte) 0)
                .put(ZSTANDARD_TYPE);
        // Releases before 0.5.0 did not compress.
        check(header.equals(expected.rewind()) || header.equals(expected.put(13, (byte) 0)), "header");
    }

    private void verifyRecord() throws IOException {
        ByteBuffer header = readFields(RECORD_HEADER_BYTES);
        check(hasChecksum(header, 3 * Long.BYTES), "record header");
        hasFiller |= header.getLong(0) == 0;
        var checksum = new CRC32C();
        for (long remainingBytes = header.getLong(0) + header.getLong(Long.BYTES); remainingBytes > 0; ) {
            int length = (int) Math.min(remainingBytes, buffer.length);
            input.readFully(buffer, 0, length);
            checksum.update(buffer, 0, length);
            remainingBytes -= length;
            offset += length;
        }
        check(RocksLogFile.maskChecksum(checksum) == header.getInt(RECORD_HEADER_BYTES - Integer.BYTES), "record");
    }

    private void verifyFooter(long recordCount) throws IOException {
        ByteBuffer footer = readFields(FOOTER_BYTES);
        check(
                hasChecksum(footer, FOOTER_BYTES - Integer.BYTES)
                        && footer.getInt() == MAGIC_NUMBER
                        && (footer.getLong() == recordCount || hasFiller),
                "footer");
    }

    private ByteBuffer readFields(int length) throws IOException {
        byte[] fields = new byte[length];
        input.readFully(fields);
        offset += length;
        return ByteBuffer.wrap(fields).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns whether the first {@code length} bytes are followed by their checksum. */
    private static boolean hasChecksum(ByteBuffer fields, int length) {
        var checksum = new CRC32C();
        checksum.update(fields.slice(0, length));
        return RocksLogFile.maskChecksum(checksum) == fields.getInt(length);
    }

    private void check(boolean valid, String partName) throws IOException {
        if (!valid) {
            throw new CorruptionException(file, "the %s that ends at offset %d is invalid".formatted(partName, offset));
        }
    }
}
