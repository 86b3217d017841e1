package dev.tessaline.checker.conditional;

import static dev.tessaline.checker.conditional.KeyCommand.DEL;
import static dev.tessaline.checker.conditional.KeyCommand.EXISTS;
import static dev.tessaline.checker.conditional.KeyCommand.GET;
import static dev.tessaline.checker.conditional.KeyCommand.createAppend;
import static dev.tessaline.checker.conditional.KeyCommand.createIncrement;
import static dev.tessaline.checker.conditional.KeyCommand.createSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyHistoryTest {
    private final KeyHistory history = new KeyHistory();

    @Test
    void acceptsTheRepliesOfRedis() {
        recordNumber(DEL, 0);
        recordNumber(createSet("a").withXx(), 0);
        recordNumber(createSet("a").withIfEq("a"), 0);
        recordValue(createSet("5").withNx().withGet(), null);
        recordValue(createSet("b").withNx().withGet(), "5");
        recordNumber(createIncrement(7), 12);
        recordNumber(createAppend(",x"), 4);
        recordCall(createIncrement(1), new KeyReply.NotAnInteger());
        recordNumber(createSet("c").withIfEq("12"), 0);
        recordNumber(createSet("c").withIfEq("12,x"), 1);
        recordValue(createSet("d").withXx().withGet(), "c");
        recordNumber(EXISTS, 1);
        recordNumber(DEL, 1);
        recordNumber(createIncrement(3), 3);
        recordNumber(DEL, 1);
        recordNumber(createAppend(",y"), 2);
        recordValue(GET, ",y");
        assertLinearizable(true);
    }

    @ParameterizedTest
    @CsvSource({"1, 0, true", "0, 1, true", "1, 1, false", "0, 0, false"})
    void requiresOneOfTwoDeletesToCount(long firstCount, long secondCount, boolean expected) {
        recordNumber(createSet("a"), 1);
        recordConcurrentNumbers(List.of(DEL, DEL), firstCount, secondCount);
        assertLinearizable(expected);
    }

    @ParameterizedTest
    @CsvSource({"1, 0, true", "1, 1, false", "0, 0, false"})
    void requiresOneWinnerOfARace(long firstResult, long secondResult, boolean expected) {
        recordConcurrentNumbers(List.of(createSet("a").withNx(), createSet("b").withNx()), firstResult, secondResult);
        assertLinearizable(expected);
    }

    @ParameterizedTest
    @CsvSource({"2, 1, true", "1, 1, false", "1, 3, false"})
    void requiresConsecutiveIncrements(long firstResult, long secondResult, boolean expected) {
        recordConcurrentNumbers(List.of(createIncrement(1), createIncrement(1)), firstResult, secondResult);
        assertLinearizable(expected);
    }

    @ParameterizedTest
    @CsvSource({"2, true", "12, true", "22, false"})
    void appliesAnUncertainIncrementOnceAtMostAndAtAnyLaterTime(long result, boolean expected) {
        history.beginCall(createIncrement(10), "client");
        recordNumber(createIncrement(1), 1);
        recordNumber(createIncrement(1), result);
        assertLinearizable(expected);
    }

    @Test
    void rejectsARepeatedToken() {
        history.beginCall(createAppend(",x"), "client");
        recordValue(GET, ",x,x");
        assertLinearizable(false);
    }

    @Test
    void rejectsTheEffectOfARefusedCall() {
        history.recordRefusal(history.beginCall(createIncrement(1), "client"));
        recordValue(GET, "1");
        assertLinearizable(false);
    }

    @Test
    void rejectsAnUncertainUpdateThatOverwritesALaterSet() {
        recordNumber(createSet("a"), 1);
        history.beginCall(createAppend(",x"), "client");
        recordNumber(createSet("b"), 1);
        recordValue(GET, "a,x");
        assertLinearizable(false);
    }

    @Test
    void rejectsAPipelineInReverseOrder() {
        KeyCall first = history.beginCall(createIncrement(1), "client");
        KeyCall second = history.beginPipelinedCall(createIncrement(1), "client", first);
        history.recordReply(first, new KeyReply.Numeric(2));
        history.recordReply(second, new KeyReply.Numeric(1));
        assertLinearizable(false);
    }

    @Test
    void letsAValueExpireOnlyOnceAndOnlyIfItHasAnExpiry() {
        recordNumber(createSet("1").withExpiry(), 1);
        recordNumber(createIncrement(1), 2);
        recordNumber(createIncrement(1), 1);
        assertLinearizable(true);
        recordValue(GET, null);
        assertLinearizable(false);
    }

    @Test
    void decidesAnOptionalSetBeforeItsReply() {
        recordCall(createSet("a").asOptional(), new KeyReply.Acknowledgement());
        recordValue(GET, null);
        assertLinearizable(true);
        recordValue(GET, "a");
        assertLinearizable(false);
    }

    @Test
    void namesTheCallThatNoOrderAdmitsInALongHistory() {
        for (int count = 1; count <= 50_000; count += 2) {
            recordConcurrentNumbers(List.of(createIncrement(1), createIncrement(1)), count + 1, count);
        }
        recordValue(GET, "49999");
        Verdict verdict = history.checkLinearizability();
        assertThat(verdict.kind()).isEqualTo(Verdict.Kind.NOT_LINEARIZABLE);
        assertThat(verdict.description().lines().findFirst().orElseThrow()).contains("GET", "49999");
    }

    @Test
    void rejectsOperandsThatWouldMakeValuesAmbiguous() {
        assertThatThrownBy(() -> createSet("a,b")).hasMessageContaining("a,b");
        assertThatThrownBy(() -> createAppend("12")).hasMessageContaining("12");
        assertThatThrownBy(() -> createIncrement(-1)).hasMessageContaining("-1");
    }

    private void recordCall(KeyCommand command, KeyReply reply) {
        history.recordReply(history.beginCall(command, "client"), reply);
    }

    private void recordNumber(KeyCommand command, long number) {
        recordCall(command, new KeyReply.Numeric(number));
    }

    private void recordValue(KeyCommand command, String value) {
        recordCall(command, new KeyReply.Value(value));
    }

    private void recordConcurrentNumbers(List<KeyCommand> commands, long... numbers) {
        List<KeyCall> calls = commands.stream()
                .map(command -> history.beginCall(command, "client"))
                .toList();
        for (int index = 0; index < numbers.length; index++) {
            history.recordReply(calls.get(index), new KeyReply.Numeric(numbers[index]));
        }
    }

    private void assertLinearizable(boolean expected) {
        Verdict verdict = history.checkLinearizability();
        assertThat(verdict.kind())
                .as(verdict.description())
                .isEqualTo(expected ? Verdict.Kind.LINEARIZABLE : Verdict.Kind.NOT_LINEARIZABLE);
    }
}
