package dev.tessaline.server.resp.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
    private static final int CAPACITY = 10;
    private final ManualLoop loop = new ManualLoop();
    private final AdmissionQueue queue = new AdmissionQueue(CAPACITY);
    private final List<String> outcomes = new ArrayList<>();

    @BeforeEach
    void fillQueue() {
        assertThat(queue.tryAcquire(CAPACITY)).isTrue();
    }

    @Test
    void admitsUrgentWaitersFirstAndOthersInOrder() {
        addWaiter("first", false);
        addWaiter("second", false);
        addWaiter("urgent", true);

        for (int count = 1; count <= 3; count++) {
            queue.release(CAPACITY);
            assertThat(queue.tryAcquire(1)).isFalse();
            loop.runTurn();
            assertThat(outcomes).hasSize(count);
        }

        assertThat(outcomes).containsExactly("urgent", "first", "second");
    }

    @Test
    void refusedAndCancelledWaitersHoldNothing() {
        Cancellable admitted = addWaiter("cancelled after admission", false);
        addWaiter("cancelled", false).cancel();
        addWaiter("late", false);
        queue.release(CAPACITY);
        admitted.cancel();

        loop.timeNanos += AdmissionQueue.MAX_WAIT.toNanos();
        loop.runTurn();

        assertThat(outcomes).containsExactly("late was refused");
        assertThat(queue.getUsedSize()).isZero();
    }

    private Cancellable addWaiter(String name, boolean urgent) {
        return queue.acquire(
                CAPACITY,
                urgent,
                loop,
                AdmissionQueue.MAX_WAIT,
                refusal -> outcomes.add(refusal == null ? name : name + " was refused"));
    }
}
