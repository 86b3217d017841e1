package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.time.TimeBounds;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The query of a SET need not read a record that is older than a recent time. A simulated disk omits half of those. */
class OmittedRecordTest extends CoordinatorFixture {
    private static final int KEY_COUNT = 40;

    private final List<Key> keys = createKeys(KEY_COUNT);

    @Test
    void aSetReplacesOldRecordsWithoutReadingAllOfThem() {
        useFastDisks();
        plantRecords(START_MILLIS - 1000);
        cluster.awaitResult(first.set(KEY, "value"));
        long earlierReadCount = first.host.getDisk().getReadRecordCount();

        keys.forEach(key -> cluster.awaitResult(first.set(key, "new")));

        assertThat(first.host.getDisk().getReadRecordCount() - earlierReadCount).isLessThan(KEY_COUNT * 3 / 4);
        assertThat(keys).allMatch(key -> cluster.awaitResult(second.get(key)).equals("new"));
    }

    @Test
    void aSetReplacesRecordsThatAreAheadOfItsTime() {
        plantRecords(START_MILLIS + 2000);

        keys.forEach(key -> cluster.awaitResult(first.set(key, "new")));

        assertThat(keys).allMatch(key -> cluster.awaitResult(second.get(key)).equals("new"));
    }

    @Test
    void aSetReplacesOmittedRecordsAfterItsTimeHasSteppedBack() {
        for (Key key : keys) {
            // A larger step would also end the lease of the local replica.
            long nowMicros = cluster.simulation.getTrueTimeMillis() * 1000;
            Stream.of(first, second, third).forEach(node -> node.plantRecord(key, nowMicros + 100_000, "old"));
            first.fixedTime = TimeBounds.ofExact(nowMicros + 200_000);
            cluster.awaitResult(first.set(KEY, "value"));
            first.fixedTime = TimeBounds.UNKNOWN;
            cluster.awaitResult(first.set(key, "new"));
        }

        assertThat(keys).allMatch(key -> cluster.awaitResult(second.get(key)).equals("new"));
    }

    private void plantRecords(long timeMillis) {
        Stream.of(first, second, third)
                .forEach(node -> keys.forEach(key -> node.plantRecord(key, timeMillis * 1000, "old")));
    }
}
