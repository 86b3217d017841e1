package dev.tessaline.server.resp.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.server.resp.protocol.BufferBudget;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class InputQueueTest {
    private static final int BUDGET_BYTES = 24 << 20;
    private static final int READ_BYTES = 64 << 10;

    private final BufferBudget budget = new BufferBudget(BUDGET_BYTES, 10_000);

    @BeforeEach
    void fillBudgetWithCommands() {
        budget.openAccount(() -> {}).reserve(BUDGET_BYTES);
    }

    @Test
    void readsAWholePipelineAheadWhileCommandsOfOtherClientsFillTheBudget() {
        assertThat(readAhead(createQueue())).isEqualTo(1 << 20);
    }

    @Test
    void connectionsShareASixteenthOfAFullBudget() {
        InputQueue first = createQueue();
        InputQueue third = createQueue();

        assertThat(readAhead(first) + readAhead(createQueue())).isEqualTo(BUDGET_BYTES / 16);
        assertThat(readAhead(third)).isZero();

        first.clear();

        assertThat(readAhead(third)).isEqualTo(1 << 20);
    }

    @Test
    void readsAheadOnlyOnceTheParserStandsStill() {
        var loop = new ManualLoop();
        var queue = new InputQueue(budget, loop, () -> {});
        queue.add(Unpooled.wrappedBuffer(new byte[READ_BYTES]), 0, 0);
        assertThat(readAhead(queue)).isZero();

        loop.timeNanos += Duration.ofMillis(200).toNanos();
        loop.runTurn();

        assertThat(readAhead(queue)).isEqualTo(1 << 20);
    }

    /** Returns a queue whose parser is waiting within its first input. */
    private InputQueue createQueue() {
        var queue = new InputQueue(budget, new ManualLoop(), () -> {});
        queue.enableReadAhead();
        queue.add(Unpooled.wrappedBuffer(new byte[READ_BYTES]), 0, 0);
        return queue;
    }

    /** Returns the number of bytes that {@code queue} accepted. */
    private static int readAhead(InputQueue queue) {
        int byteCount = 0;
        for (; queue.canReadAhead(); byteCount += READ_BYTES) {
            queue.add(Unpooled.wrappedBuffer(new byte[READ_BYTES]), 0, 0);
        }
        return byteCount;
    }
}
