package dev.tessaline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.environment.Simulation;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReportCheckerTest {
    private static final Version VERSION = new Version(2000, -1);
    private static final byte[] VALUE = new byte[1];
    private static final long TIME_TO_LIVE_MILLIS = 3000;
    private static final long REPLY_DELAY_MILLIS = 5;

    private final Simulation simulation = new Simulation(1);
    private final long callMillis = simulation.getTrueTimeMillis();
    private final ReportChecker checker = new ReportChecker(Key.of("vehicle"), simulation.getWallClockRange());

    @BeforeEach
    void acknowledgeExpiringReport() {
        checker.beginRead().accept(new VersionedValue(new Version(1000, -1), VALUE, VersionedValue.NO_EXPIRY));
        Consumer<WriteResult> onReply = checker.beginReport(VERSION, VALUE, TIME_TO_LIVE_MILLIS);
        simulation.runFor(Duration.ofMillis(REPLY_DELAY_MILLIS));
        onReply.accept(new WriteResult(VERSION, false));
    }

    @ParameterizedTest
    @ValueSource(
            longs = {TIME_TO_LIVE_MILLIS / 2, TIME_TO_LIVE_MILLIS + REPLY_DELAY_MILLIS + 1, 2 * TIME_TO_LIVE_MILLIS})
    void rejectsAWrongTimeToLive(long timeToLiveMillis) {
        assertCheckFails(Check.EXPIRY_TIME, () -> readReport(callMillis + timeToLiveMillis));
    }

    @Test
    void rejectsAMissingExpiry() {
        assertCheckFails(Check.EXPIRY_TIME, () -> readReport(VersionedValue.NO_EXPIRY));
    }

    @Test
    void rejectsAnExpiryThatCountsFromAfterTheFirstReply() {
        long latestExpiryMillis = callMillis + REPLY_DELAY_MILLIS + TIME_TO_LIVE_MILLIS;
        simulation.runFor(Duration.ofSeconds(1));

        assertCheckFails(Check.P2_FRESH_READ, () -> readReport(latestExpiryMillis + 1));
        readReport(latestExpiryMillis);
    }

    @Test
    void acceptsAnAbsentKeyOnlyOnceTheReportMayHaveExpired() {
        assertCheckFails(Check.P1_DURABLE_WRITE, () -> checker.beginRead().accept(null));

        simulation.runFor(Duration.ofMillis(TIME_TO_LIVE_MILLIS));
        checker.beginRead().accept(null);
    }

    private void readReport(long expiresAtMillis) {
        checker.beginRead().accept(new VersionedValue(VERSION, VALUE, expiresAtMillis));
    }

    private static void assertCheckFails(Check expected, Runnable action) {
        assertThatThrownBy(action::run)
                .isInstanceOfSatisfying(
                        CheckFailure.class,
                        failure -> assertThat(failure.getCheck()).isEqualTo(expected));
    }
}
