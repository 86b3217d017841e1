package dev.tessaline.server.jsonlines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.server.client.ClientSettings;
import dev.tessaline.server.client.ClusterIdentity;
import dev.tessaline.server.client.FakeNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(25)
class ReadAheadStreamTest {
    @Test
    void anImportReadsItsInputWhileItWaits() throws IOException {
        var inputEnded = new CountDownLatch(1);
        var input = new ByteArrayInputStream(new byte[4 << 20]) {
            @Override
            public synchronized int read(byte[] buffer, int offset, int length) {
                if (available() == 0) {
                    inputEnded.countDown();
                }
                return super.read(buffer, offset, length);
            }
        };
        try (var node = new FakeNode(_ -> {
            inputEnded.await();
            return "-ERR the input has ended";
        })) {
            var settings =
                    new TransferSettings(List.of(node.getAddress()), ClientSettings.DEFAULT, 1, new ClusterIdentity());

            assertThatThrownBy(() -> Importer.importRecords(settings, input, new TransferProgress()))
                    .hasMessageContaining("the input has ended");
        }
    }

    @Test
    void anInputBeyondTheCapacityArrivesUnchanged() throws IOException {
        byte[] bytes = new byte[1_000_003];
        new SplittableRandom(1).nextBytes(bytes);

        try (var stream = new ReadAheadStream(new ByteArrayInputStream(bytes), 200_000)) {
            assertThat(stream.readAllBytes()).isEqualTo(bytes);
            assertThat(stream.read()).isEqualTo(-1);
        }
    }

    @Test
    void aFailureFollowsTheBytesBeforeIt() throws IOException {
        InputStream closedStream = InputStream.nullInputStream();
        closedStream.close();
        var input = new SequenceInputStream(new ByteArrayInputStream(new byte[] {-1, 2}), closedStream);

        try (var stream = new ReadAheadStream(input, 200_000)) {
            assertThat(stream.read()).isEqualTo(255);
            assertThat(stream.read()).isEqualTo(2);
            assertThatThrownBy(stream::read).isInstanceOf(IOException.class).hasMessage("Stream closed");
        }
    }
}
