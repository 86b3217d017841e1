package dev.tessaline.simulator.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.repair.pacing.MinimumRate;
import dev.tessaline.core.repair.pacing.StreamingRate;
import dev.tessaline.core.repair.pacing.Throttle;
import dev.tessaline.core.repair.protocol.Priority;
import dev.tessaline.core.repair.settings.PacingSettings;
import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.simulator.environment.Simulation;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Client rounds and paced chunks share one first-in, first-out bottleneck, on virtual time. */
class StreamingRateTest {
    private static final long MAX_BYTES_PER_SECOND = 600_000_000;
    private static final int ROUNDS_PER_SECOND = 2000;
    private static final int STREAM_COUNT = 8;
    private static final Duration REBUILD_DEADLINE = Duration.ofSeconds(1000);
    private static final Duration OBJECTIVE = Duration.ofMillis(10);

    private final Simulation simulation = new Simulation(1);
    private final Environment environment =
            simulation.addHost("a1").startProcess(0).getControlLoop().environment();
    private final RequestHealth health = new RequestHealth();
    private final MinimumRate minimumRate =
            new MinimumRate(environment.clock(), REBUILD_DEADLINE, new PublishedRanges());
    private Duration latencyObjective = Duration.ZERO;
    private boolean behindProxies;

    /** The delay that each streamed byte per second adds to a round, as through shared caches and disks. */
    private double delayNanosPerBytePerSecond;

    private long recentStreamedBytes;
    private double streamedBytesPerSecond;
    private double capacityBytesPerSecond = 125e6;
    private double clientBytesPerSecond = 0.7 * capacityBytesPerSecond;
    private double baseDelayMillis = 2;
    private long bottleneckIdleNanos;
    private LongStream.Builder roundNanos = LongStream.builder();
    private final long[] streamedBytesByNode = new long[2];

    private record Measurement(double p99Nanos, double bytesPerSecond) {}

    @ParameterizedTest
    @CsvSource({"125e6, 1", "125e6, 25", "25e6, 2", "1000e6, 2"})
    void movesUseHalfOfWhatClientsLeaveWithinHalfAgainTheirLatency(double capacity, double delayMillis) {
        capacityBytesPerSecond = capacity;
        clientBytesPerSecond = 0.7 * capacity;
        baseDelayMillis = delayMillis;
        StreamingRate rate = startRate();
        startRounds();
        Measurement before = measure(20);

        startStreams(rate, 0);

        List<Measurement> windows =
                IntStream.range(0, 6).mapToObj(_ -> measure(10)).toList();
        assertThat(windows).allSatisfy(window -> assertThat(window.p99Nanos).isLessThan(1.5 * before.p99Nanos));
        assertThat(windows.stream()
                        .mapToDouble(Measurement::bytesPerSecond)
                        .average()
                        .orElseThrow())
                .isGreaterThan(0.15 * capacity);
    }

    @Test
    void movesSlowDownWhileTheCapacityIsLower() {
        capacityBytesPerSecond = 500e6;
        clientBytesPerSecond = 300e6;
        StreamingRate rate = startRate();
        startRounds();
        Measurement before = measure(20);
        startStreams(rate, 0);
        measure(20);

        capacityBytesPerSecond = 333e6;
        measure(2);
        assertThat(measure(60).p99Nanos).isLessThan(2 * before.p99Nanos);

        capacityBytesPerSecond = 500e6;
        assertThat(measure(20).bytesPerSecond).isGreaterThan(100e6);
    }

    @Test
    void aLastingDelayThatMovesDoNotCauseDoesNotStopThem() {
        StreamingRate rate = startRate();
        startRounds();
        measure(20);
        startStreams(rate, 0);

        baseDelayMillis = 20;
        measure(30);

        assertThat(measure(20).bytesPerSecond).isGreaterThan(0.15 * capacityBytesPerSecond);
    }

    @Test
    void aNodeThatStartsLaterGetsASimilarRate() {
        capacityBytesPerSecond = 250e6;
        List<StreamingRate> rates = List.of(startRate(), startRate());
        startRounds();
        for (int index = 0; index < rates.size(); index++) {
            measure(30);
            startStreams(rates.get(index), index);
        }
        measure(80);

        measure(30);

        assertThat((double) streamedBytesByNode[1] / streamedBytesByNode[0]).isBetween(1 / 5.0, 5.0);
    }

    @Test
    void movesRunAtFullSpeedWithoutClients() {
        capacityBytesPerSecond = 10e9;
        startStreams(startRate(), 0);

        assertThat(measure(1).bytesPerSecond).isGreaterThan(0.95 * MAX_BYTES_PER_SECOND);
    }

