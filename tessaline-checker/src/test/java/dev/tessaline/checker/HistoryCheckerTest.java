package dev.tessaline.checker;

import static dev.tessaline.checker.HistoryChecker.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.checker.Violation.Kind;
import org.junit.jupiter.api.Test;

class HistoryCheckerTest {
    private static final int KEY = 4321;

    private final HistoryChecker checker = new HistoryChecker(5000, InitialState.ABSENT, () -> 0, null);

    @Test
    void acceptsSequentialHistory() {
        read(ABSENT);
        read(write(Outcome.OK));
        delete(Outcome.OK);
        read(ABSENT);
        read(write(Outcome.OK));
        assertViolations();
    }

    @Test
    void reportsAcknowledgedWriteThatDisappears() {
        write(Outcome.OK);
        read(ABSENT);
        assertViolations(Kind.LOST_WRITE);
    }

    @Test
    void reportsOlderValueInFinalRead() {
        int older = write(Outcome.OK);
        write(Outcome.OK);
        checker.completeRead(begin(OperationType.FINAL_READ), older);
        assertViolations(Kind.LOST_WRITE);
    }

    @Test
    void reportsStaleReadAtOnceAndOnlyOnce() {
        int older = write(Outcome.OK);
        write(Outcome.OK);
        read(older);
        assertThat(checker.getViolationCount()).isOne();
        read(older);
        assertViolations(Kind.STALE_READ);
    }

    @Test
    void reportsOlderValueAfterNewerValueOfPendingWrite() {
        int older = write(Outcome.OK);
        read(begin(OperationType.WRITE).getValueId());
        read(older);
        assertViolations(Kind.STALE_READ);
    }

    @Test
    void reportsRevivedKey() {
        int valueId = write(Outcome.OK);
        delete(Outcome.OK);
        read(valueId);
        assertViolations(Kind.REVIVED_KEY);
    }

    @Test
    void reportsRefusedWriteThatIsReadLater() {
        read(write(Outcome.REFUSED));
        assertViolations(Kind.REFUSED_WRITE_APPLIED);
    }

    @Test
    void reportsWriteThatIsRefusedAfterBeingRead() {
        Operation write = begin(OperationType.WRITE);
        read(write.getValueId());
        checker.complete(write, Outcome.REFUSED);
        assertViolations(Kind.REFUSED_WRITE_APPLIED);
    }

    @Test
    void reportsRefusedDeleteThatTakesEffect() {
        write(Outcome.OK);
        delete(Outcome.REFUSED);
        read(ABSENT);
        assertViolations(Kind.LOST_WRITE);
    }

    @Test
    void reportsCorruptValue() {
        write(Outcome.OK);
        read(HistoryChecker.CORRUPT);
        assertViolations(Kind.UNKNOWN_VALUE);
    }

    @Test
    void reportsReadsThatDisagreeOnOrderOfConcurrentWrites() {
        int first = begin(OperationType.WRITE).getValueId();
        int second = begin(OperationType.WRITE).getValueId();
        read(first);
        read(second);
        read(first);
        assertViolations(Kind.NOT_LINEARIZABLE);
    }

    @Test
    void acceptsUncertainWriteThatTakesEffectAfterLaterWrites() {
        int uncertain = write(Outcome.UNCERTAIN);
        read(write(Outcome.OK));
        read(uncertain);
        assertViolations();
    }

    @Test
    void uncertainDeleteExplainsOnlyOneDisappearance() {
        delete(Outcome.UNCERTAIN);
        write(Outcome.OK);
        read(ABSENT);
        assertThat(checker.getViolations()).isEmpty();
        write(Outcome.OK);
        read(ABSENT);
        assertViolations(Kind.LOST_WRITE);
    }

    @Test
    void rejectsMisuse() {
        assertThatThrownBy(() -> checker.begin(OperationType.READ, 5000, ""))
                .hasMessage("key must be in [0, 5000), got 5000");
        Operation write = begin(OperationType.WRITE);
        checker.complete(write, Outcome.OK);
        assertThatThrownBy(() -> checker.complete(write, Outcome.OK)).hasMessageContaining("completed twice");
    }

    private Operation begin(OperationType type) {
        return checker.begin(type, KEY, "node");
    }

    private int write(Outcome outcome) {
        Operation write = begin(OperationType.WRITE);
        checker.complete(write, outcome);
        return write.getValueId();
    }

    private void delete(Outcome outcome) {
        checker.complete(begin(OperationType.DELETE), outcome);
    }

    private void read(int valueId) {
        checker.completeRead(begin(OperationType.READ), valueId);
    }

    private void assertViolations(Kind... expected) {
        assertThat(checker.finish()).extracting(Violation::kind).containsExactly(expected);
    }
}
