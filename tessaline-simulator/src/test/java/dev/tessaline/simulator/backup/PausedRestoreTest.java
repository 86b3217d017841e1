package dev.tessaline.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.simulator.client.RestoreClient;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PausedRestoreTest {
    /** Long enough for the tombstone of a later DEL to be purged. */
    private static final Duration LONG_PAUSE = Duration.ofSeconds(150);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aNodeThatResumesAfterItsJobHasEndedReplacesNoLaterWrite(long seed) {
        SimulatedCluster cluster = SimulatedCluster.create(seed, 4);
        RandomGenerator random = cluster.getSimulation().createRandom();
        Duration pauseDuration = seed == 1 ? LONG_PAUSE : Duration.ofSeconds(3);
        var client = new RestoreClient(cluster.getNodes(), cluster.getClient(), node -> {
            if (node.getRack() != 0 || random.nextBoolean()) {
                return Duration.ZERO;
            }
            node.getHost().pause(pauseDuration);
            return pauseDuration;
        });

        client.start();
        cluster.runFor(Duration.ofMinutes(5));
        client.stop();
        cluster.runFor(pauseDuration.plusSeconds(15));

        assertThat(client.getCheckedReadCount()).isGreaterThan(100);
        cluster.verifyFinalState();
    }
}