    @ParameterizedTest
    @CsvSource({"125e6, false", "125e6, true", "500e6, false", "500e6, true"})
    void movesFillWhatClientsLeaveOfALinkWithinTheObjective(double capacity, boolean proxies) {
        capacityBytesPerSecond = capacity;
        clientBytesPerSecond = 0.3 * capacity;
        baseDelayMillis = 0.5;
        behindProxies = proxies;
        startLoadedMove(OBJECTIVE);
        Measurement during = measure(30);
        assertThat(during.p99Nanos).isLessThan(0.9 * (double) OBJECTIVE.toNanos());
        assertThat(during.bytesPerSecond).isGreaterThan(0.5 * capacity);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 120e6", "10, 250e6, 450e6"})
    void objectiveLetsMovesCauseDelayThatClientsAccept(int objectiveMillis, double minRate, double maxRate) {
        startMoveThatAddsOneMillisecondPer(100e6, Duration.ofMillis(objectiveMillis));
        Measurement during = measure(30);
        assertThat(during.p99Nanos).isLessThan(0.9 * (double) OBJECTIVE.toNanos());
        assertThat(during.bytesPerSecond).isBetween(minRate, maxRate);
    }

    @Test
    void minimumRateOverridesTheObjectiveOnlyWhileACopyIsMissing() {
        minimumRate.setStoredBytesSource(() -> 200_000_000 * REBUILD_DEADLINE.toSeconds());
        startMoveThatAddsOneMillisecondPer(20e6, OBJECTIVE);
        assertThat(measure(10).bytesPerSecond).isLessThan(100e6);
        environment.loop().scheduleRepeatedly(Duration.ofMillis(100), minimumRate::recordCatchUpRequest);
        measure(5);
        assertThat(measure(20).bytesPerSecond).isBetween(200e6, 260e6);
    }

    @Test
    void minimumRateAboveTheCapacityOfTheLinkFailsNoRequest() {
        minimumRate.setStoredBytesSource(() -> 500_000_000 * REBUILD_DEADLINE.toSeconds());
        environment.loop().scheduleRepeatedly(Duration.ofMillis(100), minimumRate::recordCatchUpRequest);
        startLoadedMove(OBJECTIVE);
        Measurement during = measure(30);
        assertThat(during.p99Nanos).isLessThan(50e6);
        assertThat(during.bytesPerSecond).isGreaterThan(0.25 * capacityBytesPerSecond);
    }

    private void startMoveThatAddsOneMillisecondPer(double bytesPerSecond, Duration objective) {
        capacityBytesPerSecond = 10e9;
        baseDelayMillis = 0.5;
        delayNanosPerBytePerSecond = 1e6 / bytesPerSecond;
        environment.loop().scheduleRepeatedly(Duration.ofMillis(20), () -> {
            streamedBytesPerSecond += (50.0 * (double) recentStreamedBytes - streamedBytesPerSecond) / 2;
            recentStreamedBytes = 0;
        });
        startLoadedMove(objective);
    }

    private void startLoadedMove(Duration objective) {
        latencyObjective = objective;
        StreamingRate rate = startRate();
        startRounds();
        measure(5);
        startStreams(rate, 0);
        measure(10);
    }

    private void probeLink() {
        long delayNanos = passBottleneck(100);
        environment
                .loop()
                .schedule(
                        Duration.ofNanos(delayNanos), () -> health.addEvents(RequestHealth.Stage.LINK, 1, delayNanos));
    }

    private StreamingRate startRate() {
        StreamingRate rate = new StreamingRate(
                environment,
                health,
                MAX_BYTES_PER_SECOND,
                new PacingSettings(latencyObjective, REBUILD_DEADLINE),
                minimumRate,
                this::probeLink);
        rate.start();
        return rate;
    }

    private void startRounds() {
        long delayNanos = passBottleneck(clientBytesPerSecond / ROUNDS_PER_SECOND);
        environment.loop().schedule(Duration.ofNanos(delayNanos), () -> {
            // Behind proxies, a replica sees no part of the delay on its link.
            health.addEvents(
                    behindProxies ? RequestHealth.Stage.LOCAL_QUERY : RequestHealth.Stage.ROUND,
                    1,
                    behindProxies ? 0 : delayNanos);
            roundNanos.add(delayNanos);
        });
        environment
                .loop()
                .schedule(
                        Duration.ofNanos(environment.random().nextLong(2_000_000_000L / ROUNDS_PER_SECOND)),
                        this::startRounds);
    }

    private void startStreams(StreamingRate rate, int nodeIndex) {
        Throttle throttle = new Throttle(environment, STREAM_COUNT, rate, () -> false);
        IntStream.range(0, STREAM_COUNT).forEach(_ -> sendChunks(rate, throttle, nodeIndex));
    }

    private void sendChunks(StreamingRate rate, Throttle throttle, int nodeIndex) {
        throttle.submit(Priority.TRANSFER, permit -> {
            int chunkBytes = rate.limitChunkBytes(1 << 20);
            environment.loop().schedule(Duration.ofNanos(passBottleneck(chunkBytes)), () -> {
                streamedBytesByNode[nodeIndex] += chunkBytes;
                recentStreamedBytes += chunkBytes;
                permit.release(chunkBytes);
                sendChunks(rate, throttle, nodeIndex);
            });
        });
    }

    /** Returns the delay of a message. Half of the base delay is exponentially distributed noise. */
    private long passBottleneck(double byteCount) {
        long nowNanos = simulation.getScheduler().getTimeNanos();
        bottleneckIdleNanos =
                Math.max(bottleneckIdleNanos, nowNanos) + (long) (1e9 * byteCount / capacityBytesPerSecond);
        return bottleneckIdleNanos
                - nowNanos
                + (long) (delayNanosPerBytePerSecond * streamedBytesPerSecond)
                + (long) (0.5e6 * baseDelayMillis * (1 + environment.random().nextExponential()));
    }

    private Measurement measure(int seconds) {
        roundNanos = LongStream.builder();
        Arrays.fill(streamedBytesByNode, 0);
        simulation.runFor(Duration.ofSeconds(seconds));
        long[] sorted = roundNanos.build().sorted().toArray();
        return new Measurement(
                sorted.length == 0 ? 0 : (double) sorted[sorted.length * 99 / 100],
                (double) LongStream.of(streamedBytesByNode).sum() / seconds);
    }
}
