package dev.tessaline.server.storage.memory;

import static dev.tessaline.server.system.CLibrary.invoke;
import static dev.tessaline.server.system.CLibrary.link;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/** Allocates large zeroed buffers whose pages become resident only when used; an {@link Arena} would touch them all. */
@SuppressWarnings("restricted") // The C library returns memory without a size.
public final class NativeMemory {
    public static final int CACHE_LINE_BYTES = 64;
    public static final long HUGE_PAGE_BYTES = 2L << 20;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_POPULATE_WRITE = 23;
    private static final MethodHandle CALLOC =
            link("calloc", FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG));
    private static final MethodHandle FREE = link("free", FunctionDescriptor.ofVoid(ValueLayout.ADDRESS));
    private static final MethodHandle MADVISE = link(
            "madvise",
            FunctionDescriptor.of(
                    ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));

    private NativeMemory() {}

    /** Returns a buffer that is aligned to a huge page, and is freed when {@code arena} closes. */
    public static MemorySegment allocate(long sizeBytes, Arena arena) throws IOException {
        var pointer = (MemorySegment) invoke(CALLOC, 1L, sizeBytes + HUGE_PAGE_BYTES);
        if (pointer.address() == 0) {
            throw new IOException("cannot allocate %d bytes for storage; lower --memory".formatted(sizeBytes));
        }
        MemorySegment memory = pointer.reinterpret(sizeBytes + HUGE_PAGE_BYTES, arena, _ -> invoke(FREE, pointer))
                .asSlice(Math.floorMod(-pointer.address(), HUGE_PAGE_BYTES), sizeBytes);
        // Huge pages spare each random read a TLB miss. This is only advice, so its result does not matter.
        invoke(MADVISE, memory, sizeBytes, MADV_HUGEPAGE);
        return memory;
    }

    /**
     * Makes one huge page of {@code memory} resident without changing its contents. The call holds the lock of the address
     * space, so a longer range would stall every thread that maps memory.
     */
    public static void populatePage(MemorySegment memory, long offset) {
        invoke(
                MADVISE,
                memory.asSlice(offset),
                Math.min(HUGE_PAGE_BYTES, memory.byteSize() - offset),
                MADV_POPULATE_WRITE);
    }

    /** Returns a view that the caller must not use after {@code memory} is freed. A checked view costs two atomic operations per checksum. */
    public static ByteBuffer createUnscopedView(MemorySegment memory) {
        return MemorySegment.ofAddress(memory.address())
                .reinterpret(memory.byteSize())
                .asByteBuffer();
    }
}
