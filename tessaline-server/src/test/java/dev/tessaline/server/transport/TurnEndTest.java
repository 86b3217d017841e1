package dev.tessaline.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.Lane;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** When a loop that has sent a frame consults its {@link TurnPacer}, and so may sleep. */
class TurnEndTest {
    /** More than the tasks that lie between a send and its flush. */
    private static final int CHAINED_TASK_COUNT = 10;

    private final long testStartNanos = System.nanoTime();
    private final CompletableFuture<Long> turnStartAtSend = new CompletableFuture<>();
    private final CompletableFuture<Long> turnStartAtLastTask = new CompletableFuture<>();
    private final CompletableFuture<Long> turnStartAfterPoll = new CompletableFuture<>();

    @Test
    void turnEndsOnlyAfterTheTasksThatWereAddedDuringIt() throws Exception {
        try (var receiver = new TestPeer(TestPeer.findFreePort(), 1, "secret");
                var sender = new TestPeer(TestPeer.findFreePort(), 1, "secret")) {
            sender.send(Lane.DATA, receiver.address, "request");
            assertThat(sender.takeText()).isEqualTo("reply to 7");
            var loop = (NettyEventLoop) sender.getLoop(Lane.DATA);

            loop.execute(() -> {
                turnStartAtSend.complete(getTurnStartNanos(loop));
                sender.send(Lane.DATA, receiver.address, "text");
                chainTasks(loop, CHAINED_TASK_COUNT);
            });

            long laterTurnStartNanos = turnStartAfterPoll.get(30, TimeUnit.SECONDS);
            assertThat(turnStartAtLastTask.join()).isEqualTo(turnStartAtSend.join());
            assertThat(laterTurnStartNanos).isGreaterThan(turnStartAtSend.join());
        }
    }

    /** Each task adds the next, as reads from the disk do while they keep completing. */
    private void chainTasks(NettyEventLoop loop, int remainingCount) {
        if (remainingCount > 0) {
            loop.execute(() -> chainTasks(loop, remainingCount - 1));
        } else {
            turnStartAtLastTask.complete(getTurnStartNanos(loop));
            // A timer runs in the next iteration of the loop at the earliest.
            loop.schedule(Duration.ZERO, () -> turnStartAfterPoll.complete(getTurnStartNanos(loop)));
        }
    }

    /** Given an earlier time, a pacer without load keeps its state and returns the distance to the start of its turn. */
    private long getTurnStartNanos(NettyEventLoop loop) {
        return loop.getPacer().finishTurn(testStartNanos);
    }
}
