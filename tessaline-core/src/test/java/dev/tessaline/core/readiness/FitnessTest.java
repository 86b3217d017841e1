package dev.tessaline.core.readiness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FitnessTest {
    private static final LoadSample BUSY_PEER = new LoadSample(64, 10_000, 2000, true, false);

    @ParameterizedTest
    @CsvSource({
        "10000, 2000, 2000, EQUAL",
        "10000, 900000, 800000, EQUAL",
        "10000, 400, 50, EQUAL",
        "10000, 8000, 2000, SLOWER",
        "10000, 30000, 2000, MUCH_SLOWER",
        "10000, 2000, 30000, MUCH_FASTER",
        "10, 30000, 2000, IDLE",
        "10, 900000, 2000, MUCH_SLOWER"
    })
    void comparesDelaysWithAToleranceForFewEvents(
            long eventCount, long localMicros, long peerMicros, Fitness expected) {
        LoadSample peer = new LoadSample(64, eventCount, peerMicros, true, false);

        assertThat(Fitness.compare(new LoadSample(64, eventCount, localMicros, true, false), 100, List.of(peer, peer)))
                .isEqualTo(expected);
    }

    @Test
    void peerWithoutLoadIsNoReference() {
        LoadSample coldPeer = new LoadSample(0, 10_000, 100, false, false);

        assertThat(Fitness.compare(new LoadSample(64, 10_000, 30_000, true, false), 100, List.of(coldPeer)))
                .isEqualTo(Fitness.EQUAL);
    }

    @Test
    void timeoutsCountOnlyOnACongestedLink() {
        LoadSample onlyTimeouts = new LoadSample(64, 100, 0, false, true);

        assertThat(Fitness.compare(onlyTimeouts, 2000, List.of(BUSY_PEER))).isEqualTo(Fitness.EQUAL);
        assertThat(Fitness.compare(onlyTimeouts, 200_000, List.of(BUSY_PEER))).isEqualTo(Fitness.FAILING);
    }
}
