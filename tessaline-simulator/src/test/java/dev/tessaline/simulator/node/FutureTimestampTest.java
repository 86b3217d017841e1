package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.Versions;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.client.SimulatedCall;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reports for a key that was written while all clocks were a year ahead. */
class FutureTimestampTest {
    private static final Key KEY = Key.of("vehicle");
    private static final Duration YEAR = Duration.ofDays(365);

    private final SimulatedCluster cluster = SimulatedCluster.create(1, 3);

    @ParameterizedTest
    @ValueSource(strings = {"SET", "DEL", "SETNEWER"})
    void reportsFromAfterTheCorrectionTakeEffectInOrder(String command) {
        writeWhileClocksAreAhead(command);
        long nowMillis = getTrueTimeMillis();

        sendReport(nowMillis - 2, "first");
        assertThat(readValue()).hasValue("first");
        sendReport(nowMillis, "third");
        sendReport(nowMillis - 1, "second");

        assertThat(readValue()).hasValue("third");
        assertThat(Versions.getEventTimeMillis(readRecord().orElseThrow().version()))
                .hasValue(nowMillis);
    }

    @Test
    void aReportFromBeforeTheCorrectionUndoesNoDelete() {
        long eventTimeMillis = getTrueTimeMillis();
        writeWhileClocksAreAhead("DEL");

        sendReport(eventTimeMillis, "late");

        assertThat(readValue()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET", "DEL"})
    void aLaterWriteIsOrderedAgainstReportsByItsTrueTime(String command) {
        writeWhileClocksAreAhead("SETNEWER");
        long beforeMillis = getTrueTimeMillis() - 10;
        runWrite(command);
        Optional<String> written = command.equals("SET") ? Optional.of("set") : Optional.empty();

        sendReport(beforeMillis, "before");
        assertThat(readValue()).isEqualTo(written);
        assertThat(readRecord().stream())
                .allMatch(
                        record -> Versions.getEventTimeMillis(record.version()).isEmpty());

        sendReport(getTrueTimeMillis() + 10, "after");
        assertThat(readValue()).hasValue("after");
    }

    @Test
    void aRepeatedReportUndoesNoLaterDeleteEvenIfItsEventTimeIsAhead() {
        writeWhileClocksAreAhead("DEL");
        long eventTimeMillis = getTrueTimeMillis() + 60_000;
        sendReport(eventTimeMillis, "ahead");
        assertThat(readValue()).hasValue("ahead");
        runWrite("DEL");
        runWrite("DEL");

        sendReport(eventTimeMillis, "ahead");

        assertThat(readValue()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "The version of a key without a report history has no room for the true time",
            withExceptions = AssertionError.class)
    void theFirstReportOfAKeyTakesEffect() {
        setClockSkews(YEAR);
        runWrite("SET");
        setClockSkews(Duration.ZERO);

        sendReport(getTrueTimeMillis(), "first");

        assertThat(readValue()).hasValue("first");
    }

    @Test
    @ExpectedToFail(
            value = "A restored version has no room for the time of the DEL beside its event time",
            withExceptions = AssertionError.class)
    void aDeletedReportStaysIgnoredAfterAnEarlierOneIsRestored() {
        writeWhileClocksAreAhead("SETNEWER");
        long eventTimeMillis = getTrueTimeMillis();
        sendReport(eventTimeMillis, "deleted");
        runWrite("DEL");
        var restored = new EventTimeWrite(eventTimeMillis - 1000, "restored".getBytes(StandardCharsets.UTF_8));
        this.<Boolean>sendRequest("a1", (service, call) -> service.restoreReport(KEY, restored, call));

        sendReport(eventTimeMillis, "deleted");

        assertThat(readValue()).hasValue("restored");
    }

    private void writeWhileClocksAreAhead(String command) {
        sendReport(getTrueTimeMillis() - 1000, "initial");
        setClockSkews(YEAR);
        if (command.equals("SETNEWER")) {
            sendReport(getTrueTimeMillis() + YEAR.toMillis(), "future");
        } else {
            runWrite(command);
        }
        setClockSkews(Duration.ZERO);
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
        SimulatedNode node = cluster.getNode(name);
        return cluster.runCommand(
                "a request",
                callback -> request.accept(
                        node.getNode().getCoordinator(0),
                        new SimulatedCall<>(
                                node.getHost()
                                        .getProcess()
                                        .getDataLoops()
                                        .getFirst()
                                        .environment(),
                                ReplicationSettings.DEFAULT.requestTimeout(),
                                1024,
                                callback)));
    }
}
