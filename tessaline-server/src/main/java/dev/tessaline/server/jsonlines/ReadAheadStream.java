package dev.tessaline.server.jsonlines;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Reads its source on another thread, so that a pause of the one consumer does not stop the writer of a pipe. It leaves the source open. */
final class ReadAheadStream extends InputStream {
    private static final int CHUNK_BYTES = 64 << 10;

    /** Bounds the number of chunks from a source that returns few bytes at a time. */
    private static final int MIN_CHARGED_BYTES = 256;

    /** An empty chunk is the last one. */
    private final BlockingQueue<ByteBuffer> chunks = new LinkedBlockingQueue<>();

    private final Semaphore freeBytes;
    private final Thread reader;

    /** Is cleared only at the end of the source, so that no failure looks like that end. */
    private volatile @Nullable IOException failure = new IOException("reading stopped before the end of the input");

    private ByteBuffer chunk = ByteBuffer.allocate(0);
    private boolean ended;

    /** {@code capacityBytes} must be at least 64 KiB. */
    ReadAheadStream(InputStream source, int capacityBytes) {
        freeBytes = new Semaphore(capacityBytes);
        reader = Thread.ofPlatform().daemon().name("import-reader").start(() -> readSource(source));
    }

    @Override
    public int read() throws IOException {
        return awaitBytes() ? Byte.toUnsignedInt(chunk.get()) : -1;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        if (length > 0 && !awaitBytes()) {
            return -1;
        }
        int byteCount = Math.min(length, chunk.remaining());
        chunk.get(buffer, offset, byteCount);
        return byteCount;
    }

    @Override
    public void close() {
        reader.interrupt();
    }

    /** Returns false at the end of the source. */
    private boolean awaitBytes() throws IOException {
        if (!ended && !chunk.hasRemaining()) {
            try {
                chunk = chunks.take();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while waiting for input");
            }
            freeBytes.release(Math.max(MIN_CHARGED_BYTES, chunk.remaining()));
            ended = !chunk.hasRemaining();
        }
        IOException cause = ended ? failure : null;
        if (cause != null) {
            throw cause;
        }
        return !ended;
    }

    private void readSource(InputStream source) {
        byte[] buffer = new byte[CHUNK_BYTES];
        try {
            for (int byteCount = source.read(buffer); byteCount > 0; byteCount = source.read(buffer)) {
                freeBytes.acquire(Math.max(MIN_CHARGED_BYTES, byteCount));
                chunks.add(ByteBuffer.wrap(Arrays.copyOf(buffer, byteCount)));
            }
            failure = null;
        } catch (IOException cause) {
            failure = cause;
        } catch (InterruptedException _) {
            // The consumer has closed this stream.
        } finally {
            chunks.add(ByteBuffer.allocate(0));
        }
    }
}
