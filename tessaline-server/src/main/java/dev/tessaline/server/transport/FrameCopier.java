package dev.tessaline.server.transport;

import dev.tessaline.core.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/**
 * Copies frames to direct memory. The stores of one large value go to its replicas in the same loop turn, so their frames share one
 * copy of it. Confined to one event loop.
 */
final class FrameCopier {
    private final ByteBufAllocator allocator;
    private byte @Nullable [] lastValue;
    private ByteBuf lastValueCopy = Unpooled.EMPTY_BUFFER;

    FrameCopier(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    /** Returns {@code frame} without its first {@code sentBytes}, which must not extend into an external array. */
    @SuppressWarnings("ReferenceEquality") // The stores of one value refer to one array.
    ByteBuf copyFrame(WireWriter frame, int sentBytes) {
        WireWriter.ExternalArray external = frame.findExternalArray();
        if (external == null) {
            return copyRange(frame.getBuffer(), sentBytes, frame.size());
        }
        if (external.bytes() != lastValue) {
            releaseLastValue();
            lastValueCopy = copyRange(external.bytes(), 0, external.bytes().length);
            lastValue = external.bytes();
        }
        return allocator
                .compositeDirectBuffer()
                .addComponents(
                        true,
                        copyRange(frame.getBuffer(), sentBytes, external.offset()),
                        lastValueCopy.retainedDuplicate(),
                        copyRange(frame.getBuffer(), external.offset(), frame.size()));
    }

    /** Call it at the end of each turn. The frames that share the copy keep it. */
    void releaseLastValue() {
        if (lastValue != null) {
            lastValue = null;
            lastValueCopy.release();
            lastValueCopy = Unpooled.EMPTY_BUFFER;
        }
    }

    private ByteBuf copyRange(byte[] source, int startOffset, int endOffset) {
        return allocator.ioBuffer(endOffset - startOffset).writeBytes(source, startOffset, endOffset - startOffset);
    }
}
