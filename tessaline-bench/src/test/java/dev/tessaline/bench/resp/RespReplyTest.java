package dev.tessaline.bench.resp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.ring.NodeAddress;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RespReplyTest {
    private static final byte[] SLOTS =
            "*1\r\n*3\r\n:0\r\n:16383\r\n*3\r\n$8\r\n10.0.0.1\r\n:7379\r\n$-1\r\n".getBytes(StandardCharsets.US_ASCII);

    @Test
    void decodesSlotMapOnlyWhenComplete() {
        for (int length = 0; length < SLOTS.length; length++) {
            assertThat(RespReply.decode(Unpooled.wrappedBuffer(SLOTS, 0, length), 0))
                    .isNull();
        }
        SlotMap slotMap = SlotMap.parse(RespReply.decode(Unpooled.wrappedBuffer(SLOTS), 0));
        assertThat(slotMap.getNodes(16_383)).containsExactly(new NodeAddress("10.0.0.1", 7379));
    }

    @Test
    void mutatedInputIsDecodedOrRejectedWithIllegalArgument() {
        SplittableRandom random = new SplittableRandom(1);
        int rejectedCount = 0;
        for (int trial = 0; trial < 20_000; trial++) {
            byte[] input = SLOTS.clone();
            input[random.nextInt(input.length)] = SLOTS[random.nextInt(input.length)];
            input[random.nextInt(input.length)] = (byte) random.nextInt();
            try {
                RespReply.decode(Unpooled.wrappedBuffer(input), 0);
            } catch (IllegalArgumentException _) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(1000, 19_000);
    }

    @Test
    void measuresValuesOnlyWhenCompleteAndOfTheExpectedShape() {
        byte[] reply = "*3\r\n$2\r\n\r\n\r\n$-1\r\n$0\r\n\r\n".getBytes(StandardCharsets.US_ASCII);
        for (int limit = 0; limit < reply.length; limit++) {
            assertThat(ValueReplies.measureReply(reply, 0, limit, 3)).isEqualTo(ValueReplies.INCOMPLETE);
        }
        assertThat(ValueReplies.measureReply(reply, 0, reply.length, 3)).isEqualTo(reply.length);
        assertThat(ValueReplies.measureReply(reply, 4, reply.length, 1)).isEqualTo(8);
        assertThat(ValueReplies.measureReply(reply, 0, reply.length, 2)).isEqualTo(ValueReplies.OTHER_SHAPE);
        assertThat(ValueReplies.measureReply(reply, 0, reply.length, 1)).isEqualTo(ValueReplies.OTHER_SHAPE);
        assertThat(ValueReplies.measureReply(SLOTS, 4, SLOTS.length, 3)).isEqualTo(ValueReplies.OTHER_SHAPE);
    }

    @Test
    void rejectsDeepNesting() {
        ByteBuf input = Unpooled.copiedBuffer("*1\r\n".repeat(1000), StandardCharsets.US_ASCII);
        assertThatThrownBy(() -> RespReply.decode(input, 0)).hasMessageContaining("depth 9");
    }
}
