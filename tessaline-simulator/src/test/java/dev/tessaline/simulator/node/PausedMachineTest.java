package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.ScanPage;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.simulator.client.SimulatedCall;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The first request after both clocks of every machine in rack a have stopped during a pause, or have jumped ahead. */
class PausedMachineTest {
    private static final Key KEY = Key.of("vehicle");
    private static final byte[] VALUE = {1};
    private static final Expiry EXPIRY = Expiry.ofTimeToLive(30_000);
    private static final Duration LONG_PAUSE = Duration.ofMinutes(6);

    private final SimulatedCluster cluster = SimulatedCluster.create(1, 4);

    @Test
    void aReadSeesAnExpiry() {
        this.<WriteResult>sendRequest("b1", (service, call) -> service.set(KEY, VALUE, EXPIRY, call));
        pauseRack(LONG_PAUSE);

        assertThat(readRecord("a1")).isNull();
    }

    @Test
    void aScanSeesAnExpiry() {
        this.<WriteResult>sendRequest("b1", (service, call) -> service.set(KEY, VALUE, EXPIRY, call));
        pauseRack(Duration.ofSeconds(40));

        ScanPage page = sendRequest(
                "a1", (service, call) -> service.scan(new TokenRange(KEY.getToken(), KEY.getToken()), 1, call));

        assertThat(page.keys()).isEmpty();
    }

    @Test
    void aWriteTakesThePresentTime() {
        pauseRack(LONG_PAUSE);

        WriteResult result = sendRequest("a1", (service, call) -> service.set(KEY, VALUE, EXPIRY, call));

        assertIsPresentTime(result.version().timestampMicros() / 1000);
        assertIsPresentTime(readRecord("b1").expiresAtMillis() - EXPIRY.millis());
    }

    @Test
    void aCurrentReportIsWithinTheLimitOnEventTimes() {
        pauseRack(LONG_PAUSE);
        EventTimeWrite report = new EventTimeWrite(cluster.getSimulation().getTrueTimeMillis(), VALUE);

        this.<WriteResult>sendRequest("a1", (service, call) -> service.setNewer(KEY, report, call));

        assertThat(readRecord("b1").value()).isEqualTo(VALUE);
    }

    /** The earliest expiry among the repetitions of a report wins, so one outdated copy would spread. */
    @ParameterizedTest
    @ValueSource(strings = {"a1", "a2"})
    void noReplicaStoresAReportWithAnOutdatedExpiry(String coordinator) {
        EventTimeWrite report = new EventTimeWrite(cluster.getSimulation().getTrueTimeMillis(), VALUE, EXPIRY);
        pauseRack(LONG_PAUSE);

        this.<WriteResult>sendRequest(coordinator, (service, call) -> service.setNewer(KEY, report, call));

        for (String name : List.of("a1", "b1", "c1")) {
            assertThat(readRecord(name))
                    .isNotNull()
                    .satisfies(record -> assertIsPresentTime(record.expiresAtMillis() - EXPIRY.millis()));
        }
    }

    @Test
    void aShortPauseShortensTheExpiryOfAReportByAtMostTheTolerance() {
        EventTimeWrite report = new EventTimeWrite(cluster.getSimulation().getTrueTimeMillis(), VALUE, EXPIRY);
        pauseRack(Duration.ofMillis(1500));

        this.<WriteResult>sendRequest("a1", (service, call) -> service.setNewer(KEY, report, call));

        assertIsPresentTime(readRecord("b1").expiresAtMillis() - EXPIRY.millis());
    }

    @Test
    void writesContinueAfterATwoSecondPauseWhileARackIsDown() {
        cluster.getNode("c1").crash();
        pauseRack(Duration.ofSeconds(2));

        for (String name : List.of("a1", "b1", "a2", "b1")) {
            cluster.runFor(Duration.ofSeconds(5));
            assertThat(cluster.set(name, "plain").isSuccessful()).isTrue();
        }
    }

    @Test
    void theTimeIsOnlyBoundedIfTheOnlyOtherRackRestartsDuringThePause() {
        cluster.getNode("c1").crash();

        pauseRack(Duration.ofSeconds(31), cluster.getNode("b1")::restart);

        assertTimeIsBoundedUntilTheThirdRackReturns();
    }

