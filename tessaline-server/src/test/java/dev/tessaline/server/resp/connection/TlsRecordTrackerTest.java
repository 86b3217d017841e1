package dev.tessaline.server.resp.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TlsRecordTrackerTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5, 7, 305, 615})
    void findsTheEndOfEachRecordInChunksOfAnySize(int chunkBytes) {
        ByteBuffer records = ByteBuffer.allocate(615);
        for (int length : List.of(300, 0, 300)) {
            records.put(new byte[] {23, 3, 3}).putShort((short) length).put(new byte[length]);
        }
        var tracker = new TlsRecordTracker();
        var channel = new EmbeddedChannel(tracker);

        for (int offset = 0; offset < records.capacity(); offset += chunkBytes) {
            int end = Math.min(offset + chunkBytes, records.capacity());
            channel.writeInbound(Unpooled.wrappedBuffer(records.array(), offset, end - offset));

            assertThat(tracker.hasPartialRecord())
                    .isEqualTo(!List.of(305, 310, 615).contains(end));
            assertThat(tracker.pollInput()).isTrue();
            assertThat(tracker.pollInput()).isFalse();
        }
        channel.finishAndReleaseAll();
    }
}
