package dev.tessaline.core.repair.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.repair.persistence.ChangeLogGaps;
import dev.tessaline.core.repair.protocol.CopyProtocol.ChangeCheckReply;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.store.RecordStore;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChangeLogServerTest {
    private static final int BUFFER_BYTES = 2048;
    private static final int WRITE_COUNT = 100;
    private static final long FIRST_UNSEEN_WRITE = 90;

    /** Runs the commit thread's appends before each single read of the control loop in turn. */
    @Test
    void noCursorPassesAnUnlistedWriteWhereverAppendsInterruptASearch() {
        int listedCount = 0;
        for (int readIndex = 0; readIndex < 30; readIndex++) {
            for (int appendCount = 0; appendCount <= 64; appendCount++) {
                ChangeCheckReply reply = answerInterruptedCheck(readIndex, appendCount);
                if (reply.next() != null) {
                    listedCount++;
                    assertThat(reply.fingerprints())
                            .as("%d appends before read %d", appendCount, readIndex)
                            .containsExactlyElementsOf(LongStream.range(
                                            FIRST_UNSEEN_WRITE, reply.next().position())
                                    .boxed()
                                    .toList());
                }
            }
        }
        assertThat(listedCount).isPositive();
    }

    /** Write n has n for its fingerprint and its position. */
    private static ChangeCheckReply answerInterruptedCheck(int readIndex, int appendCount) {
        RecentWrites writes = new RecentWrites(BUFFER_BYTES) {
            private int readCount;

            @Override
            long getPosition(long number) {
                if (readCount++ == readIndex && getWriteCount() == WRITE_COUNT) {
                    appendWrites(this, appendCount);
                }
                return super.getPosition(number);
            }
        };
        long[] timeNanos = {0};
        var feed = new ChangeLogServer(
                createStub(
                        RecordStore.class,
                        Map.of("getChangeCursor", () -> new ChangeCursor(1, writes.getWriteCount()))),
                new ChangeLogGaps(createStub(MetadataStore.class, Map.of("load", TreeMap::new))),
                createStub(Clock.class, Map.of("getTimeNanos", () -> timeNanos[0])),
                RepairSettings.DEFAULT,
                writes);
        appendWrites(writes, WRITE_COUNT - 5);
        feed.markNewChanges();
        appendWrites(writes, 5);
        timeNanos[0] += RepairSettings.DEFAULT.polling().interval().toNanos();
        return feed.answerChangeCheck(new ChangeCursor(1, FIRST_UNSEEN_WRITE), RangeSet.ALL);
    }

    private static void appendWrites(RecentWrites writes, int count) {
        for (long number = writes.getWriteCount(), end = number + count; number < end; number++) {
            writes.onWrite(0, number, number, number);
        }
    }

    /** Every method without an entry in {@code results} returns null. */
    private static <T> T createStub(Class<T> type, Map<String, Supplier<?>> results) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, _) ->
                        results.getOrDefault(method.getName(), () -> null).get()));
    }
}
