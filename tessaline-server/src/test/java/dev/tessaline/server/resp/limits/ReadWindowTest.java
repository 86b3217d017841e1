package dev.tessaline.server.resp.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadWindowTest {
    @Test
    void failsAFullPipelineWithinThreeTimeouts() {
        ReadWindow window = new ReadWindow();
        int remainingCount = 1024;
        for (int timeoutCount = 0; timeoutCount < 3; timeoutCount++) {
            int startedCount = 0;
            for (; startedCount < remainingCount && !window.isFull(); startedCount++) {
                window.startRead();
            }
            IntStream.range(0, startedCount).forEach(_ -> window.cancelRead());
            remainingCount -= startedCount;
        }
        assertThat(remainingCount).isZero();
    }
}
