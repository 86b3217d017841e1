package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.repair.protocol.PurgeProtocol;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.simulator.client.SimulatedCall;
import dev.tessaline.simulator.cluster.MixedReleases;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.environment.SimulatedHost;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reports for a key that was written while all clocks were a year ahead. */
class FutureTimestampTest {
    private static final Key KEY = Key.of("vehicle");
    private static final Duration YEAR = Duration.ofDays(365);

    private SimulatedCluster cluster = SimulatedCluster.create(1, 3);

    @ParameterizedTest
    @ValueSource(strings = {"SET", "DEL", "SETNEWER"})
    void reportsAreRefusedUntilAResetAndThenTakeEffectInOrder(String command) {
        writeWhileClocksAreAheadAndReset(command);
        runWrite("DEL");
        long nowMillis = getTrueTimeMillis() + 10;

        sendReport(nowMillis - 2, "first");
        assertThat(readValue()).hasValue("first");
        sendReport(nowMillis, "third");
        sendReport(nowMillis - 1, "second");

        assertThat(readValue()).hasValue("third");
        assertThat(readRecord().orElseThrow().getEventTimeMillis()).hasValue(nowMillis);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET", "DEL"})
    void aWriteAloneResetsNoKeyThatHasHeldAReport(String command) {
        writeWhileClocksAreAhead("SETNEWER");

        runWrite(command);

        assertReportIsRefused("b1", getTrueTimeMillis() + 10);
    }

    @Test
    void aReportFromBeforeTheCorrectionUndoesNoDelete() {
        long eventTimeMillis = getTrueTimeMillis();
        writeWhileClocksAreAhead("DEL");

        assertReportIsRefused("b1", eventTimeMillis);

        assertThat(readValue()).isEmpty();
    }

    @Test
    void aNodeThatHasMissedTheWrongClocksUndoesNoDelete() {
        cluster.runFor(Duration.ofSeconds(10));
        long eventTimeMillis = getTrueTimeMillis();
        sendReport(eventTimeMillis, "deleted");
        List<SimulatedHost> hosts = Stream.of("a1", "b1")
                .map(name -> cluster.getNode(name).getHost())
                .toList();
        cluster.getNode("c1").getHost().pause(Duration.ofSeconds(6));
        hosts.forEach(host -> host.setClockSkew(YEAR));
        cluster.runFor(Duration.ofSeconds(3));
        runWrite("DEL");
        hosts.forEach(host -> host.setClockSkew(Duration.ZERO));
        cluster.runFor(Duration.ofSeconds(2));
        cluster.runFor(Duration.ofSeconds(10));

        assertReportIsRefused("c1", eventTimeMillis);

        assertThat(readValue()).isEmpty();
    }

    @Test
    void aResetSaysNothingAboutAWriteUnderTheNextWrongClocks() {
        setClockSkews(YEAR);
        runWrite("SET");
        setClockSkews(Duration.ZERO);
        resetKey();
        long eventTimeMillis = getTrueTimeMillis() + 10;
        setClockSkews(YEAR);
        runWrite("DEL");
        setClockSkews(Duration.ZERO);

        assertReportIsRefused("b1", eventTimeMillis);

        assertThat(readValue()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET", "DEL"})
    void aLaterWriteIsOrderedAgainstReportsByItsTrueTime(String command) {
        writeWhileClocksAreAheadAndReset("SETNEWER");
        long beforeMillis = getTrueTimeMillis() - 10;
        runWrite(command);
        Optional<String> written = command.equals("SET") ? Optional.of("set") : Optional.empty();

        sendReport(beforeMillis, "before");
        assertThat(readValue()).isEqualTo(written);
        assertThat(readRecord().stream())
                .allMatch(record -> record.getEventTimeMillis().isEmpty());

        sendReport(getTrueTimeMillis() + 10, "after");
        assertThat(readValue()).hasValue("after");
    }

    @Test
    void aRepeatedReportUndoesNoLaterDeleteEvenIfItsEventTimeIsAhead() {
        writeWhileClocksAreAheadAndReset("DEL");
        runWrite("DEL");
        long eventTimeMillis = getTrueTimeMillis() + 60_000;
        sendReport(eventTimeMillis, "ahead");
        assertThat(readValue()).hasValue("ahead");
        runWrite("DEL");
        runWrite("DEL");

        sendReport(eventTimeMillis, "ahead");

        assertThat(readValue()).isEmpty();
    }

    @Test
    void theFirstReportOfAKeyIsNotAcknowledgedWithoutEffect() {
        setClockSkews(YEAR);
        runWrite("SET");
        setClockSkews(Duration.ZERO);

        assertReportIsRefused("b1", getTrueTimeMillis());

        assertThat(readValue()).hasValue("set");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET", "DEL"})
    void theFirstReportIsOrderedAgainstALaterWriteByItsTrueTime(String command) {
        setClockSkews(YEAR);
        runWrite("SET");
        setClockSkews(Duration.ZERO);
        resetKey();
        cluster.runFor(Duration.ofSeconds(30));
        long beforeMillis = getTrueTimeMillis() - 3000;
        runWrite(command);

        sendReport(beforeMillis, "before");
        assertThat(readValue())
                .isEqualTo(
                        switch (command) {
                            case "DEL" -> Optional.empty();
                            case "SET" -> Optional.of("set");
                            default -> Optional.of("job");
                        });

        sendReport(getTrueTimeMillis() + 10, "after");
        assertThat(readValue()).hasValue("after");
    }

    @Test
    void aKeyWithoutReportsLeavesNothingOnceItsTimestampHasPassed() {
        Duration skew = Duration.ofMinutes(6);
        setClockSkews(skew);
        runWrite("SET");
        setClockSkews(Duration.ZERO);
        runWrite("DEL");
        assertThat(cluster.getNode("a1").getDisk().getImage().getRecords()).hasSize(1);

        setClockSkews(skew);
        cluster.runFor(Duration.ofMinutes(3));

        assertThat(cluster.getNode("a1").getDisk().getImage().getRecords()).isEmpty();
    }

    @Test
    void aReportTakesEffectAlthoughAPurgeMakesItQueryFirst() {
        setClockSkews(YEAR);
        runWrite("DEL");
        cluster.runFor(Duration.ofMinutes(3));
        setClockSkews(Duration.ZERO);
        // b1 misses the SET and refuses the report as older than the purge, and only a1 names the later record.
        NetworkRule partition = cluster.partition("b1");
        runWrite("SET");
        cluster.getNode("c1").crash();
        partition.remove();

        sendReport(getTrueTimeMillis() + 10, "first");

        VersionedValue record = sendRequest("a1", (service, call) -> service.get(KEY, call));
        assertThat(record.value()).asString().isEqualTo("first");
    }

    @Test
    void aDeletedReportStaysIgnoredAfterAnEarlierOneIsRestored() {
        writeWhileClocksAreAheadAndReset("SETNEWER");
        runWrite("SET");
        long eventTimeMillis = getTrueTimeMillis() + 10;
        sendReport(eventTimeMillis, "deleted");
        runWrite("DEL");
        restoreReport(eventTimeMillis - 1000, "restored");

        sendReport(eventTimeMillis, "deleted");

        assertThat(readValue()).hasValue("restored");
        assertThat(readRecord().orElseThrow().getEventTimeMillis()).hasValue(eventTimeMillis - 1000);
        sendReport(getTrueTimeMillis() + 20, "later");
        assertThat(readValue()).hasValue("later");
    }

    @Test
    void aDeletedReportThatIsAheadStaysIgnoredThroughRepeatedRestores() {
        writeWhileClocksAreAheadAndReset("SETNEWER");
        runWrite("SET");
        long eventTimeMillis = getTrueTimeMillis() + 60_000;
        sendReport(eventTimeMillis, "deleted");
        for (int index = 0; index < 2; index++) {
            runWrite("DEL");
            restoreReport(1000, "restored");

            sendReport(eventTimeMillis, "deleted");

            assertThat(readValue()).hasValue("restored");
        }
    }

    @Test
    void aReportFromBeforeTheCorrectionStaysIgnoredAfterARestore() {
        long eventTimeMillis = getTrueTimeMillis();
        writeWhileClocksAreAhead("DEL");
        restoreReport(eventTimeMillis - 1000, "restored");
        assertReportIsRefused("b1", eventTimeMillis);
        resetKey();
        sendReport(eventTimeMillis, "late");

        assertThat(readValue()).hasValue("restored");
    }

    @Test
    void aRestoreReplacesAValueOnlyIfAReportWould() {
        writeWhileClocksAreAhead("SET");

        assertThatThrownBy(() -> restoreReport(getTrueTimeMillis(), "undecided"))
                .hasMessageContaining("RESETEVENTTIME");
        assertThat(readValue()).hasValue("set");

        resetKey();
        long beforeMillis = getTrueTimeMillis() - 10;
        runWrite("SET");
        restoreReport(beforeMillis, "before");
        assertThat(readValue()).hasValue("set");

        restoreReport(getTrueTimeMillis() + 10, "after");
        assertThat(readValue()).hasValue("after");
    }

    @Test
    void aRestoreReplacesNoLaterConcurrentReport() {
        writeWhileClocksAreAheadAndReset("SETNEWER");
        for (int delayMicros = 0; delayMicros < 10_000; delayMicros += 500) {
            runWrite("DEL");
            var restored = new EventTimeWrite(1000, "restored".getBytes(StandardCharsets.UTF_8));
            List<Boolean> results = new ArrayList<>();
            cluster.getSimulation()
                    .getScheduler()
                    .schedule(
                            Duration.ofNanos(1000L * delayMicros),
                            () -> this.<Boolean>startRequest(
                                    "a1",
                                    (service, call) -> service.restoreReport(KEY, restored, call),
                                    Callback.of(results::add, _ -> {})));
            sendReport(getTrueTimeMillis() + 10, "later");
            cluster.runUntil("the restore has ended", () -> !results.isEmpty());

            assertThat(readValue()).as("delayMicros=%d", delayMicros).hasValue("later");
            cluster.runFor(Duration.ofMillis(20));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET", "DEL", "SETNEWER"})
    void theLatestOfConcurrentReportsAndRestoresWins(String command) {
        writeWhileClocksAreAheadAndReset(command);
        runWrite("SET");
        var random = new SplittableRandom(1);
        for (int round = 0; round < 30; round++) {
            long firstMillis = getTrueTimeMillis() + 10;
            int latestIndex = random.nextInt(6);
            List<Object> outcomes = new ArrayList<>();
            for (int index = 0; index < 6; index++) {
                // Only a restore may be earlier than the preceding write, and undo it.
                boolean restores = random.nextBoolean();
                long offsetMillis = index == latestIndex ? 9 : restores ? random.nextInt(-5000, 9) : index;
                var report = new EventTimeWrite(
                        firstMillis + offsetMillis, ("offset " + offsetMillis).getBytes(StandardCharsets.UTF_8));
                String name = List.of("a1", "b1", "c1").get(random.nextInt(3));
                Runnable start = restores
                        ? () -> this.<Boolean>startRequest(
                                name,
                                (service, call) -> service.restoreReport(KEY, report, call),
                                Callback.of(outcomes::add, outcomes::add))
                        : () -> this.<WriteResult>startRequest(
                                name,
                                (service, call) -> service.setNewer(KEY, report, call),
                                Callback.of(outcomes::add, outcomes::add));
                cluster.getSimulation().getScheduler().schedule(Duration.ofNanos(random.nextLong(8_000_000)), start);
            }
            cluster.runUntil("every request has ended", () -> outcomes.size() == 6);

            assertThat(outcomes).noneMatch(Exception.class::isInstance);
            assertThat(readValue()).as("round %d", round).hasValue("offset 9");
            cluster.runFor(Duration.ofMillis(30));
            runWrite(random.nextBoolean() ? "SET" : "DEL");
        }
    }

    @Test
    void aNodeThatHasYetToFollowAStepAheadUndoesNoDelete() {
        cluster.getNode("c1").getHost().setClockSkew(YEAR);
        cluster.runFor(Duration.ofSeconds(20));
        long eventTimeMillis = getTrueTimeMillis();
        sendReport(eventTimeMillis, "deleted");
        cluster.getNode("a1").getHost().setClockSkew(YEAR);
        runWrite("DEL");
        // Of b1's peers, only a1 knows of the step.
        cluster.getNetwork()
                .drop(packet -> packet.type() == RequestBatch.QUERY_TYPE
                        && packet.destination().equals(cluster.getNode("a1").getHost()));

        assertReportIsRefused("b1", eventTimeMillis);

        assertThat(readValue()).isEmpty();
    }

    @Test
    void aDelayedReportReplacesNoLaterOneAtTheLimitOfEventTimes() {
        cluster.runFor(Duration.ofSeconds(10));
        sendReport(getTrueTimeMillis() - 1000, "initial");
        NetworkRule heldStores = holdStores("a1");
        List<WriteResult> results = startOldReport();
        cluster.runFor(Duration.ofMillis(1200));
        sendReport(
                getTrueTimeMillis()
                        + ReplicationSettings.DEFAULT.maxEventTimeLead().toMillis()
                        - 30,
                "later");

        heldStores.release();
        cluster.runUntil("the old report is acknowledged", () -> !results.isEmpty());

        assertThat(readValue()).hasValue("later");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET", "DEL"})
    void aReportOfAPausedMachineUndoesNoLaterWrite(String command) {
        cluster.runFor(Duration.ofSeconds(10));
        sendReport(getTrueTimeMillis() - 1000, "initial");
        NetworkRule heldStores = holdStores("c1");
        var report = new EventTimeWrite(getTrueTimeMillis(), "old".getBytes(StandardCharsets.UTF_8));
        List<Object> outcomes = new ArrayList<>();
        this.<WriteResult>startRequest(
                "c1",
                (service, call) -> service.setNewer(KEY, report, call),
                Callback.of(outcomes::add, outcomes::add));
        cluster.runFor(Duration.ofMillis(5));
        Runnable resume = cluster.getNode("c1").getHost().suspendWithWallClock();
        cluster.runFor(Duration.ofMinutes(6));
        runWrite(command);

        heldStores.release();
        resume.run();
        cluster.runUntil("the old report is answered", () -> !outcomes.isEmpty());
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(readValue()).isEqualTo(command.equals("SET") ? Optional.of("set") : Optional.empty());
    }

    @Test
    void anOldReportReplacesNoLaterOneWhileAllClocksAreBehind() {
        sendReport(getTrueTimeMillis(), "later");
        setClockSkews(YEAR.negated());

        assertReportIsRefused("b1", getTrueTimeMillis() - YEAR.toMillis());

        assertThat(readValue()).hasValue("later");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aReplacedReportUndoesNoDeleteWhileAllClocksAreBehind(int earlierDeleteCount) {
        long eventTimeMillis = getTrueTimeMillis() - 420_000;
        sendReport(eventTimeMillis, "earlier");
        sendReport(getTrueTimeMillis(), "later");
        for (int index = 0; index < earlierDeleteCount; index++) {
            runWrite("DEL");
        }
        setClockSkews(Duration.ofMinutes(-10));
        runWrite("DEL");

        assertReportIsRefused("b1", eventTimeMillis);

        setClockSkews(Duration.ZERO);
        sendReport(eventTimeMillis, "earlier");
        assertThat(readValue()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldReportReplacesNoSetFromWhileAllClocksWereBehind(boolean holdsRestoredReport) {
        sendReport(getTrueTimeMillis(), "current");
        if (holdsRestoredReport) {
            runWrite("DEL");
            restoreReport(1000, "restored");
        }
        setClockSkews(Duration.ofHours(-2));
        runWrite("SET");
        setClockSkews(Duration.ZERO);
        long eventTimeMillis = getTrueTimeMillis() - 3_600_000;

        restoreReport(eventTimeMillis, "old");

        assertThat(readValue()).hasValue("set");
    }

    @Test
    void aDeletedReportReplacesNoRestoredOneWhileAllClocksAreBehind() {
        long eventTimeMillis = getTrueTimeMillis() - 420_000;
        sendReport(eventTimeMillis, "deleted");
        runWrite("DEL");
        restoreReport(1000, "restored");
        setClockSkews(Duration.ofMinutes(-10));

        runReport(eventTimeMillis, "deleted");

        assertThat(readValue()).hasValue("restored");
    }

    @Test
    void aSlowSetAdmitsNoReportFromBeforeAConcurrentDelete() {
        writeWhileClocksAreAheadAndReset("SET");
        // The SET is the later write in about half of the iterations.
        for (int index = 0; index < 10; index++) {
            NetworkRule heldSet = holdStores("a1");
            List<WriteResult> results = new ArrayList<>();
            this.<WriteResult>startRequest(
                    "a1",
                    (service, call) -> service.set(KEY, new byte[1], Expiry.NONE, call),
                    Callback.of(results::add, _ -> {}));
            cluster.runFor(Duration.ofMillis(300));
            long eventTimeMillis = getTrueTimeMillis() - 100;
            this.<WriteResult>sendRequest("b1", (service, call) -> service.delete(KEY, call));
            heldSet.release();
            cluster.runUntil("the SET has succeeded", () -> !results.isEmpty());

            sendReport(eventTimeMillis, "late");

            assertThat(readValue()).as("index=%d", index).isNotEqualTo(Optional.of("late"));
        }
    }

    @Test
    void theOrderOfTwoReportsWithOneEventTimeDoesNotMatter() {
        writeWhileClocksAreAheadAndReset("SETNEWER");
        runWrite("SET");
        long eventTimeMillis = getTrueTimeMillis() + 100;
        sendReport(eventTimeMillis, "one");
        sendReport(eventTimeMillis, "two");
        Optional<String> winner = readValue();

        sendReport(eventTimeMillis + 1, "two");
        sendReport(eventTimeMillis + 1, "one");

        assertThat(readValue()).isEqualTo(winner);
    }

    @Test
    void aRepeatedReportChangesNothingAfterAConcurrentDelete() {
        writeWhileClocksAreAheadAndReset("SETNEWER");
        runWrite("SET");
        assertRepetitionsChangeNothingAfterConcurrentDeletes(() -> {});
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRepeatedReportChangesNothingAfterAConcurrentDeleteThatExceedsAPurgeUnderWrongClocks(boolean deletesAgain) {
        setClockSkews(YEAR);
        runWrite("DEL");
        cluster.runFor(Duration.ofMinutes(3));
        setClockSkews(Duration.ZERO);
        NetworkRule heldDelete = holdStores("a1");
        // The replica a1 misses the report, so its tombstone inherits no report history.
        cluster.getNetwork()
                .drop(packet -> packet.source().equals(cluster.getNode("b1").getHost())
                        && packet.destination().equals(cluster.getNode("a1").getHost()));
        List<WriteResult> results = new ArrayList<>();
        this.<WriteResult>startRequest(
                "a1", (service, call) -> service.delete(KEY, call), Callback.of(results::add, _ -> {}));
        cluster.runUntil("the DEL has queried", () -> heldDelete.getMatchCount() > 0);
        long eventTimeMillis = getTrueTimeMillis() + 60_000;
        sendReport(eventTimeMillis, "deleted");
        heldDelete.release();
        cluster.runUntil("the DEL has succeeded", () -> !results.isEmpty());
        if (deletesAgain) {
            runWrite("DEL");
        }
        assertThat(readValue()).as("after the DEL").isEmpty();

        sendReport(eventTimeMillis, "deleted");

        assertThat(readValue()).as("after the repeated report").isEmpty();
    }

    @Test
    void aSlowReportReplacesAnEarlierOneThatFollowsAConcurrentDelete() {
        writeWhileClocksAreAheadAndReset("SETNEWER");
        runWrite("SET");
        long eventTimeMillis = getTrueTimeMillis() + 60_000;
        var report = new EventTimeWrite(eventTimeMillis, "later".getBytes(StandardCharsets.UTF_8));
        NetworkRule heldQueries = cluster.getNetwork()
                .hold(packet -> packet.type() == RequestBatch.QUERY_TYPE
                        && packet.source().equals(cluster.getNode("c1").getHost()));
        List<WriteResult> results = new ArrayList<>();
        this.<WriteResult>startRequest(
                "c1", (service, call) -> service.setNewer(KEY, report, call), Callback.of(results::add, _ -> {}));
        cluster.runUntil("the floor is being read", () -> heldQueries.getMatchCount() > 0);
        runWrite("DEL");
        sendReport(eventTimeMillis - 1, "earlier");

        heldQueries.release();
        cluster.runUntil("the report has succeeded", () -> !results.isEmpty());

        assertThat(readValue()).hasValue("later");
    }

    @Test
    void anEarlierReportPassesNoDeleteThatHasReplacedAConcurrentReport() {
        writeWhileClocksAreAheadAndReset("SETNEWER");
        for (int delayMicros = 0; delayMicros < 20_000; delayMicros += 500) {
            long eventTimeMillis = getTrueTimeMillis() + 60_000;
            List<WriteResult> results = new ArrayList<>();
            var report = new EventTimeWrite(eventTimeMillis, "later".getBytes(StandardCharsets.UTF_8));
            this.<WriteResult>startRequest(
                    "c1", (service, call) -> service.setNewer(KEY, report, call), Callback.of(results::add, _ -> {}));
            cluster.runFor(Duration.ofNanos(1000L * delayMicros));

            runWrite("DEL");
            sendReport(eventTimeMillis - 1, "earlier");
            cluster.runUntil("the report has succeeded", () -> !results.isEmpty());

            assertThat(readValue()).as("delayMicros=%d", delayMicros).isIn(Optional.empty(), Optional.of("later"));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 60})
    void aResetKeepsTheValueAndAdmitsTheReportsThatFollowIt(int aheadMinutes) {
        setClockSkews(Duration.ofMinutes(aheadMinutes));
        runWrite("SET");
        setClockSkews(Duration.ZERO);
        long beforeMillis = getTrueTimeMillis() - 10;

        resetKey();

        sendReport(beforeMillis, "before");
        assertThat(readValue()).hasValue("set");
        sendReport(getTrueTimeMillis(), "after");
        assertThat(readValue()).hasValue("after");
    }

    @Test
    void aResetLeavesTheFloorOfAValidReportThatIsAhead() {
        long eventTimeMillis = getTrueTimeMillis() + 240_000;
        sendReport(eventTimeMillis, "ahead");
        runWrite("DEL");

        assertThat(this.<Boolean>sendRequest("a1", (service, call) -> service.resetEventTime(KEY, call)))
                .isFalse();

        sendReport(eventTimeMillis, "ahead");
        assertThat(readValue()).isEmpty();
    }

    @Test
    void aDeleteThatHasSeenAnUnfinishedPurgeUnderWrongClocksRejectsNoLaterReport() {
        sendReport(getTrueTimeMillis() - 1000, "initial");
        stallPurgeWhileClocksAreAhead();

        long eventTimeMillis = getTrueTimeMillis() + 60_000;
        sendReportDuringDelete(eventTimeMillis);

        sendReport(eventTimeMillis - 1, "earlier");
        assertThat(readValue()).isIn(Optional.empty(), Optional.of("concurrent"));
        sendReport(eventTimeMillis + 1, "later");
        assertThat(readValue()).hasValue("later");
    }

    @Test
    void aKeyWithReportsKeepsItsOrderAfterAPurgeUnderWrongClocks() {
        purgeWhileClocksAreAhead();
        sendReport(getTrueTimeMillis() - 1000, "initial");
        long beforeMillis = getTrueTimeMillis() - 10;

        runWrite("SET");

        assertThat(readRecord().orElseThrow().getWriteInfo().getFloorMillis())
                .isBetween(beforeMillis, getTrueTimeMillis() + 10);
        sendReport(beforeMillis, "before");
        assertThat(readValue()).hasValue("set");
        long aheadMillis = getTrueTimeMillis() + 60_000;
        sendReport(aheadMillis, "ahead");
        assertThat(readValue()).hasValue("ahead");
        runWrite("DEL");
        sendReport(aheadMillis, "ahead");
        assertThat(readValue()).isEmpty();
    }

    @Test
    void aRepeatedFirstReportChangesNothingAfterAConcurrentDeleteThatHasSeenALaterPurge() {
        purgeWhileClocksAreAhead();
        stallPurgeWhileClocksAreAhead();
        assertRepetitionChangesNothingAfterConcurrentDelete();
    }

    @Test
    void aRepeatedFirstReportChangesNothingAfterAConcurrentDeleteThatHasSeenAnUnfinishedPurgeUnderWrongClocks() {
        stallPurgeWhileClocksAreAhead();
        assertRepetitionChangesNothingAfterConcurrentDelete();
    }

    private void assertRepetitionChangesNothingAfterConcurrentDelete() {
        long eventTimeMillis = getTrueTimeMillis() + 60_000;
        sendReportDuringDelete(eventTimeMillis);
        Optional<String> value = readValue();

        sendReport(eventTimeMillis, "concurrent");

        assertThat(readValue()).isEqualTo(value);
    }

    /** Sends a report through b1 between the query and the store of a DEL through a1. */
    private void sendReportDuringDelete(long eventTimeMillis) {
        NetworkRule heldDelete = holdStores("a1");
        // Otherwise the local replica of a1 would answer the report with the DEL.
        NetworkRule lostRequests = cluster.getNetwork()
                .drop(packet -> (packet.type() == RequestBatch.STORE_TYPE || packet.type() == RequestBatch.QUERY_TYPE)
                        && packet.source().equals(cluster.getNode("b1").getHost())
                        && packet.destination().equals(cluster.getNode("a1").getHost()));
        List<WriteResult> results = new ArrayList<>();
        this.<WriteResult>startRequest(
                "a1", (service, call) -> service.delete(KEY, call), Callback.of(results::add, _ -> {}));
        cluster.runUntil("the DEL has queried", () -> heldDelete.getMatchCount() > 0);
        sendReport(eventTimeMillis, "concurrent");
        heldDelete.release();
        lostRequests.remove();
        cluster.runUntil("the DEL has succeeded", () -> !results.isEmpty());
    }

    private void purgeWhileClocksAreAhead() {
        setClockSkews(YEAR);
        cluster.delete("a1", "{vehicle}other");
        cluster.getLiveness().awaitTombstonesPurged();
        setClockSkews(Duration.ZERO);
    }

    /** Raises the replicated round of a1 alone, and no purged round. */
    private void stallPurgeWhileClocksAreAhead() {
        setClockSkews(YEAR);
        SimulatedHost host = cluster.getNode("a1").getHost();
        cluster.getNetwork()
                .drop(packet -> packet.type() == PurgeProtocol.RUN_STEP.type()
                        && !packet.source().equals(host));
        NetworkRule lostSteps = cluster.getNetwork()
                .drop(packet -> packet.type() == PurgeProtocol.RUN_STEP.type()
                        && packet.source().equals(host)
                        && !packet.destination().equals(host)
                        && decodePurgeStep(packet) == PurgeProtocol.Step.RAISE_REPLICATED_ROUND);
        cluster.delete("a1", "{vehicle}other");
        // A node that is not the primary sweeper waits for overdue tombstones.
        cluster.runFor(Duration.ofMinutes(2));
        cluster.runUntil("a1 raises its replicated round", () -> lostSteps.getMatchCount() > 0);
        setClockSkews(Duration.ZERO);
    }

    private static PurgeProtocol.Step decodePurgeStep(Packet packet) {
        var reader = new WireReader(packet.payload());
        reader.skip(Long.BYTES);
        return PurgeProtocol.RUN_STEP.requestDecoder().apply(reader).step();
    }

    private void assertRepetitionsChangeNothingAfterConcurrentDeletes(Runnable prepareKey) {
        for (int delayMicros = 0; delayMicros < 10_000; delayMicros += 500) {
            prepareKey.run();
            List<WriteResult> results = new ArrayList<>();
            cluster.getSimulation()
                    .getScheduler()
                    .schedule(
                            Duration.ofNanos(1000L * delayMicros),
                            () -> this.<WriteResult>startRequest(
                                    "a1",
                                    (service, call) -> service.delete(KEY, call),
                                    Callback.of(results::add, _ -> {})));
            long eventTimeMillis = getTrueTimeMillis() + 2000;
            sendReport(eventTimeMillis, "report");
            cluster.runUntil("the DEL has ended", () -> !results.isEmpty());
            Optional<String> value = readValue();

            sendReport(eventTimeMillis, "report");

            assertThat(readValue()).as("delayMicros=%d", delayMicros).isEqualTo(value);
        }
    }

    @Test
    void aDeletedReportReplacesNoRestoredOneWithTheSameEventTime() {
        writeWhileClocksAreAheadAndReset("SETNEWER");
        runWrite("SET");
        // One of the two orders gives the deleted report the higher hash.
        for (List<String> values : List.of(List.of("one", "two"), List.of("two", "one"))) {
            long eventTimeMillis = getTrueTimeMillis() + 60_000;
            sendReport(eventTimeMillis, values.getFirst());
            runWrite("DEL");
            restoreReport(eventTimeMillis, values.getLast());
            assertThat(readValue()).as("after RESTOREREPORT").hasValue(values.getLast());

            sendReport(eventTimeMillis, values.getFirst());

            assertThat(readValue()).as("after the repeated report").hasValue(values.getLast());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReportIsRefusedShortlyBeforeTheFutureTimestamp(boolean hasReportHistory) {
        if (hasReportHistory) {
            sendReport(getTrueTimeMillis() - 1000, "initial");
        }
        setClockSkews(Duration.ofMinutes(4));
        runWrite("SET");
        setClockSkews(Duration.ZERO);

        assertReportIsRefused("b1", getTrueTimeMillis() + 10);

        assertThat(readValue()).hasValue("set");
        cluster.runFor(Duration.ofMinutes(4));
        sendReport(getTrueTimeMillis(), "after");
        assertThat(readValue()).hasValue("after");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET", "DEL", "RESTOREREPORT"})
    void aWriteShortlyBeforeTheFutureTimestampKeepsTheRefusal(String command) {
        sendReport(getTrueTimeMillis() - 1000, "initial");
        setClockSkews(Duration.ofMinutes(4));
        runWrite("DEL");
        setClockSkews(Duration.ZERO);

        for (int index = 0; index < 2; index++) {
            if (command.equals("RESTOREREPORT")) {
                restoreReport(getTrueTimeMillis(), "restored");
            } else {
                runWrite(command);
            }
            assertReportIsRefused("b1", getTrueTimeMillis() + 10);
        }
    }

    @Test
    void aWriteAboveAPurgeThatIsShortlyAheadCausesNoRefusal() {
        sendReport(getTrueTimeMillis() - 1000, "initial");
        setClockSkews(Duration.ofMinutes(4));
        cluster.delete("a1", "{vehicle}other");
        cluster.getLiveness().awaitTombstonesPurged();
        setClockSkews(Duration.ZERO);
        runWrite("SET");

        sendReport(getTrueTimeMillis() - 100, "before");
        assertThat(readValue()).hasValue("set");
        sendReport(getTrueTimeMillis() + 10, "after");
        assertThat(readValue()).hasValue("after");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aResetLastsOnceTheFormerTimestampIsNear(boolean hasLaterReport) {
        sendReport(getTrueTimeMillis() - 1000, "initial");
        setClockSkews(Duration.ofMinutes(6));
        runWrite("SET");
        setClockSkews(Duration.ZERO);
        resetKey();
        long earlierMillis = getTrueTimeMillis() - 10;
        runWrite("SET");
        if (hasLaterReport) {
            sendReport(getTrueTimeMillis() + 10, "reset");
        }
        cluster.runFor(Duration.ofMinutes(1));

        sendReport(earlierMillis, "ignored");
        assertThat(readValue()).hasValue(hasLaterReport ? "reset" : "set");
        sendReport(getTrueTimeMillis(), "after");
        assertThat(readValue()).hasValue("after");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET", "DEL"})
    void writesAboveAValidReportThatIsAheadCauseNoRefusal(String command) {
        long eventTimeMillis = getTrueTimeMillis() + 240_000;
        sendReport(eventTimeMillis, "ahead");
        for (String nextCommand : List.of(command, command, "SET", "DEL")) {
            runWrite(nextCommand);
            sendReport(eventTimeMillis, "ahead");
            assertThat(readValue()).isNotEqualTo(Optional.of("ahead"));
        }
        restoreReport(1000, "restored");

        sendReport(eventTimeMillis, "ahead");

        assertThat(readValue()).hasValue("restored");
    }

    @Test
    @ExpectedToFail(
            value = "Nothing marks a timestamp as wrong once cluster time has reached it",
            withExceptions = AssertionError.class)
    void aLateReportTakesEffectAfterTheFutureTimestamp() {
        setClockSkews(Duration.ofMinutes(1));
        runWrite("SET");
        setClockSkews(Duration.ZERO);
        long eventTimeMillis = getTrueTimeMillis();
        cluster.runFor(Duration.ofMinutes(1));

        sendReport(eventTimeMillis, "first");

        assertThat(readValue()).hasValue("first");
    }

    @Test
    @ExpectedToFail(
            value = "Below feature level 5, only the first ten writes show that they follow a report",
            withExceptions = AssertionError.class)
    void aRepeatedReportThatWasDeletedElevenTimesBeforeAnUpgradeIsAcknowledged() {
        aRepeatedReportThatWasDeletedBeforeAnUpgradeIsAcknowledged(11);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10})
    void aRepeatedReportThatWasDeletedBeforeAnUpgradeIsAcknowledged(int deleteCount) {
        MixedReleases releases = createEarlierReleaseCluster();
        long eventTimeMillis = getTrueTimeMillis() + 240_000;
        sendReport(eventTimeMillis, "ahead");
        for (int index = 0; index < deleteCount; index++) {
            runWrite("DEL");
        }
        upgradeAllNodes(releases);

        assertThat(runReport(eventTimeMillis, "ahead")).isInstanceOf(WriteResult.class);
        runWrite("DEL");
        assertThat(runReport(getTrueTimeMillis(), "present")).isInstanceOf(WriteResult.class);
        assertThat(readValue()).isEmpty();
    }

    @Test
    void noSetUnderWrongClocksLooksAsIfItFollowedAValidReport() {
        sendReport(getTrueTimeMillis() - 1000, "initial");
        setClockSkews(Duration.ofMinutes(4));

        for (int index = 0; index < 300; index++) {
            runWrite("SET");

            assertThat(readRecord().orElseThrow().version().timestampMicros() % 1000)
                    .isGreaterThan(Version.MAX_REPORT_OFFSET_MICROS);
        }
    }

    private MixedReleases createEarlierReleaseCluster() {
        cluster = new SimulatedCluster(1, ClusterSettings.DEFAULT);
        return MixedReleases.initializeCluster(cluster, 3, TokenScheme.GROUPED);
    }

    private void upgradeAllNodes(MixedReleases releases) {
        for (String name : List.of("a1", "b1", "c1")) {
            releases.upgradeNode(cluster.getNode(name));
            cluster.awaitSettled();
        }
        cluster.runFor(Duration.ofSeconds(10));
    }

    /** Returns the result or the failure. */
    private Object runReport(long eventTimeMillis, String value) {
        var report = new EventTimeWrite(eventTimeMillis, value.getBytes(StandardCharsets.UTF_8));
        List<Object> outcomes = new ArrayList<>();
        this.<WriteResult>startRequest(
                "b1",
                (service, call) -> service.setNewer(KEY, report, call),
                Callback.of(outcomes::add, outcomes::add));
        cluster.runUntil("the report is answered", () -> !outcomes.isEmpty());
        return outcomes.getFirst();
    }

    private void assertReportIsRefused(String name, long eventTimeMillis) {
        var report = new EventTimeWrite(eventTimeMillis, "refused".getBytes(StandardCharsets.UTF_8));
        List<Object> outcomes = new ArrayList<>();
        this.<WriteResult>startRequest(
                name,
                (service, call) -> service.setNewer(KEY, report, call),
                Callback.of(outcomes::add, outcomes::add));
        cluster.runUntil("the report is answered", () -> !outcomes.isEmpty());

        assertThat(outcomes.getFirst()).isInstanceOfSatisfying(RequestException.class, refusal -> {
            assertThat(refusal.getKind()).isEqualTo(RequestException.Kind.ERR);
            assertThat(refusal).hasMessageContaining("RESETEVENTTIME");
        });
    }

    private NetworkRule holdStores(String name) {
        return cluster.getNetwork()
                .hold(packet -> packet.type() == RequestBatch.STORE_TYPE
                        && packet.source().equals(cluster.getNode(name).getHost()));
    }

    private List<WriteResult> startOldReport() {
        var report = new EventTimeWrite(getTrueTimeMillis(), "old".getBytes(StandardCharsets.UTF_8));
        List<WriteResult> results = new ArrayList<>();
        this.<WriteResult>startRequest(
                "a1", (service, call) -> service.setNewer(KEY, report, call), Callback.of(results::add, _ -> {}));
        return results;
    }

    private void restoreReport(long eventTimeMillis, String value) {
        var report = new EventTimeWrite(eventTimeMillis, value.getBytes(StandardCharsets.UTF_8));
        this.<Boolean>sendRequest("a1", (service, call) -> service.restoreReport(KEY, report, call));
    }

    private void writeWhileClocksAreAheadAndReset(String command) {
        writeWhileClocksAreAhead(command);
        resetKey();
    }

    private void resetKey() {
        assertThat(this.<Boolean>sendRequest("a1", (service, call) -> service.resetEventTime(KEY, call)))
                .isTrue();
        cluster.runFor(Duration.ofSeconds(1));
    }

    /** Also checks that the key then drops no report silently, before any reset. */
    private void writeWhileClocksAreAhead(String command) {
        sendReport(getTrueTimeMillis() - 1000, "initial");
        setClockSkews(YEAR);
        if (command.equals("SETNEWER")) {
            sendReport(getTrueTimeMillis() + YEAR.toMillis(), "future");
        } else {
            runWrite(command);
        }
        setClockSkews(Duration.ZERO);
        Optional<String> written = readValue();
        assertReportIsRefused("b1", getTrueTimeMillis());
        assertThat(readValue()).isEqualTo(written);
    }

    private void setClockSkews(Duration skew) {
        cluster.getNodes().getAllNodes().forEach(node -> node.getHost().setClockSkew(skew));
        cluster.runFor(Duration.ofSeconds(10));
    }

    private void runWrite(String command) {
        this.<WriteResult>sendRequest("a1", (service, call) -> {
            if (command.equals("SET")) {
                service.set(KEY, "set".getBytes(StandardCharsets.UTF_8), Expiry.NONE, call);
            } else {
                service.delete(KEY, call);
            }
        });
    }

    private void sendReport(long eventTimeMillis, String value) {
        var report = new EventTimeWrite(eventTimeMillis, value.getBytes(StandardCharsets.UTF_8));
        this.<WriteResult>sendRequest("b1", (service, call) -> service.setNewer(KEY, report, call));
    }

    private Optional<String> readValue() {
        return readRecord().map(record -> new String(record.value(), StandardCharsets.UTF_8));
    }

    private Optional<VersionedValue> readRecord() {
        return Optional.ofNullable(this.<VersionedValue>sendRequest("c1", (service, call) -> service.get(KEY, call)));
    }

    private long getTrueTimeMillis() {
        return cluster.getSimulation().getTrueTimeMillis();
    }

    private <T> T sendRequest(String name, BiConsumer<KeyValueService, ClientCall<T>> request) {
        return cluster.runCommand("a request", callback -> startRequest(name, request, callback));
    }

    private <T> void startRequest(
            String name, BiConsumer<KeyValueService, ClientCall<T>> request, Callback<T> callback) {
        SimulatedNode node = cluster.getNode(name);
        request.accept(
                node.getNode().getCoordinator(0),
                new SimulatedCall<>(
                        node.getHost().getProcess().getDataLoops().getFirst().environment(),
                        ReplicationSettings.DEFAULT.requestTimeout(),
                        1024,
                        callback));
    }
}
