package dev.tessaline.server.resp.limits;

import static dev.tessaline.core.store.VersionedValue.MAX_VALUE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tessaline.server.resp.limits.BottleneckModel.Client;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All times are virtual. */
class OperationWindowTest {
    private static final int SMALL_BYTES = 500;
    private static final int UNLIMITED_DEPTH = Integer.MAX_VALUE;

    private final BottleneckModel model = new BottleneckModel();

    @ParameterizedTest
    @CsvSource({"5000000, 1, 500, 4", "5000000, 50, 500, 4", "25000000, 1, 200000, 100", "5000000, 1, 500, 20000"})
    void keepsTheBottleneckBusyWithoutTimeouts(
            long bytesPerSecond, long roundTripMillis, int valueBytes, int clientCount) {
        model.setNetwork(bytesPerSecond, Duration.ofMillis(roundTripMillis));
        List<Client> clients = addClients(clientCount, valueBytes, UNLIMITED_DEPTH);
        model.run(Duration.ofSeconds(3));

        model.run(Duration.ofSeconds(10));

        assertThat(countBytes(clients)).isGreaterThan(bytesPerSecond * 10 * 95 / 100);
        assertThat(model.getMaxOperationLatency()).isLessThan(BottleneckModel.TIMEOUT.dividedBy(3));
    }

    /** The others may all be waiting for its key. */
    @Test
    void oneOperationGrowsInAWindowThatHasShrunk() {
        var window = new OperationWindow(64 << 20, BottleneckModel.TIMEOUT, 0);
        OperationWindow.Share share = window.openShare(() -> {});
        int costBytes = share.tryAcquire(0);
        while (share.tryAcquire(0) > 0) {}
        for (long seconds = 1; window.getSizeBytes() > WindowController.MIN_WINDOW_BYTES; seconds++) {
            share.recordLatency(true, costBytes, 0, Duration.ofSeconds(seconds).toNanos());
        }

        assertThat(share.tryGrow(costBytes, 100_000)).isGreaterThan(costBytes);
        assertThat(share.tryGrow(costBytes, 100_000)).isZero();
    }

    @Test
    void carriesAHighRateAfterTheRoundTripGrows() {
        model.setNetwork(100_000_000, Duration.ofMillis(1));
        List<Client> clients = addClients(1, SMALL_BYTES, 10_000);
        model.run(Duration.ofSeconds(1));

        model.setNetwork(100_000_000, Duration.ofMillis(100));
        model.run(Duration.ofSeconds(4));
        model.run(Duration.ofSeconds(2));

        assertThat(countBytes(clients) / SMALL_BYTES).isGreaterThan(190_000);
    }

    @Test
    void adaptsWithinSecondsWhenTheCapacityFalls() {
        model.setNetwork(100_000_000, Duration.ofMillis(1));
        addClients(4, SMALL_BYTES, UNLIMITED_DEPTH);
        model.run(Duration.ofSeconds(1));

        model.setNetwork(10_000_000, Duration.ofMillis(1));
        model.run(Duration.ofSeconds(3));
        model.run(Duration.ofSeconds(1));

        assertThat(model.getMaxOperationLatency()).isLessThan(Duration.ofMillis(150));
    }

    @Test
    void dividesTheBottleneckByBytes() {
        model.setNetwork(100_000_000, Duration.ofMillis(1));
        List<Client> large = addClients(2, 100_000, UNLIMITED_DEPTH);
        model.run(Duration.ofSeconds(1));
        List<Client> medium = addClients(2, 20_000, UNLIMITED_DEPTH);

        model.run(Duration.ofSeconds(10));

        assertThat(countBytes(medium)).isCloseTo(countBytes(large), withinPercentage(25));
    }

