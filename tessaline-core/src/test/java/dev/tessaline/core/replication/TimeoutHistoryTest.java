package dev.tessaline.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.context.TimeoutHistory;
import dev.tessaline.core.ring.NodeId;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimeoutHistoryTest {
    private static final List<NodeId> OWNERS = List.of(NodeId.NONE);
    private static final long LAST_TIMEOUT_NANOS = 5000;
    private static final long NOW_NANOS = 5200;

    @Test
    void anEndedOutageDoesNotCountForARequestThatWasReadAfterIt() {
        var history = new TimeoutHistory();
        history.recordTimeout(new TimeoutHistory.Timeout(false, OWNERS, 0, true, false), LAST_TIMEOUT_NANOS, 1800);
        assertThat(getCountedWaitNanos(history, LAST_TIMEOUT_NANOS + 1)).isEqualTo(NOW_NANOS);

        history.recordQuorum(false, OWNERS);

        assertThat(getCountedWaitNanos(history, LAST_TIMEOUT_NANOS + 1)).isZero();
        assertThat(getCountedWaitNanos(history, LAST_TIMEOUT_NANOS - 1)).isEqualTo(NOW_NANOS);
    }

    /** The client's first request has waited for cluster time and run no round, so the recorded outage begins later. */
    @Test
    void waitBehindATimeoutOfTheSameClientCountsWhileTheOwnersFail() {
        var history = new TimeoutHistory();
        history.recordTimeout(new TimeoutHistory.Timeout(false, OWNERS, 1200, false, true), 1500, 1800);

        assertThat(history.getCountedWaitNanos(OWNERS, true, false, 0, 0, 1600, 1500))
                .isEqualTo(1500);

        history.recordQuorum(false, OWNERS);
        assertThat(history.getCountedWaitNanos(OWNERS, true, false, 0, 0, 1600, 1500))
                .isZero();
    }

    /** The request may have waited in its socket since time 0. */
    private static long getCountedWaitNanos(TimeoutHistory history, long readNanos) {
        return history.getCountedWaitNanos(OWNERS, false, false, 0, readNanos, NOW_NANOS, 0);
    }
}
