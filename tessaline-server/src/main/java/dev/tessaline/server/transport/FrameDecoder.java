package dev.tessaline.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import org.jspecify.annotations.Nullable;

/**
 * Splits the input of a peer connection into frames. A large frame is assembled in a buffer of its exact size, or skipped
 * if the node's {@link LargeFrameBudget} is exhausted, which its sender sees as message loss. Confined to the channel's loop.
 */
final class FrameDecoder extends LengthFieldBasedFrameDecoder {
    private final LargeFrameBudget budget;
    private final Runnable dropListener;
    private @Nullable ByteBuf largeFrame;
    private int remainingLargeFrameBytes;

    FrameDecoder(LargeFrameBudget budget, Runnable dropListener) {
        super(FrameCodec.MAX_FRAME_BYTES, 0, Integer.BYTES);
        this.budget = budget;
        this.dropListener = dropListener;
    }

    /** Returns the size of the frame that {@code input} starts with, or 0 unless it is complete and not large. */
    static int measureSmallFrame(ByteBuf input) {
        if (input.readableBytes() < Integer.BYTES) {
            return 0;
        }
        long sizeBytes = Integer.BYTES + input.getUnsignedInt(input.readerIndex());
        return sizeBytes <= input.readableBytes() && sizeBytes < LargeFrameBudget.MIN_FRAME_BYTES ? (int) sizeBytes : 0;
    }

    boolean hasPartialFrame() {
        return isWithinLargeFrame() || actualReadableBytes() > 0;
    }

    boolean isAssemblingLargeFrame() {
        return largeFrame != null;
    }

    /** Returns whether a large frame is being assembled or skipped. */
    boolean isWithinLargeFrame() {
        return remainingLargeFrameBytes > 0;
    }

    @Override
    protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf input) throws Exception {
        if (remainingLargeFrameBytes == 0) {
            if (input.readableBytes() < Integer.BYTES) {
                return null;
            }
            long sizeBytes = Integer.BYTES + input.getUnsignedInt(input.readerIndex());
            if (sizeBytes < LargeFrameBudget.MIN_FRAME_BYTES || sizeBytes > FrameCodec.MAX_FRAME_BYTES) {
                return super.decode(context, input);
            }
            startLargeFrame(context, (int) sizeBytes);
        }
        ByteBuf part = input.readSlice(Math.min(input.readableBytes(), remainingLargeFrameBytes));
        remainingLargeFrameBytes -= part.readableBytes();
        if (largeFrame != null) {
            largeFrame.writeBytes(part);
        }
        return remainingLargeFrameBytes == 0 ? takeLargeFrame() : null;
    }

    private void startLargeFrame(ChannelHandlerContext context, int sizeBytes) {
        remainingLargeFrameBytes = sizeBytes;
        if (budget.tryReserve(sizeBytes, 0)) {
            largeFrame = context.alloc().ioBuffer(sizeBytes, sizeBytes);
        } else {
            dropListener.run();
        }
    }

    private @Nullable ByteBuf takeLargeFrame() {
        ByteBuf frame = largeFrame;
        if (frame != null) {
            budget.release(frame.maxCapacity());
            largeFrame = null;
        }
        return frame;
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        ByteBuf frame = takeLargeFrame();
        if (frame != null) {
            frame.release();
        }
    }
}
