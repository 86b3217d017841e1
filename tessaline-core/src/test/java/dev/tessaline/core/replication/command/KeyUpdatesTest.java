package dev.tessaline.core.replication.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.TimeBounds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyUpdatesTest {
    private static final UpdateTime TIME = new UpdateTime(TimeBounds.ofExact(5_000_000), 9000);
    private static final long EXPIRES_AT_MILLIS = 7000;
    private static final byte[] NEW_VALUE = "new".getBytes(UTF_8);

    @ParameterizedTest
    @CsvSource({
        "ALWAYS, , 1",
        "ALWAYS, old, 1",
        "NX, , 1",
        "NX, '', 0",
        "XX, , 0",
        "XX, '', 1",
        "old, old, 1",
        "old, older, 0",
        "'', '', 1",
        "'', , 0"
    })
    void setStoresOnlyIfItsConditionIsSatisfied(String conditionText, String oldValue, int expectedNumber) {
        Condition condition = switch (conditionText) {
            case "ALWAYS" -> Condition.ALWAYS;
            case "NX" -> Condition.IF_ABSENT;
            case "XX" -> Condition.IF_PRESENT;
            default -> Condition.ofEquality(conditionText.getBytes(UTF_8));
        };
        KeyState state = createState(oldValue);

        UpdateResult result = new ConditionalSet(NEW_VALUE, condition, Expiry.NONE, true).apply(state, TIME);

        assertThat(result.number()).isEqualTo(expectedNumber);
        assertThat(result.value()).isEqualTo(state.getValue());
        if (expectedNumber == 0) {
            assertThat(result.newState()).isNull();
        } else {
            assertNewState(result, "new", VersionedValue.NO_EXPIRY);
        }
    }

    @Test
    void setReplacesOrKeepsTheExpiry() {
        assertNewState(applySet(Expiry.ofTimeToLive(100), "old"), "new", 5100);
        assertNewState(applySet(Expiry.ofUnixTime(100), "old"), "new", 100);
        assertNewState(applySet(null, "old"), "new", EXPIRES_AT_MILLIS);
        assertNewState(applySet(null, null), "new", VersionedValue.NO_EXPIRY);
        assertThat(applySet(null, "old").value()).isNull();
    }

    @ParameterizedTest
    @CsvSource({
        "0, 1, 1",
        "-1, 1, 0",
        "9223372036854775806, 1, 9223372036854775807",
        "-1, -9223372036854775807, -9223372036854775808"
    })
    void incrementKeepsTheExpiry(String oldValue, long amount, long expectedNumber) {
        UpdateResult result = new Increment(amount).apply(createState(oldValue), TIME);

        assertThat(result.number()).isEqualTo(expectedNumber);
        assertNewState(result, Long.toString(expectedNumber), EXPIRES_AT_MILLIS);
    }

    @Test
    void absentKeyCountsAsZeroOrEmpty() {
        assertNewState(new Increment(-5).apply(createState(null), TIME), "-5", VersionedValue.NO_EXPIRY);
        assertNewState(new Append(new byte[0]).apply(createState(null), TIME), "", VersionedValue.NO_EXPIRY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " 1", "1 ", "+1", "01", "-0", "-", "1.0", "1e3", "9223372036854775808"})
    void incrementRefusesAValueThatIsNoInteger(String oldValue) {
        assertError(new Increment(1).apply(createState(oldValue), TIME), "value is not an integer or out of range");
    }

    @ParameterizedTest
    @CsvSource({"9223372036854775807, 1", "-9223372036854775808, -1", "-1, -9223372036854775808"})
    void incrementRefusesAnOverflow(String oldValue, long amount) {
        assertError(new Increment(amount).apply(createState(oldValue), TIME), "increment or decrement would overflow");
    }

    @Test
    void appendKeepsTheExpiry() {
        UpdateResult result = new Append(NEW_VALUE).apply(createState("old"), TIME);

        assertThat(result.number()).isEqualTo(6);
        assertNewState(result, "oldnew", EXPIRES_AT_MILLIS);
    }

    @Test
    void appendStopsAtTheValueLimit() {
        var append = new Append(new byte[(8 << 20) - 1]);

        assertThat(append.apply(createState("a"), TIME).number()).isEqualTo(8 << 20);
        assertError(append.apply(createState("ab"), TIME), "string exceeds maximum allowed size (8388608 bytes)");
    }

    @ParameterizedTest
    @CsvSource({
        "ALWAYS, , 0, true",
        "ALWAYS, old, 1, true",
        "IF_PRESENT, , 0, false",
        "IF_EQUAL, old, 1, true",
        "IF_EQUAL, other, 0, false",
        "IF_NOT_EQUAL, old, 0, false",
        "IF_NOT_EQUAL, other, 1, true",
        "IF_NOT_EQUAL, , 0, false"
    })
    void deleteStoresATombstoneOnlyIfItsConditionIsSatisfied(
            Condition.Kind kind, String oldValue, int expectedNumber, boolean expectedTombstone) {
        UpdateResult result =
                new Delete(new Condition(kind, "old".getBytes(UTF_8)), false).apply(createState(oldValue), TIME);

        assertThat(result.number()).isEqualTo(expectedNumber);
        assertThat(result.newState() != null && !result.newState().hasValue()).isEqualTo(expectedTombstone);
    }

    @Test
    void onlyAnExpiryThatHasPassedRaisesTheFloor() {
        KeyState state = KeyState.of(new EventTimeWrite(1000, NEW_VALUE).toRecord(0));

        KeyState extended = new ChangeExpiry(Expiry.ofTimeToLive(100), 0, false)
                .apply(state, TIME)
                .newState();
        KeyState deleted = new ChangeExpiry(Expiry.ofUnixTime(5000), 0, false)
                .apply(state, TIME)
                .newState();

        assertThat(extended.getExpiresAtMillis()).isEqualTo(5100);
        assertThat(extended.getWriteInfo())
                .usingRecursiveComparison()
                .ignoringFields("writeTimeMicros")
                .isEqualTo(state.getWriteInfo());
        assertThat(extended.getWriteInfo().writeTimeMicros()).isEqualTo(5_000_000);
        assertThat(deleted.hasValue()).isFalse();
        assertThat(deleted.getWriteInfo().getFloorMillis()).isEqualTo(5000);
    }

    @ParameterizedTest
    @ValueSource(longs = {(8 << 20) - 2, Long.MAX_VALUE})
    void setRangeStopsAtTheValueLimit(long offset) {
        assertError(
                new SetRange(offset, NEW_VALUE).apply(createState(null), TIME),
                "string exceeds maximum allowed size (8388608 bytes)");
    }

    private static UpdateResult applySet(Expiry expiry, String oldValue) {
        return new ConditionalSet(NEW_VALUE, Condition.ALWAYS, expiry, false).apply(createState(oldValue), TIME);
    }

    private static KeyState createState(String value) {
        return KeyState.of(
                value == null ? null : new VersionedValue(new Version(1, 1), value.getBytes(UTF_8), EXPIRES_AT_MILLIS));
    }

    private static void assertNewState(UpdateResult result, String expectedValue, long expectedExpiresAtMillis) {
        assertThat(result.newState().getValue()).isEqualTo(expectedValue.getBytes(UTF_8));
        assertThat(result.newState().getExpiresAtMillis()).isEqualTo(expectedExpiresAtMillis);
    }

    private static void assertError(UpdateResult result, String expectedMessage) {
        assertThat(result.error()).hasMessage(expectedMessage);
        assertThat(result.newState()).isNull();
    }
}
