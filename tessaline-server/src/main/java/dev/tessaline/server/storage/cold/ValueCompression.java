package dev.tessaline.server.storage.cold;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.format.RowCodec;
import dev.tessaline.server.system.CLibrary;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the value of a row of {@link ColdFamily#LARGE_VALUES} before RocksDB gets it, from data format 6. Blob files cannot
 * be ingested, so a move would otherwise decompress and compress each value. It uses the Zstandard in RocksDB's library. Thread-safe.
 */
final class ValueCompression {
    private static final int LEVEL = 1;
    private static final int MAX_IDLE_CONTEXT_COUNT = 4;

    private static final FunctionDescriptor CODEC =
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG);
    private static final MethodHandle COMPRESS =
            RocksFunctions.linkFunction("ZSTD_compressCCtx", CODEC.appendArgumentLayouts(JAVA_INT));
    private static final MethodHandle DECOMPRESS = RocksFunctions.linkFunction("ZSTD_decompressDCtx", CODEC);
    private static final ContextPool COMPRESSION_CONTEXTS = new ContextPool("CCtx");
    private static final ContextPool DECOMPRESSION_CONTEXTS = new ContextPool("DCtx");

    /** Creating a context costs about as much as using it on 4 KiB. */
    private record ContextPool(MethodHandle constructor, MethodHandle destructor, Queue<Long> idleContexts) {
        ContextPool(String type) {
            this(
                    RocksFunctions.linkFunction("ZSTD_create" + type, FunctionDescriptor.of(JAVA_LONG)),
                    RocksFunctions.linkFunction("ZSTD_free" + type, FunctionDescriptor.of(JAVA_LONG, JAVA_LONG)),
                    new ArrayBlockingQueue<>(MAX_IDLE_CONTEXT_COUNT));
        }

        long takeContext() {
            Long idleContext = idleContexts.poll();
            long context = idleContext != null ? idleContext : (Long) CLibrary.invoke(constructor);
            if (context == 0) {
                throw new OutOfMemoryError("cannot allocate a Zstandard context");
            }
            return context;
        }

        void releaseContext(long context) {
            if (!idleContexts.offer(context)) {
                var _ = CLibrary.invoke(destructor, context);
            }
        }
    }

    private ValueCompression() {}

    /** Returns {@code row} itself if it is compressed already, or would not shrink. */
    static byte[] compressRow(byte[] row) {
        if (RowCodec.isCompressed(row)) {
            return row;
        }
        int headerBytes = RowCodec.getHeaderBytes(row);
        int valueLength = row.length - headerBytes;
        int frameOffset = headerBytes + Integer.BYTES;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment value = copyToNative(row, headerBytes, row.length, arena);
            MemorySegment frame = arena.allocate(valueLength - Integer.BYTES);
            long frameLength = callCodec(true, frame, value);
            if (frameLength < 0) {
                return row;
            }
            byte[] compressedRow = new byte[frameOffset + (int) frameLength];
            ByteBuffer.wrap(compressedRow).put(row, 0, headerBytes).putInt(valueLength);
            RowCodec.markCompressed(compressedRow);
            MemorySegment.copy(frame, JAVA_BYTE, 0, compressedRow, frameOffset, (int) frameLength);
            return compressedRow;
        }
    }

    /** Returns the value of the compressed row in the first {@code rowLength} bytes of {@code row}, or null if that is invalid. */
    static byte @Nullable [] decompressValue(byte[] row, int rowLength) {
        int headerBytes = RowCodec.getHeaderBytes(row);
        int valueLength = Math.clamp(ByteBuffer.wrap(row).getInt(headerBytes), 0, VersionedValue.MAX_VALUE_BYTES);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment value = arena.allocate(valueLength);
            MemorySegment frame = copyToNative(row, headerBytes + Integer.BYTES, rowLength, arena);
            return callCodec(false, value, frame) == valueLength ? value.toArray(JAVA_BYTE) : null;
        }
    }

    /** A call with heap arrays would delay every collection for its duration. */
    private static MemorySegment copyToNative(byte[] bytes, int start, int end, Arena arena) {
        return arena.allocateFrom(JAVA_BYTE, MemorySegment.ofArray(bytes), JAVA_BYTE, start, end - start);
    }

    /** Returns the length of the output, or a negative error code. */
    private static long callCodec(boolean compresses, MemorySegment output, MemorySegment input) {
        ContextPool pool = compresses ? COMPRESSION_CONTEXTS : DECOMPRESSION_CONTEXTS;
        long context = pool.takeContext();
        try {
            return compresses
                    ? (long) COMPRESS.invokeExact(context, output, output.byteSize(), input, input.byteSize(), LEVEL)
                    : (long) DECOMPRESS.invokeExact(context, output, output.byteSize(), input, input.byteSize());
        } catch (Throwable e) {
            throw new IllegalStateException("a call to Zstandard failed", e);
        } finally {
            pool.releaseContext(context);
        }
    }
}
