package dev.tessaline.core.replication.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.ResetEventTime;
import dev.tessaline.core.replication.RestoreReport;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.core.update.Transaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class HashUpdatesTest {
    private static final List<String> NAMES = List.of("a", "b", "c");
    private static final long MAX_EVENT_LEAD_MILLIS = 310_000;

    private KeyState state = KeyState.of(null);
    private long nowMillis = 100;

    /** Keeps a floor and a value for every name forever, which a hash cannot afford. */
    private static final class Model {
        final Map<String, String> values = new HashMap<>();
        final Map<String, Long> floors = new HashMap<>();
        final Set<String> reportedNames = new HashSet<>();

        void write(String name, String value, long timeMillis) {
            values.compute(name, (_, _) -> value);
            floors.merge(name, timeMillis, Math::max);
            reportedNames.remove(name);
        }

        void report(String name, String value, long timeMillis) {
            long floor = floors.getOrDefault(name, -1L);
            if (timeMillis > floor
                    || (timeMillis == floor && reportedNames.contains(name) && value.compareTo(values.get(name)) > 0)) {
                write(name, value, timeMillis);
                reportedNames.add(name);
            }
        }

        void deleteAll(long timeMillis) {
            long floor = floors.values().stream().reduce(timeMillis, Math::max);
            NAMES.forEach(name -> write(name, null, floor));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void randomCommandsMatchTheModel(int seed) {
        var random = new SplittableRandom(seed);
        var model = new Model();
        for (int step = 0; step < 2000; step++) {
            nowMillis += random.nextInt(3);
            String name = NAMES.get(random.nextInt(NAMES.size()));
            String value = "v" + random.nextInt(4);
            switch (random.nextInt(12)) {
                case 0 -> {
                    assertThat(setField(name, value).number()).isEqualTo(model.values.containsKey(name) ? 0 : 1);
                    model.write(name, value, nowMillis);
                }
                case 1, 2 -> {
                    assertThat(deleteField(name).number()).isEqualTo(model.values.containsKey(name) ? 1 : 0);
                    model.write(name, null, nowMillis);
                }
                case 3 -> {
                    applyUpdate(Delete.UNCONDITIONAL);
                    model.deleteAll(nowMillis);
                }
                default -> {
                    long eventTimeMillis = nowMillis + random.nextInt(-6, 6);
                    reportField(eventTimeMillis, name, value);
                    model.report(name, value, eventTimeMillis);
                }
            }
            assertThat(readFields()).as("step %d", step).isEqualTo(model.values);
        }
    }

    @Test
    void orderAndRepetitionOfReportsDoNotMatter() {
        List<String> reports =
                new ArrayList<>(List.of("0 a x", "9 b y", "10 a p", "10 a q", "10 a q", "8 b z", "0 c x"));
        var random = new SplittableRandom(1);
        for (int round = 0; round < 50; round++) {
            state = KeyState.of(null);
            Collections.shuffle(reports, random);
            for (String report : reports) {
                String[] words = report.split(" ", -1);
                reportField(Long.parseLong(words[0]), words[1], words[2]);
            }
            assertThat(readFields()).isEqualTo(Map.of("a", "q", "b", "y", "c", "x"));
            assertThat(state.hasReportHistory()).isTrue();
        }
    }

    @Test
    void evictedMarkerStillRejectsALateReport() {
        reportField(10, "kept", "old");
        for (int index = 0; index < 1000; index++) {
            deleteField("deleted" + index);
        }

        reportField(99, "deleted0", "late");
        reportField(11, "kept", "new");

        assertThat(readFields()).isEqualTo(Map.of("kept", "new"));
        assertThat(state.getValue().length).isLessThan(8192);
    }

    @Test
    void lateReportRevivesNoExpiredHash() {
        reportField(50, "a", "v");
        applyUpdate(new ChangeExpiry(Expiry.ofTimeToLive(10), 0, false));
        nowMillis += 10;

        reportField(50, "b", "late");
        assertThat(state.hasValue()).isFalse();
        reportField(51, "b", "later");
        assertThat(readFields()).isEqualTo(Map.of("b", "later"));
        assertThat(state.getExpiresAtMillis()).isEqualTo(VersionedValue.NO_EXPIRY);
    }

    @Test
    void hashBeyondALimitIsRefusedWithoutAChange() {
        applyUpdate(new SetFields(
                IntStream.range(0, 4096)
                        .mapToObj(index -> createField("f" + index, ""))
                        .toList(),
                false));
        assertThat(setField("more", "").error()).hasMessage("a hash must have at most 4096 fields, got 4097");
        assertThat(readFields()).hasSize(4096);

        applyUpdate(Delete.UNCONDITIONAL);
        setField("a", "v".repeat((1 << 20) - 1));
        assertThat(reportField(200, "b", "").error()).hasMessageEndingWith("at most 1048576 bytes, got 1048577");
        assertThat(readFields()).containsOnlyKeys("a");
    }

    @Test
    void commandsThatRedis7LacksCheckTheType() {
        setField("a", "v");
        Condition condition = Condition.ofInequality(new byte[0]);
        assertThat(applyUpdate(new Delete(condition, false))).isSameAs(UpdateResult.WRONG_TYPE);
        assertThat(applyUpdate(new ConditionalSet(new byte[0], condition, null, false)))
                .isSameAs(UpdateResult.WRONG_TYPE);

        applyUpdate(new RestoreReport(new EventTimeWrite(101, new byte[0])));
        assertThat(state.isString()).isTrue();
        assertThat(reportField(200, "a", "v")).isSameAs(UpdateResult.WRONG_TYPE);
    }

    @Test
    void resetLowersTheFloorOfEveryField() {
        nowMillis = 1_000_000;
        reportField(nowMillis, "a", "from wrong clocks");
        nowMillis = 100;
        assertThat(reportField(100, "a", "refused").error()).hasMessageContaining("RESETEVENTTIME");

        assertThat(applyUpdate(ResetEventTime.INSTANCE).number()).isEqualTo(1);
        reportField(101, "a", "new");

        assertThat(readFields()).isEqualTo(Map.of("a", "new"));
    }

    @Test
    void deleteOfAFieldOfAnAbsentKeyHidesOnlyTheReportsOfThatField() {
        deleteField("alarm");
        deleteField("door");
        assertThat(state.hasValue()).isFalse();

        reportField(99, "alarm", "late");
        reportField(99, "fuel", "40");
        reportField(99, "door", "late");

        assertThat(readFields()).isEqualTo(Map.of("fuel", "40"));
    }

    @Test
    void markerThatATombstoneEvictsStillRejectsALateReport() {
        for (int index = 0; index < 100; index++) {
            deleteField("deleted" + index);
        }

        reportField(99, "deleted0", "late");

        assertThat(state.hasValue()).isFalse();
    }

    @ParameterizedTest(name = "the future report comes first: {0}")
    @ValueSource(booleans = {false, true})
    void futureReportOfOneFieldDoesNotHideTheWrongFloorOfAnother(boolean reportsFirst) {
        if (reportsFirst) {
            reportField(200_000, "speed", "30");
        }
        nowMillis = 120_000;
        setField("fuel", "from wrong clocks");
        nowMillis = 100;
        assertThat(reportField(200_001, "speed", "31").error()).isNull();

        assertThat(reportField(100, "fuel", "refused").error()).hasMessageContaining("RESETEVENTTIME");
        assertThat(applyUpdate(ResetEventTime.INSTANCE).number()).isEqualTo(1);
        reportField(101, "fuel", "new");
        assertThat(readFields()).containsEntry("fuel", "new");
    }

    @Test
    @ExpectedToFail(
            value = "A marker keeps the write time, which alone shows a wrong floor below a future report",
            withExceptions = AssertionError.class)
    void futureReportOfOneFieldDoesNotHideTheWrongMarkerOfAnother() {
        reportField(200_000, "speed", "30");
        nowMillis = 120_000;
        deleteField("fuel");
        nowMillis = 100;

        assertThat(reportField(100, "fuel", "refused").error()).isNotNull();
    }

    @Test
    void writeAboveAFutureReportLeavesAValidFloor() {
        reportField(200_000, "fuel", "future");
        setField("fuel", "set");
        reportField(200_001, "speed", "30");

        assertThat(reportField(100, "fuel", "ignored").error()).isNull();
        assertThat(applyUpdate(ResetEventTime.INSTANCE).number()).isZero();
    }

    @Test
    void lateReportWithItsExpiryDoesNotHideACurrentOne() {
        nowMillis = 10_000;
        sendHeartbeat(5000, "late");
        assertThat(state.hasValue()).isFalse();

        sendHeartbeat(9900, "current");

        assertThat(readFields()).isEqualTo(Map.of("state", "current"));
        assertThat(state.getExpiresAtMillis()).isEqualTo(11_900);
    }

    @Test
    void expiryBeforeTheReportOfItsBlockCountsAsADelete() {
        applyUpdate(new Transaction(
                null,
                List.of(
                        new ReportFields(50, List.of(createField("a", "v"))),
                        new ChangeExpiry(Expiry.ofUnixTime(1), 0, false))));

        reportField(99, "a", "late");

        assertThat(state.hasValue()).isFalse();
    }

    private void sendHeartbeat(long eventTimeMillis, String value) {
        Expiry expiry = Expiry.ofUnixTime(eventTimeMillis + 2000);
        applyUpdate(new Transaction(
                null,
                List.of(
                        new ReportFields(eventTimeMillis, List.of(createField("state", value))),
                        new ChangeExpiry(expiry, ChangeExpiry.IF_NO_EXPIRY, false),
                        new ChangeExpiry(expiry, ChangeExpiry.IF_LATER, false))));
    }

    private UpdateResult setField(String name, String value) {
        return applyUpdate(new SetFields(List.of(createField(name, value)), false));
    }

    private UpdateResult reportField(long eventTimeMillis, String name, String value) {
        return applyUpdate(new ReportFields(eventTimeMillis, List.of(createField(name, value))));
    }

    private UpdateResult deleteField(String name) {
        return applyUpdate(new DeleteFields(List.of(name.getBytes(UTF_8))));
    }

    private static FieldValue createField(String name, String value) {
        return new FieldValue(name.getBytes(UTF_8), value.getBytes(UTF_8));
    }

    private UpdateResult applyUpdate(KeyUpdate update) {
        var time = new UpdateTime(TimeBounds.ofExact(nowMillis * 1000), nowMillis + MAX_EVENT_LEAD_MILLIS);
        state = state.applyExpiry(time.now());
        UpdateResult result = update.apply(state, time);
        state = Objects.requireNonNullElse(result.newState(), state);
        return result;
    }

    private Map<String, String> readFields() {
        return state.readHash().getFields().stream()
                .collect(Collectors.toMap(
                        field -> new String(field.name(), UTF_8), field -> new String(field.value(), UTF_8)));
    }
}
