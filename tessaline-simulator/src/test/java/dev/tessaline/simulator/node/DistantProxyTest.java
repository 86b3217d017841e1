package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.client.SimulatedCall;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkConditions;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DistantProxyTest {
    private static final int READ_COUNT = 2000;
    private static final int RESERVED_BYTES = 4096;
    private static final Duration ONE_WAY_DELAY = Duration.ofMillis(15);

    @Test
    @ExpectedToFail(
            value = "a query counts with its reservation, so a replica has only about 190 in flight",
            withExceptions = AssertionError.class)
    void answersAPipelineOfSmallReadsWithinThreeRoundTrips() {
        SimulatedCluster cluster = SimulatedCluster.create(1, 3);
        SimulatedProxy proxy = cluster.getNodes().addProxy(cluster.getNode("a1"), false);
        proxy.start();
        cluster.runUntil("the proxy serves", proxy::isServing);
        cluster.awaitSettled();
        assertThat(cluster.get("a1", "vehicle").isSuccessful()).isTrue();
        cluster.getNetwork().setConditions(NetworkConditions.RELIABLE.withDelay(ONE_WAY_DELAY, ONE_WAY_DELAY));
        Environment environment =
                proxy.getHost().getProcess().getDataLoops().getFirst().environment();
        var answeredCount = new AtomicInteger();
        Callback<VersionedValue> callback = Callback.of(_ -> answeredCount.incrementAndGet(), _ -> {});

        environment
                .loop()
                .execute(() -> IntStream.range(0, READ_COUNT)
                        .forEach(index -> proxy.getCoordinator(0)
                                .get(
                                        Key.of("vehicle" + index),
                                        new SimulatedCall<>(
                                                environment,
                                                ReplicationSettings.DEFAULT.requestTimeout(),
                                                RESERVED_BYTES,
                                                callback))));
        cluster.runFor(ONE_WAY_DELAY.multipliedBy(7));

        assertThat(answeredCount).hasValue(READ_COUNT);
    }
}
