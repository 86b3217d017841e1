package dev.tessaline.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FrameCopierTest {
    private static final int VALUE_BYTES = 1 << 20;

    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    private final FrameCopier copier = new FrameCopier(allocator);
    private final LocalProcess process = new LocalProcess(1, () -> 0);

    private record ValueMessage(List<byte[]> values) implements Message {
        @Override
        public int getType() {
            return TextMessage.TYPE;
        }

        @Override
        public void encode(WireWriter writer) {
            for (byte[] value : values) {
                writer.writeVarInt(value.length);
                writer.writeImmutable(value);
                writer.writeString("trailer");
            }
        }
    }

    /** Only the first large value of a frame stays external. The writer is reused, as in a pool. */
    @Test
    void framesWithExternalValuesHaveTheBytesOfThoseWithout() {
        var writer = new WireWriter(16, VALUE_BYTES);
        for (List<byte[]> values : List.of(
                List.of(createValue(1)), List.of(new byte[3], createValue(2), createValue(3)), List.of(new byte[3]))) {
            byte[] expected = encodeFrame(new WireWriter(), values).toByteArray();

            ByteBuf frame = copier.copyFrame(encodeFrame(writer, values), 0);

            assertThat(Arrays.mismatch(ByteBufUtil.getBytes(frame), expected)).isEqualTo(-1);
            frame.release();
        }
        copier.releaseLastValue();
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }

    @Test
    void framesOfOneValueShareItsMemoryUntilTheLastIsReleased() {
        List<byte[]> values = List.of(createValue(1));
        List<ByteBuf> frames = Stream.generate(
                        () -> copier.copyFrame(encodeFrame(new WireWriter(16, VALUE_BYTES), values), 0))
                .limit(3)
                .toList();
        copier.releaseLastValue();

        for (ByteBuf frame : frames) {
            assertThat(allocator.metric().usedDirectMemory()).isBetween((long) VALUE_BYTES, VALUE_BYTES + 4096L);
            frame.release();
        }
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }

    private WireWriter encodeFrame(WireWriter writer, List<byte[]> values) {
        FrameCodec.beginFrame(writer, process.createStamp(), process.getFeatureLevel());
        FrameCodec.appendMessage(writer, new TextMessage("earlier"));
        FrameCodec.appendMessage(writer, new ValueMessage(values));
        FrameCodec.finishFrame(writer);
        return writer;
    }

    private static byte[] createValue(long seed) {
        byte[] value = new byte[VALUE_BYTES];
        new Random(seed).nextBytes(value);
        return value;
    }
}
