package dev.tessaline.core.replication.round;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SequenceTableTest {
    @Test
    void behavesLikeALinkedMapAcrossCyclesAndIdOverflow() {
        SplittableRandom random = new SplittableRandom(1);
        SequenceTable<Integer> table = new SequenceTable<>(Long.MAX_VALUE - 20_000);
        Map<Long, Integer> expected = new LinkedHashMap<>();
        for (int value = 0; value < 50_000; value++) {
            long id = table.add(value);
            expected.put(id, value);
            long removedId = id - random.nextInt(1 << random.nextInt(16));
            assertThat(table.get(removedId)).isEqualTo(expected.remove(removedId));
            table.remove(removedId);
        }
        assertThat(table.get(Long.MIN_VALUE + 40_000)).isNull();
        List<Integer> actualValues = new ArrayList<>();
        table.forEach(actualValues::add);
        assertThat(actualValues).isEqualTo(List.copyOf(expected.values()));
        expected.keySet().forEach(table::remove);
        assertThat(table.isEmpty()).isTrue();
    }
}
