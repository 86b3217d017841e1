package dev.tessaline.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
    private static final int LARGE_BYTES = 9 << 20;
    private static final int PREFIX_BYTES = 1000;

    private final LargeFrameBudget budget = new LargeFrameBudget(2L * LARGE_BYTES - 1);
    private int dropCount;
    private final EmbeddedChannel first = new EmbeddedChannel(new FrameDecoder(budget, () -> dropCount++));
    private final EmbeddedChannel second = new EmbeddedChannel(new FrameDecoder(budget, () -> dropCount++));

    @AfterEach
    void closeChannels() {
        assertThat(first.finishAndReleaseAll()).as("unread frames").isFalse();
        assertThat(second.finishAndReleaseAll()).as("unread frames").isFalse();
    }

    @Test
    void skipsOnlyTheLargeFrameThatExceedsTheBudget() {
        ByteBuf frame = createFrame(LARGE_BYTES);
        first.writeInbound(frame.readRetainedSlice(PREFIX_BYTES));

        second.writeInbound(Unpooled.wrappedBuffer(createFrame(LARGE_BYTES), createFrame(100)));
        assertNextFrame(second, 100);

        first.writeInbound(frame);
        assertNextFrame(first, LARGE_BYTES);
        second.writeInbound(createFrame(LARGE_BYTES));
        assertNextFrame(second, LARGE_BYTES);
        assertThat(dropCount).isEqualTo(1);
    }

    @Test
    void closedConnectionReleasesItsPartialFrame() {
        first.writeInbound(createFrame(LARGE_BYTES).slice(0, PREFIX_BYTES));
        first.finishAndReleaseAll();

        second.writeInbound(createFrame(LARGE_BYTES));

        assertNextFrame(second, LARGE_BYTES);
    }

    private static ByteBuf createFrame(int sizeBytes) {
        ByteBuf frame = Unpooled.buffer(sizeBytes).writeInt(sizeBytes - Integer.BYTES);
        while (frame.isWritable()) {
            frame.writeInt(frame.writerIndex());
        }
        return frame;
    }

    private static void assertNextFrame(EmbeddedChannel channel, int sizeBytes) {
        ByteBuf frame = channel.readInbound();
        assertThat(frame).isEqualTo(createFrame(sizeBytes));
        frame.release();
    }
}
