package dev.tessaline.server.resp.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.server.storage.ChildJvm;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Writes replies to a client that reads nothing. The test advances the channel's time. */
class ReplyWriterTest {
    /** A connection stops reading at this much. */
    private static final long CONNECTION_LIMIT_BYTES = 64 << 20;

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final BufferBudget.Account account = new BufferBudget(256 << 20, 10).openAccount(this::recordResume);
    private long usedBytesAtResume = Long.MAX_VALUE;

    /** Nothing else tells a pipeline that other connections have released memory. */
    @Test
    void slowReaderIsResumedPeriodically() {
        writeUnreadValues(100_000);

        for (int count = 0; count < 3; count++) {
            usedBytesAtResume = Long.MAX_VALUE;
            advanceTime(1);

            assertThat(usedBytesAtResume).isEqualTo(account.getUsedBytes());
        }
    }

    @Test
    @Tag("slow")
    void connectionIsResumedOnceThePaddingOfItsRepliesIsFreed(@TempDir Path directory) throws Exception {
        runWithPadding(directory, 3);
    }

    @Test
    @Tag("slow")
    @ExpectedToFail(
            value = "the padding of unread replies counts towards the limit of a connection until a timer frees it",
            withExceptions = AssertionError.class)
    void paddingOfUnreadRepliesNeverStopsAConnection(@TempDir Path directory) throws Exception {
        runWithPadding(directory, 0);
    }

    private static void runWithPadding(Path directory, int rateCheckCount) throws Exception {
        ChildJvm.runMain(
                ReplyWriterTest.class,
                "384m",
                Map.of("JAVA_TOOL_OPTIONS", "-XX:+UseZGC"),
                directory,
                Integer.toString(rateCheckCount));
    }

    /** The values have 40 MiB, and take pages of 80 MiB. */
    public static void main(String[] arguments) {
        int rateCheckCount = Integer.parseInt(arguments[1]);
        var test = new ReplyWriterTest();
        test.writeUnreadValues(2 << 20);
        long initialBytes = test.account.getUsedBytes();
        if (rateCheckCount == 0) {
            assertThat(initialBytes).isLessThan(CONNECTION_LIMIT_BYTES);
            return;
        }

        test.advanceTime(rateCheckCount);

        assertThat(initialBytes).isGreaterThan(CONNECTION_LIMIT_BYTES);
        assertThat(test.usedBytesAtResume).isLessThan(CONNECTION_LIMIT_BYTES);
    }

    private void recordResume() {
        usedBytesAtResume = account.getUsedBytes();
    }

    private void writeUnreadValues(int valueBytes) {
        channel.freezeTime();
        var writer = new ReplyWriter(channel, account, new ReplyEncoder(), 64 << 10);
        channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
        for (int count = 0; count < 20; count++) {
            writer.writeReply(Reply.ofBytes(new byte[valueBytes]));
        }
        writer.flush();
    }

    private void advanceTime(int rateCheckCount) {
        for (int count = 0; count < rateCheckCount; count++) {
            channel.advanceTimeBy(250, TimeUnit.MILLISECONDS);
            channel.runScheduledPendingTasks();
        }
    }
}
