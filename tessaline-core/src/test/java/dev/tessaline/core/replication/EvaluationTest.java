package dev.tessaline.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.time.TimeBounds;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class EvaluationTest implements Clock {
    private long nowNanos;

    @Test
    void slowUpdatesOfASmallValueEndTheEvaluation() {
        KeyRequest first = null;
        for (int count = 0; count < 1000; count++) {
            KeyRequest request = new SlowRequest();
            request.next = first;
            first = request;
        }

        Evaluation evaluation = Evaluation.evaluate(
                first, null, KeyState.of(null), new UpdateTime(TimeBounds.ofExact(1), 1), null, this);

        assertThat(evaluation.isSettlement()).isTrue();
        assertThat(Duration.ofNanos(nowNanos)).isLessThan(Duration.ofMillis(50));
    }

    @Override
    public long getTimeNanos() {
        return nowNanos;
    }

    @Override
    public long getWallTimeMicros() {
        return 0;
    }

    private final class SlowRequest extends KeyRequest {
        SlowRequest() {
            prepareUpdate((_, _) -> {
                nowNanos += Duration.ofMillis(1).toNanos();
                return UpdateResult.ofNoChange(0);
            });
        }

        @Override
        public int getMaxReadBytes() {
            return 1;
        }

        @Override
        public void reserveReadBytes(int valueBytes, Completion completion) {}

        @Override
        public void onSuccess(boolean keyExisted) {}

        @Override
        public void onFailure(RequestException cause) {}
    }
}