    /** A node that starts later takes the queue of the others for its base latency. */
    @ParameterizedTest
    @CsvSource({"30000000, 20, 3", "30000000, 1, 3", "30000000, 20, 12", "5000000, 1, 3"})
    void dividesTheBottleneckAmongNodes(long bytesPerSecond, long roundTripMillis, int nodeCount) {
        model.setNetwork(bytesPerSecond, Duration.ofMillis(roundTripMillis));
        List<Client> clients = new ArrayList<>();
        for (int index = 0; index < nodeCount; index++) {
            clients.add(model.addClientOfOtherNode(SMALL_BYTES, UNLIMITED_DEPTH));
            model.run(Duration.ofMillis(500));
        }

        model.run(Duration.ofSeconds(5));

        for (int round = 0; round < 3; round++) {
            model.run(Duration.ofSeconds(5));

            long equalBytes = bytesPerSecond * 5 / nodeCount;
            assertThat(clients)
                    .allSatisfy(client -> assertThat(client.getServedBytes()).isGreaterThan(equalBytes / 4));
            assertThat(model.getMaxOperationLatency()).isLessThan(BottleneckModel.TIMEOUT.dividedBy(4));
        }
    }

    @Test
    void smallOperationOvertakesLargeOnes() {
        model.setNetwork(25_000_000, Duration.ofMillis(1));
        addClients(500, 200_000, UNLIMITED_DEPTH);
        List<Client> light = addClients(1, SMALL_BYTES, 1);
        model.run(Duration.ofSeconds(3));

        model.run(Duration.ofSeconds(10));

        // One turn of all 500 clients takes 4 s.
        assertThat(countBytes(light) / SMALL_BYTES).isGreaterThan(50);
    }

    @Test
    void smallOperationStartsBesideLargeOnesThatFillTheWindow() {
        OperationWindow window = new OperationWindow(1 << 20, BottleneckModel.TIMEOUT, 0);

        List<Boolean> started = Stream.of(1 << 20, 1 << 20, SMALL_BYTES, 1 << 20)
                .map(valueBytes -> window.openShare(() -> {}).tryAcquire(valueBytes) > 0)
                .toList();

        assertThat(started).containsExactly(true, true, true, false);
    }

    @Test
    void pipelinesWithoutAQuorumLeaveRoomForOthers() {
        model.setNetwork(100_000_000, Duration.ofMillis(10));
        addClients(300, SMALL_BYTES, UNLIMITED_DEPTH).forEach(Client::loseQuorum);
        model.run(Duration.ofSeconds(1));
        List<Client> healthy = addClients(1, SMALL_BYTES, 200);
        model.run(Duration.ofSeconds(2));

        model.run(Duration.ofSeconds(5));

        // An equal share of the largest window is 73 operations, and there are 500 round trips.
        assertThat(countBytes(healthy) / SMALL_BYTES).isGreaterThan(60 * 500);
    }

    @Test
    void cancelledWaitersHoldNothing() {
        OperationWindow window = new OperationWindow(1 << 20, BottleneckModel.TIMEOUT, 0);
        List<String> admitted = new ArrayList<>();
        List<OperationWindow.Share> shares = Stream.of("first", "second", "waiting", "granted", "last")
                .map(name -> window.openShare(() -> admitted.add(name)))
                .toList();
        List<Integer> costs =
                shares.stream().map(share -> share.tryAcquire(1 << 20)).toList();
        assertThat(costs).containsExactly(1 << 19, 1 << 19, 0, 0, 0);

        shares.get(2).cancelWait();
        shares.get(0).release(costs.get(0));
        shares.get(3).cancelWait();

        assertThat(admitted).containsExactly("granted", "last");
    }

    /** The bottleneck stands for the disk of a busy node, which takes half a second for each value. */
    @Test
    void valuesOfTheMaximumSizeTakeTurnsWithoutTimeouts() {
        model.setNetwork(2 * MAX_VALUE_BYTES, Duration.ofMillis(1));
        List<Client> clients = addClients(8, MAX_VALUE_BYTES, UNLIMITED_DEPTH);

        model.run(Duration.ofSeconds(20));

        assertThat(model.getMaxOperationLatency()).isLessThan(BottleneckModel.TIMEOUT.dividedBy(3));
        assertThat(clients)
                .allSatisfy(client -> assertThat(client.getServedBytes()).isGreaterThanOrEqualTo(4L * MAX_VALUE_BYTES));
    }

