package dev.tessaline.server.resp.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Admission with the round trips and the many proxies of a fleet. All times are virtual. */
class FleetAdmissionTest {
    private static final long FAST_BYTES_PER_SECOND = 1_000_000_000;

    @Test
    @ExpectedToFail(
            value = "the controller takes a longer round trip for its own queue, and shrinks to the minimum",
            withExceptions = AssertionError.class)
    void rateAfterTheRoundTripRisesIsThatOfAConstantRoundTrip() {
        long expectedBytes = measureServedBytes(Duration.ofMillis(100));

        assertThat(measureServedBytes(Duration.ofMillis(2))).isGreaterThan(expectedBytes * 8 / 10);
    }

    @Test
    @ExpectedToFail(
            value = "each proxy has a minimum window, and nothing bounds their sum",
            withExceptions = AssertionError.class)
    void manyProxiesQueueNoOperationBeyondTheTimeout() {
        var model = new BottleneckModel();
        model.setNetwork(2_000_000, Duration.ofMillis(1));
        IntStream.range(0, 100).forEach(_ -> model.addClientOfOtherNode(200, 2000));
        model.run(Duration.ofSeconds(30));

        model.run(Duration.ofSeconds(10));

        assertThat(model.getMaxOperationLatency()).isLessThan(BottleneckModel.TIMEOUT);
    }

    /** Returns the bytes of the first 2 s with a round trip of 100 ms. */
    private static long measureServedBytes(Duration earlierRoundTrip) {
        var model = new BottleneckModel();
        model.setNetwork(FAST_BYTES_PER_SECOND, earlierRoundTrip);
        BottleneckModel.Client client = model.addClient(10_000, 1000);
        model.run(Duration.ofSeconds(5));
        model.setNetwork(FAST_BYTES_PER_SECOND, Duration.ofMillis(100));
        model.run(Duration.ofSeconds(2));
        return client.getServedBytes();
    }
}
