package dev.tessaline.server.storage.clone;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import dev.tessaline.server.storage.directory.DirectIo;
import dev.tessaline.server.storage.format.LogChange;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32C;

/**
 * A file of changes that a snapshot's tables lack. They replace the rows of their keys whatever the versions, in the order
 * of the files' names and then of their contents.
 *
 * <pre>(length:4 crc32c:4 (key record? replacesSideRows:1)*)*</pre>
 */
final class ChangeFile {
    private static final String SUFFIX = ".changes";
    private static final int BLOCK_HEADER_BYTES = 2 * Integer.BYTES;
    private static final int TARGET_BLOCK_BYTES = 1 << 20;
    private static final int MAX_BLOCK_BYTES = 2 * TARGET_BLOCK_BYTES + VersionedValue.MAX_VALUE_BYTES;
    private static final int WRITE_BYTES = 1 << 20;

    private final ChunkIo io;
    private final Path path;
    /** The bytes from {@link #writtenBytes} on. */
    private final WireWriter buffer = new WireWriter();

    private long writtenBytes;
    private int blockStart = -1;

    /** Receives the payload of a block whose checksum is right. */
    @FunctionalInterface
    interface BlockConsumer {
        void acceptBlock(byte[] payload) throws IOException;
    }

    /** Starts the new file with {@code index} in {@code directory}. */
    ChangeFile(ChunkIo io, Path directory, int index) {
        this.io = io;
        this.path = directory.resolve(String.format(Locale.ROOT, "%06d%s", index, SUFFIX));
    }

    static boolean isChangeFile(String name) {
        return name.endsWith(SUFFIX);
    }

    static void readBlocks(InputStream stream, long sizeBytes, BlockConsumer consumer) throws IOException {
        var input = new DataInputStream(stream);
        for (long offset = 0; offset < sizeBytes; ) {
            int length = input.readInt();
            int expectedChecksum = input.readInt();
            byte[] payload = new byte[Math.clamp(length, 1, MAX_BLOCK_BYTES)];
            input.readFully(payload);
            if (payload.length != length || computeChecksum(payload, 0, length) != expectedChecksum) {
                throw new IOException("the block at offset %d has a wrong checksum".formatted(offset));
            }
            consumer.acceptBlock(payload);
            offset += BLOCK_HEADER_BYTES + length;
        }
    }

    static List<LogChange.OfKey> decodeChanges(byte[] payload) {
        List<LogChange.OfKey> changes = new ArrayList<>();
        for (var reader = new WireReader(payload); reader.getRemainingBytes() > 0; ) {
            changes.add(new LogChange.OfKey(
                    Key.decode(reader), reader.readNullable(VersionedValue::decode), reader.readBoolean()));
        }
        return changes;
    }

    long getSizeBytes() {
        return writtenBytes + buffer.size();
    }

    void addChange(LogChange.OfKey change) throws IOException {
        if (blockStart < 0) {
            blockStart = buffer.size();
            buffer.writeLong(0);
        }
        change.key().encode(buffer);
        buffer.writeNullable(change.value());
        buffer.writeBoolean(change.replacesSideRows());
        if (buffer.size() - blockStart >= TARGET_BLOCK_BYTES) {
            finishBlock();
            writeBuffer(buffer.size() - buffer.size() % DirectIo.BLOCK_BYTES);
        }
    }

    /** The file is not synced, since a snapshot ends with its process. */
    void finishFile() throws IOException {
        finishBlock();
        writeBuffer(buffer.size());
    }

    private void finishBlock() {
        if (blockStart >= 0) {
            int length = buffer.size() - blockStart - BLOCK_HEADER_BYTES;
            buffer.setInt(blockStart, length);
            buffer.setInt(
                    blockStart + Integer.BYTES,
                    computeChecksum(buffer.getBuffer(), blockStart + BLOCK_HEADER_BYTES, length));
            blockStart = -1;
        }
    }

    private void writeBuffer(int length) throws IOException {
        byte[] bytes = buffer.getBuffer();
        for (int start = 0; start < length; start += WRITE_BYTES) {
            io.writeChunk(path, writtenBytes + start, bytes, start, Math.min(WRITE_BYTES, length - start));
        }
        writtenBytes += length;
        System.arraycopy(bytes, length, bytes, 0, buffer.size() - length);
        buffer.truncate(buffer.size() - length);
    }

    private static int computeChecksum(byte[] bytes, int start, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes, start, length);
        return (int) checksum.getValue();
    }
}