    @Test
    void smallOperationStartsWhileLargeOnesWait() {
        OperationWindow window = new OperationWindow(1 << 20, BottleneckModel.TIMEOUT, 0);

        List<Boolean> started = Stream.of(MAX_VALUE_BYTES, MAX_VALUE_BYTES, 1 << 20, SMALL_BYTES)
                .map(valueBytes -> window.openShare(() -> {}).tryAcquire(valueBytes) > 0)
                .toList();

        assertThat(started).containsExactly(true, false, false, true);
    }

    @Test
    void cancelledLargeWaitersHoldNothing() {
        OperationWindow window = new OperationWindow(1 << 20, BottleneckModel.TIMEOUT, 0);
        List<String> admitted = new ArrayList<>();
        List<OperationWindow.Share> shares = Stream.of("running", "waiting", "granted", "last")
                .map(name -> window.openShare(() -> admitted.add(name)))
                .toList();
        List<Integer> costs =
                shares.stream().map(share -> share.tryAcquire(MAX_VALUE_BYTES)).toList();

        shares.get(1).cancelWait();
        shares.get(0).release(costs.get(0));
        assertThat(admitted).containsExactly("granted");
        shares.get(2).cancelWait();

        assertThat(admitted).containsExactly("granted", "last");
    }

    @Test
    void onlyAReadThatAsksAgainGrowsBeyondTheLimitOfLargeValues() {
        OperationWindow window = new OperationWindow(1 << 20, BottleneckModel.TIMEOUT, 0);

        List<List<Boolean>> grown = Stream.generate(() -> window.openShare(() -> {}))
                .limit(3)
                .map(share -> {
                    int costBytes = share.tryAcquire(SMALL_BYTES);
                    boolean first = share.tryGrow(costBytes, MAX_VALUE_BYTES) > 0;
                    return first ? List.of(true) : List.of(false, share.tryGrow(costBytes, MAX_VALUE_BYTES) > 0);
                })
                .toList();

        assertThat(grown).containsExactly(List.of(true), List.of(false, true), List.of(false, true));
    }

    @Test
    void readThatGrowsBeyondTheLimitDoesNotStarveTheWaiters() {
        OperationWindow window = new OperationWindow(1 << 20, BottleneckModel.TIMEOUT, 0);
        List<String> admitted = new ArrayList<>();
        OperationWindow.Share running = window.openShare(() -> {});
        OperationWindow.Share growing = window.openShare(() -> {});
        int runningBytes = running.tryAcquire(MAX_VALUE_BYTES);
        int growingBytes = growing.tryAcquire(SMALL_BYTES);
        assertThat(window.openShare(() -> admitted.add("waiting")).tryAcquire(MAX_VALUE_BYTES))
                .isZero();
        assertThat(growing.tryGrow(growingBytes, MAX_VALUE_BYTES)).isZero();
        assertThat(growing.tryGrow(growingBytes, MAX_VALUE_BYTES)).isPositive();

        running.release(runningBytes);

        assertThat(admitted).containsExactly("waiting");
    }

    @Test
    void largeWaitersStartWhileARunningReadWaitsForTheirMemory() {
        OperationWindow window = new OperationWindow(1 << 20, BottleneckModel.TIMEOUT, 0);
        List<String> admitted = new ArrayList<>();
        OperationWindow.Share growing = window.openShare(() -> {});
        assertThat(growing.tryAcquire(SMALL_BYTES)).isPositive();
        assertThat(window.openShare(() -> {}).tryAcquire(MAX_VALUE_BYTES)).isPositive();
        assertThat(window.openShare(() -> admitted.add("waiting")).tryAcquire(MAX_VALUE_BYTES))
                .isZero();

        growing.recordMemoryShortage();
        assertThat(admitted).isEmpty();
        growing.recordMemoryShortage();

        assertThat(admitted).containsExactly("waiting");
    }

    private List<Client> addClients(int count, int valueBytes, int depth) {
        return Stream.generate(() -> model.addClient(valueBytes, depth))
                .limit(count)
                .toList();
    }

    private static long countBytes(List<Client> clients) {
        return clients.stream().mapToLong(Client::getServedBytes).sum();
    }
}
