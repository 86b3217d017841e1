package dev.tessaline.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LogQueueTest {
    private static final int CAPACITY_BYTES = 1000;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final Destination destination = new Destination();
    private final LogQueue queue = LogQueue.start(destination, CAPACITY_BYTES, this::reportDrops);
    private final PrintStream stream = new PrintStream(queue, true, UTF_8);

    /** A non-blocking channel that accepts three bytes per write, and fails each write of a line that starts with '!'. */
    private static final class Destination implements WritableByteChannel {
        final ByteArrayOutputStream received = new ByteArrayOutputStream();
        volatile boolean full;

        @Override
        public int write(ByteBuffer source) throws IOException {
            if (source.get(0) == '!') {
                throw new IOException("No space left on device");
            }
            int byteCount = full ? 0 : Math.min(3, source.remaining());
            IntStream.range(0, byteCount).forEach(_ -> received.write(source.get()));
            return byteCount;
        }

        @Override
        public boolean isOpen() {
            return true;
        }

        @Override
        public void close() {}
    }

    @Test
    void keepsTheOldestLinesWhileTheDestinationIsFullAndThenReportsTheOthers() throws InterruptedException {
        destination.full = true;
        List<String> lines =
                IntStream.range(1000, 2000).mapToObj(index -> "line " + index).toList();

        lines.forEach(stream::println);
        assertThat(queue.awaitEmpty(Duration.ofMillis(50))).isFalse();
        destination.full = false;

        List<String> received = awaitLines();
        int keptCount = received.size() - 1;
        assertThat(keptCount).isBetween(10, CAPACITY_BYTES / "line 1000\n".length());
        assertThat(received).startsWith(lines.subList(0, keptCount).toArray(String[]::new));
        assertThat(received.getLast()).isEqualTo("dropped " + (lines.size() - keptCount));

        stream.println("later");
        assertThat(awaitLines()).hasSize(keptCount + 2).endsWith("later");
    }

    @Test
    void truncatesALineThatExceedsTheCapacity() throws InterruptedException {
        stream.println("x".repeat(2 * CAPACITY_BYTES));
        stream.println("next");

        assertThat(awaitLines()).containsExactly("x".repeat(CAPACITY_BYTES / 2), "next");
    }

    @Test
    void continuesAfterAFailedWrite() throws InterruptedException {
        stream.print("first\n!second\nthird\n");

        assertThat(awaitLines()).containsExactly("first", "third");
    }

    private List<String> awaitLines() throws InterruptedException {
        assertThat(queue.awaitEmpty(TIMEOUT)).isTrue();
        return destination.received.toString(UTF_8).lines().toList();
    }

    private void reportDrops(long lineCount) {
        stream.println("dropped " + lineCount);
    }
}
