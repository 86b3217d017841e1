package dev.tessaline.server.storage.clone;

import static dev.tessaline.server.storage.directory.DirectIo.BLOCK_BYTES;

import dev.tessaline.server.storage.cold.TableFileCheck;
import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.DirectIo;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Reads and writes files in chunks that start at multiples of {@link DirectIo#BLOCK_BYTES}. With {@code directIo}, they
 * bypass the page cache, so a clone neither evicts what clients read nor leaves dirty pages. Thread-safe.
 */
public record ChunkIo(boolean directIo) {
    /** Four such arrays fit in a region of G1. One of 1 MiB would take a whole region, outside the young generation. */
    private static final int MAX_CHUNK_BYTES = (512 << 10) - BLOCK_BYTES;

    /** Idle threads exit, which frees their buffers. */
    private static final ThreadLocal<ByteBuffer> BUFFER = ThreadLocal.withInitial(() -> ByteBuffer.allocate(0));

    /** Reads up to {@code maxBytes}, rounded down to whole blocks. The result is empty at the end of the file. */
    byte[] readChunk(Path file, long offset, int maxBytes) throws IOException {
        try (FileChannel channel = DirectIo.openChannel(file, directIo, StandardOpenOption.READ)) {
            ByteBuffer buffer = getBuffer(Math.clamp(maxBytes - maxBytes % BLOCK_BYTES, BLOCK_BYTES, MAX_CHUNK_BYTES));
            long endOffset = Math.min(channel.size(), offset + buffer.limit());
            while (offset + buffer.position() < endOffset) {
                if (channel.read(buffer, offset + buffer.position()) < 0 || buffer.position() % BLOCK_BYTES != 0) {
                    break;
                }
            }
            byte[] bytes = new byte[buffer.position()];
            buffer.get(0, bytes);
            return bytes;
        }
    }

    /** Writes {@code length} bytes. Unless those are whole blocks, the file then ends with them. */
    void writeChunk(Path file, long offset, byte[] bytes, int start, int length) throws IOException {
        try (FileChannel channel =
                DirectIo.openChannel(file, directIo, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            ByteBuffer buffer =
                    getBuffer(Math.ceilDiv(length, BLOCK_BYTES) * BLOCK_BYTES).put(0, bytes, start, length);
            while (buffer.hasRemaining()) {
                channel.write(buffer, offset + buffer.position());
            }
            if (length % BLOCK_BYTES != 0) {
                channel.truncate(offset + length);
            }
        }
    }

    /** Returns a buffered stream of {@code file}, which holds no descriptor between its reads. */
    InputStream openStream(Path file) {
        return new InputStream() {
            private ByteBuffer chunk = ByteBuffer.allocate(0);
            private long nextOffset;

            @Override
            public int read() throws IOException {
                return fillChunk() ? Byte.toUnsignedInt(chunk.get()) : -1;
            }

            @Override
            public int read(byte[] target, int start, int maxLength) throws IOException {
                if (maxLength > 0 && !fillChunk()) {
                    return -1;
                }
                int length = Math.min(maxLength, chunk.remaining());
                chunk.get(target, start, length);
                return length;
            }

            private boolean fillChunk() throws IOException {
                if (!chunk.hasRemaining() && nextOffset % BLOCK_BYTES == 0) {
                    chunk = ByteBuffer.wrap(readChunk(file, nextOffset, MAX_CHUNK_BYTES));
                    nextOffset += chunk.limit();
                }
                return chunk.hasRemaining();
            }
        };
    }

    /** Throws {@link CorruptionException} if a checksum within the table or blob {@code file} is wrong. */
    void verifyTableOrBlob(Path file) throws IOException {
        if (file.toString().endsWith(".blob")) {
            try (InputStream stream = openStream(file)) {
                BlobFileCheck.verifyFile(file, stream);
            }
        } else {
            TableFileCheck.verifyFile(file, directIo);
        }
    }

    private static ByteBuffer getBuffer(int sizeBytes) {
        if (BUFFER.get().capacity() < sizeBytes) {
            // Chunks grow with the rate, so the capacity doubles.
            int capacity = Integer.highestOneBit(2 * sizeBytes - 1);
            BUFFER.set(ByteBuffer.allocateDirect(capacity + BLOCK_BYTES).alignedSlice(BLOCK_BYTES));
        }
        return BUFFER.get().clear().limit(sizeBytes);
    }
}
