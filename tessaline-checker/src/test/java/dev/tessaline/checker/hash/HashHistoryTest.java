package dev.tessaline.checker.hash;

import static dev.tessaline.checker.hash.HashCommand.MIN_FUTURE_MILLIS;
import static dev.tessaline.checker.hash.HashReply.Status.OK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.checker.conditional.Verdict;
import dev.tessaline.checker.hash.HashCommand.Block;
import dev.tessaline.checker.hash.HashCommand.ExpiryCondition;
import dev.tessaline.checker.hash.HashReply.Fields;
import dev.tessaline.checker.hash.HashReply.Numeric;
import dev.tessaline.checker.hash.HashReply.Sequence;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Each history passes until its last call, which a faulty store would answer. */
class HashHistoryTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final HashCommand READ = new HashCommand.ReadFields();

    private final HashHistory history = new HashHistory(() -> NOW_MILLIS);

    @Test
    void concurrentWritesMustKeepBothFields() {
        HashCall first = beginCall(createSet("a", "1"));
        recordCall(createSet("b", "2"), new Numeric(1));
        recordCall(READ, new Fields(Map.of("b", "2")));
        history.recordReply(first, new Numeric(1));

        assertViolation(READ, new Fields(Map.of("a", "1")));
    }

    @Test
    void uncertainIncrementAppliesAtMostOnce() {
        history.recordUncertainty(beginCall(new HashCommand.IncrementField("a", 1)));
        recordCall(READ, new Fields(Map.of()));
        recordCall(READ, new Fields(Map.of("a", "1")));

        assertViolation(READ, new Fields(Map.of("a", "2")));
    }

    @Test
    void refusedWriteHasNoEffect() {
        history.recordRefusal(beginCall(createSet("a", "1")));

        assertViolation(READ, new Fields(Map.of("a", "1")));
    }

    @Test
    void pipelinedCallsKeepTheirOrder() {
        for (HashCall call : history.beginPipeline(List.of(createSet("a", "1"), createSet("b", "2")), "node")) {
            history.recordReply(call, new Numeric(1));
        }
        List<HashCall> calls = history.beginPipeline(List.of(createSet("a", "3"), createSet("a", "4")), "node");
        calls.forEach(call -> history.recordReply(call, new Numeric(0)));

        assertViolation(READ, new Fields(Map.of("a", "3", "b", "2")));
    }

    @Test
    void uncertainBlockAppliesWhole() {
        history.recordUncertainty(
                beginCall(new Block(Block.NO_WATCH, List.of(createSet("a", "1"), createSet("b", "2")))));

        assertViolation(READ, new Fields(Map.of("a", "1")));
    }

    @Test
    void blockFailsAfterChangesThatRestoreTheWatchedState() {
        recordCall(new HashCommand.Watch(1), OK);
        recordCall(new HashCommand.Watch(2), OK);
        recordCall(new Block(1, List.of(createSet("a", "1"))), new Sequence(List.of(new Numeric(1))));
        recordCall(new HashCommand.DeleteField("a"), new Numeric(1));

        assertViolation(new Block(2, List.of(createSet("a", "2"))), new Sequence(List.of(new Numeric(1))));
    }

    @Test
    void expiredHashDoesNotReturn() {
        recordCall(createSet("a", "1"), new Numeric(1));
        recordCall(new HashCommand.Expire(NOW_MILLIS, ExpiryCondition.NX), new Numeric(1));
        recordCall(READ, new Fields(Map.of("a", "1")));
        recordCall(READ, new Fields(Map.of()));

        assertViolation(new HashCommand.Persist(), new Numeric(1));
    }

    @Test
    void extendedExpiryKeepsTheHash() {
        recordCall(createSet("a", "1"), new Numeric(1));
        recordCall(new HashCommand.Expire(NOW_MILLIS, ExpiryCondition.NONE), new Numeric(1));
        recordCall(new HashCommand.Expire(MIN_FUTURE_MILLIS, ExpiryCondition.GT), new Numeric(1));
        recordCall(createSet("a", "2"), new Numeric(0));
        recordCall(new HashCommand.ReadExpiry(), new Numeric(MIN_FUTURE_MILLIS));

        assertViolation(READ, new Fields(Map.of()));
    }

    @Test
    void lateReportDoesNotReviveDeletedField() {
        recordCall(createReport(100, "a", "1"), OK);
        recordCall(createReport(50, "b", "2"), OK);
        recordCall(new HashCommand.DeleteField("a"), new Numeric(1));
        recordCall(createReport(150, "a", "3"), OK);
        recordCall(READ, new Fields(Map.of("b", "2")));

        assertViolation(READ, new Fields(Map.of("a", "3", "b", "2")));
    }

    @Test
    void deleteOfOneFieldHidesNoReportOfAnother() {
        recordCall(new HashCommand.DeleteField("a"), new Numeric(0));
        recordCall(createReport(100, "b", "1"), OK);

        assertViolation(READ, new Fields(Map.of()));
        assertThat(history.checkLinearizability(0, true).isLinearizable()).isTrue();
    }

    @Test
    void onlyReportsThatMayPrecedeAWriteAreOptional() {
        recordCall(createSet("a", "1"), new Numeric(1));
        recordCall(createReport(NOW_MILLIS, "a", "2"), OK);
        recordCall(READ, new Fields(Map.of("a", "1")));
        recordCall(createReport(NOW_MILLIS + 1, "a", "3"), OK);

        assertViolation(READ, new Fields(Map.of("a", "1")));
    }

    private void assertViolation(HashCommand command, HashReply reply) {
        assertThat(history.checkLinearizability(0).kind()).isEqualTo(Verdict.Kind.LINEARIZABLE);
        recordCall(command, reply);
        assertThat(history.checkLinearizability(0).kind()).isEqualTo(Verdict.Kind.NOT_LINEARIZABLE);
    }

    private void recordCall(HashCommand command, HashReply reply) {
        history.recordReply(beginCall(command), reply);
    }

    private HashCall beginCall(HashCommand command) {
        return history.beginPipeline(List.of(command), "node").getFirst();
    }

    private static HashCommand createSet(String field, String value) {
        return new HashCommand.SetFields(new TreeMap<>(Map.of(field, value)));
    }

    private static HashCommand createReport(long eventTimeMillis, String field, String value) {
        return new HashCommand.ReportFields(eventTimeMillis, new TreeMap<>(Map.of(field, value)));
    }
}
