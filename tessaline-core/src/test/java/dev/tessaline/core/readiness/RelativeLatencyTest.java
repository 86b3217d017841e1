package dev.tessaline.core.readiness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelativeLatencyTest {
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
        "10, 900000, 2000, FAR_SLOWER"
    })
    void comparesDelaysWithAToleranceForFewEvents(
            long eventCount, long localMicros, long peerMicros, RelativeLatency expected) {
        LoadSample peer = new LoadSample(64, eventCount, peerMicros, true, false);

        assertThat(RelativeLatency.compare(
                        new LoadSample(64, eventCount, localMicros, true, false), 100, List.of(peer, peer)))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"1000, 3000, EQUAL", "6000, 100, SLOWER", "1000, 30000, MUCH_SLOWER"})
    void replicasBehindProxiesCompareTheirOwnDelays(long localMicros, long roundTripMicros, RelativeLatency expected) {
        LoadSample peer = new LoadSample(64, 10_000, 1000, false, false);

        assertThat(RelativeLatency.compare(
                        new LoadSample(64, 10_000, localMicros, false, false), roundTripMicros, List.of(peer, peer)))
                .isEqualTo(expected);
    }

    @Test
    void bestReplicaKeepsItsShareHoweverSlowItIs() {
        LoadSample coldPeer = new LoadSample(0, 10_000, 100, false, false);

        assertThat(RelativeLatency.compare(new LoadSample(64, 10_000, 30_000, true, false), 100, List.of(coldPeer)))
                .isEqualTo(RelativeLatency.MUCH_FASTER);
    }

    @Test
    void onlyCoordinatorIsNotSlowerThanIdlePeers() {
        LoadSample idlePeer = new LoadSample(64, 0, 0, false, false);

        assertThat(RelativeLatency.compare(
                        new LoadSample(64, 700, 13_000, true, false), 100, List.of(idlePeer, idlePeer)))
                .isEqualTo(RelativeLatency.EQUAL);
    }

    @Test
    void shedsNoLoadOntoAPeerThatIsAsSlow() {
        LoadSample slow = new LoadSample(64, 10_000, 500_000, true, false);

        assertThat(RelativeLatency.compare(slow, 100, List.of(slow, BUSY_PEER))).isEqualTo(RelativeLatency.EQUAL);
    }

    @Test
    void secondSlowReplicaKeepsOverAThirdOfItsShare() {
        ShareController controller = new ShareController(true);
        for (int second = 0; second < 100; second++) {
            LoadSample slow = new LoadSample(controller.getShare(), 10_000, 500_000, true, false);
            controller.addSample(RelativeLatency.compare(slow, 100, List.of(BUSY_PEER.withShare(0), BUSY_PEER)));
        }

        assertThat(controller.getShare()).isBetween(22, 32);
    }

    @Test
    void timeoutsCountOnlyOnACongestedLink() {
        LoadSample onlyTimeouts = new LoadSample(64, 100, 0, false, true);

        assertThat(RelativeLatency.compare(onlyTimeouts, 2000, List.of(BUSY_PEER)))
                .isEqualTo(RelativeLatency.EQUAL);
        assertThat(RelativeLatency.compare(onlyTimeouts, 200_000, List.of(BUSY_PEER)))
                .isEqualTo(RelativeLatency.FAILING);
    }
}
