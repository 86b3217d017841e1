package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.replication.StaticCluster.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sixty clients on twelve coordinators use one key, each with one request at a time. */
class ContendedKeyTest extends ProposalFixture {
    private static final int CLIENT_COUNT = 60;
    private static final int COORDINATOR_COUNT = 12;

    private final List<Throwable> failures = new ArrayList<>();
    private int runningClientCount;
    private boolean stopped;

    @ParameterizedTest
    @CsvSource({"100, false", "1000, false", "1000, true", "10000, false"})
    void everyIncrementAndReadSucceeds(int diskLatencyMicros, boolean rackDown) {
        cluster.nodes.forEach(node -> node.host.getDisk().setLatency(Duration.ofNanos(1000L * diskLatencyMicros)));
        if (rackDown) {
            third.host.crash();
        }
        List<Long> results = new ArrayList<>();
        startClients(node -> startIncrement(node).thenAccept(results::add).thenCompose(_ -> node.get(KEY)));
        runClient(reader, node -> node.get(KEY));

        runFor(3000);
        stopClients();

        assertThat(failures).isEmpty();
        assertThat(results.stream().sorted())
                .containsExactlyElementsOf(
                        LongStream.rangeClosed(1, results.size()).boxed().toList());
        assertThat(readValue()).isEqualTo(Integer.toString(results.size()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET", "SETNEWER 0", "SETNEWER -2000", "SETNEWER 60000"})
    void aDeleteSucceedsAmongBlindWrites(String command) {
        startClients(node -> command.equals("SET")
                ? node.set(KEY, "value")
                : node.setNewer(
                        KEY,
                        cluster.simulation.getTrueTimeMillis() + Long.parseLong(command.split(" ", -1)[1]),
                        "value"));

        for (int index = 0; index < 30; index++) {
            runFor(20);
            cluster.awaitResult(cluster.nodes.getLast().delete(KEY));
        }
        stopClients();

        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 1000, 5000})
    void noRaceOfDeletesAndSetsEndsUncertain(int diskLatencyMicros) {
        cluster.nodes.forEach(node -> node.host.getDisk().setLatency(Duration.ofNanos(1000L * diskLatencyMicros)));
        var random = new SplittableRandom(1);
        for (int race = 0; race < 300; race++) {
            List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
            for (int index = 0; index < 5; index++) {
                TestNode node = cluster.nodes.get(index);
                writes.add(random.nextBoolean() ? node.delete(KEY) : node.set(KEY, "value"));
                cluster.simulation.runFor(Duration.ofNanos(random.nextLong(2000L * diskLatencyMicros)));
            }
            writes.forEach(cluster::awaitResult);
            runFor(100);
        }
    }

    @Test
    void aBusyKeyReturnsToBlindWritesAfterADelete() {
        startClients(node -> node.set(KEY, "value"));
        cluster.awaitResult(cluster.nodes.getLast().delete(KEY));
        runFor(300);
        List<Packet> prepares = recordPackets(ProposalFixture::hasPrepare);

        runFor(300);

        assertThat(prepares).isEmpty();
    }

    private void startClients(Function<TestNode, CompletableFuture<?>> request) {
        for (int index = 0; index < CLIENT_COUNT; index++) {
            runClient(cluster.nodes.get(3 + index % COORDINATOR_COUNT), request);
        }
    }

    private void runClient(TestNode node, Function<TestNode, CompletableFuture<?>> request) {
        runningClientCount++;
        var _ = request.apply(node).whenComplete((_, failure) -> {
            runningClientCount--;
            if (failure != null) {
                failures.add(failure);
            }
            if (!stopped) {
                runClient(node, request);
            }
        });
    }

    private void stopClients() {
        stopped = true;
        cluster.simulation.runUntil("all clients have stopped", Duration.ofSeconds(5), () -> runningClientCount == 0);
    }
}
