package dev.tessaline.core.update;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.replication.command.ReportFields;
import dev.tessaline.core.replication.command.SetRange;
import dev.tessaline.core.time.TimeBounds;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransactionTest {
    private static final UpdateTime TIME = new UpdateTime(TimeBounds.ofExact(5_000_000), 9000);

    @Test
    void blockThatWouldCopyTooMuchChangesNothing() {
        KeyUpdate grow = new SetRange((8 << 20) - 1, new byte[1]);
        var transaction = new Transaction(null, List.of(grow, grow, grow, grow));

        UpdateResult result = transaction.apply(KeyState.of(null), TIME);

        assertThat(result.error()).hasMessageContaining("must read at most 16777216 bytes");
        assertThat(result.newState()).isNull();
    }

    @Test
    void blockReturnsALargeValueOnlyOnce() {
        KeyUpdate grow = new SetRange(100_000, new byte[1]);

        UpdateResult once = new Transaction(null, List.of(grow, ReadKey.RECORD, grow)).apply(KeyState.of(null), TIME);
        UpdateResult twice =
                new Transaction(null, List.of(grow, ReadKey.RECORD, ReadKey.RECORD)).apply(KeyState.of(null), TIME);

        assertThat(Transaction.decodeResults(once)).hasSize(3);
        assertThat(twice.error()).hasMessageContaining("must have at most 65536 bytes");
        assertThat(twice.newState()).isNull();
    }

    @Test
    void eventTimeIsTheOneThatIsMostLikelyOutOfRange() {
        assertThat(createReports(5, 7, 6).getEventTimeMillis()).hasValue(7);
        assertThat(createReports(5, -1, 6).getEventTimeMillis()).hasValue(-1);
    }

    private static Transaction createReports(long... timesMillis) {
        return new Transaction(
                null,
                Arrays.stream(timesMillis)
                        .<KeyUpdate>mapToObj(timeMillis -> new ReportFields(timeMillis, List.of()))
                        .toList());
    }
}