    @Test
    void theTimeIsOnlyBoundedIfTheOnlyOtherRackIsSuspendedDuringThePause() {
        cluster.getNode("c1").crash();

        pauseRack(Duration.ofSeconds(20), () -> {
            Runnable resume = cluster.getNode("b1").getHost().suspend();
            cluster.runFor(Duration.ofSeconds(11));
            resume.run();
        });

        assertTimeIsBoundedUntilTheThirdRackReturns();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theTimeIsOnlyBoundedIfTheOnlyOtherRackIsSuspendedForTheSameDuration(boolean restarts) {
        cluster.getNode("c1").crash();
        List<Runnable> resumeActions = new ArrayList<>();

        pauseRack(
                Duration.ofSeconds(31),
                () -> resumeActions.add(cluster.getNode("b1").getHost().suspend()));
        resumeActions.forEach(Runnable::run);
        if (restarts) {
            cluster.getNode("b1").restart();
        }

        assertTimeIsBoundedUntilTheThirdRackReturns();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 7200})
    void aJumpOfTheClockSourceExpiresNoKey(int jumpSeconds) {
        this.<WriteResult>sendRequest(
                "b1", (service, call) -> service.set(KEY, VALUE, Expiry.ofTimeToLive(2000), call));
        advanceRackClocks(Duration.ofSeconds(jumpSeconds));

        assertThat(readRecord("a1")).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 7200})
    void aWriteAfterAJumpOfTheClockSourceTakesThePresentTime(int jumpSeconds) {
        advanceRackClocks(Duration.ofSeconds(jumpSeconds));

        WriteResult result = sendRequest("a2", (service, call) -> service.set(KEY, VALUE, EXPIRY, call));

        assertIsPresentTime(result.version().timestampMicros() / 1000);
    }

    @Test
    void aJumpOfTheClockSourceExtendsNoExpiryOfAReport() {
        EventTimeWrite report = new EventTimeWrite(cluster.getSimulation().getTrueTimeMillis(), VALUE, EXPIRY);
        advanceRackClocks(Duration.ofHours(2));

        this.<WriteResult>sendRequest("a1", (service, call) -> service.setNewer(KEY, report, call));

        assertIsPresentTime(readRecord("b1").expiresAtMillis() - EXPIRY.millis());
    }

    @ParameterizedTest
    @ValueSource(longs = {1100, 3000})
    void aSmallJumpOfTheClockSourceExtendsNoExpiryOfAReport(long jumpMillis) {
        cluster.runFor(Duration.ofSeconds(5));
        EventTimeWrite report = new EventTimeWrite(cluster.getSimulation().getTrueTimeMillis(), VALUE, EXPIRY);
        advanceRackClocks(Duration.ofMillis(jumpMillis));

        this.<WriteResult>sendRequest("a1", (service, call) -> service.setNewer(KEY, report, call));

        assertIsPresentTime(readRecord("b1").expiresAtMillis() - EXPIRY.millis());
    }

    @ParameterizedTest
    @ValueSource(longs = {1100, 3000})
    void theTimeForClientsIsUnknownAfterASmallJumpOfTheClockSource(long jumpMillis) {
        cluster.runFor(Duration.ofSeconds(5));
        ClusterClock clock = cluster.getNode("a1").getNode().getClusterClock();
        advanceRackClocks(Duration.ofMillis(jumpMillis));

        cluster.runUntil(
                "the time is known", () -> clock.getRecentlyCheckedTime().isKnown());

        assertIsPresentTime(clock.getRecentlyCheckedTime().getLatestMillis());
    }

    @Test
    void theTimeForClientsIsKnownWithoutDatagrams() {
        cluster.runFor(Duration.ofSeconds(5));
        SimulatedNode node = cluster.getNode("a1");
        cluster.getNetwork().partition(List.of(node.getHost()), Set.of(Lane.DATAGRAM));
        cluster.runFor(Duration.ofSeconds(10));
        long startMillis = cluster.getSimulation().getTrueTimeMillis();

        cluster.runUntil(
                "the time is exact",
                () -> node.getNode().getClusterClock().getRecentlyCheckedTime().isExact());

        assertThat(cluster.getSimulation().getTrueTimeMillis() - startMillis)
                .isLessThan(ReplicationSettings.DEFAULT.requestTimeout().toMillis());
    }

    @Test
    @ExpectedToFail(
            value = "Every node reads what it would read after a jump of one wall clock",
            withExceptions = AssertionError.class)
    void aReadSeesAnExpiryAfterBothRunningRacksWerePausedAndOneWasCorrected() {
        cluster.getNode("c1").crash();
        this.<WriteResult>sendRequest("b1", (service, call) -> service.set(KEY, VALUE, EXPIRY, call));
        List<Runnable> resumeActions = cluster.getNodes().getRunningMembers().stream()
                .map(node -> node.getHost().suspendWithWallClock())
                .toList();
        cluster.runFor(LONG_PAUSE);
        resumeActions.forEach(Runnable::run);
        cluster.getNode("b1").getHost().setClockSkew(Duration.ZERO);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(readRecord("b1")).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"restart", "reboot", "wall step"})
    void theOnlyOtherRackAdoptsNoJumpOfTheClockSource(String event) {
        cluster.runFor(Duration.ofSeconds(5));
        cluster.getNode("c1").crash();
        advanceRackClocks(Duration.ofHours(2));
        cluster.runFor(Duration.ofSeconds(5));
        SimulatedNode node = cluster.getNode("b1");
        switch (event) {
            case "restart" -> node.restart();
            case "reboot" -> {
                node.crash();
                node.getHost().reboot();
                node.start();
            }
            default -> node.getHost().setClockSkew(Duration.ofMillis(200));
        }
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.getNodes().getRunningMembers())
                .allSatisfy(member -> assertIsPresentTime(
                        member.getNode().getClusterClock().getTime().getEarliestMillis()));
    }

    @Test
    void aRoundThatFailsDoesNotConfirmAJumpOfTheClockSource() {
        SimulatedNode node = cluster.getNode("a1");
        NetworkRule cut = cluster.partition("a1");
        node.getHost().advanceClockSource(Duration.ofMinutes(4));

        cluster.runFor(Duration.ofSeconds(10));

        assertThat(node.getNode().getClusterClock().getTime().isKnown()).isFalse();
        cut.remove();
        cluster.runFor(Duration.ofSeconds(10));
        assertIsPresentTime(node.getNode().getClusterClock().getTime().getLatestMillis());
    }

    private void advanceRackClocks(Duration duration) {
        cluster.getNodes().getActiveNodes(0).forEach(node -> node.getHost().advanceClockSource(duration));
    }

    private void assertTimeIsBoundedUntilTheThirdRackReturns() {
        cluster.runFor(Duration.ofSeconds(10));
        for (SimulatedNode node : cluster.getNodes().getRunningMembers()) {
            TimeBounds time = node.getNode().getClusterClock().getTime();
            assertIsPresentTime(time.getLatestMillis());
            assertThat(time.isExact()).as("the time of %s is exact", node).isFalse();
        }

        cluster.getNode("c1").restart();
        cluster.runFor(Duration.ofSeconds(10));
        for (SimulatedNode node : cluster.getNodes().getRunningMembers()) {
            assertIsPresentTime(node.getNode().getClusterClock().getTime().getEarliestMillis());
        }
    }

    private void pauseRack(Duration duration) {
        pauseRack(duration, () -> {});
    }

    private void pauseRack(Duration duration, Runnable onPaused) {
        cluster.runFor(Duration.ofSeconds(5));
        List<Runnable> resumeActions = cluster.getNodes().getActiveNodes(0).stream()
                .map(node -> node.getHost().suspendWithWallClock())
                .toList();
        onPaused.run();
        cluster.runFor(duration);
        resumeActions.forEach(Runnable::run);
    }

    private VersionedValue readRecord(String name) {
        return sendRequest(name, (service, call) -> service.get(KEY, call));
    }

    private <T> T sendRequest(String name, BiConsumer<KeyValueService, ClientCall<T>> request) {
        SimulatedNode node = cluster.getNode(name);
        Environment environment =
                node.getHost().getProcess().getDataLoops().getFirst().environment();
        CompletableFuture<T> result = new CompletableFuture<>();
        ClientCall<T> call = new SimulatedCall<>(
                environment,
                ReplicationSettings.DEFAULT.requestTimeout(),
                VALUE.length,
                Callback.of(result::complete, result::completeExceptionally));
        environment.loop().execute(() -> request.accept(node.getNode().getCoordinator(0), call));
        cluster.runUntil("the request is answered", result::isDone);
        return result.join();
    }

    private void assertIsPresentTime(long timeMillis) {
        assertThat(timeMillis).isCloseTo(cluster.getSimulation().getTrueTimeMillis(), within(1000L));
    }
}
