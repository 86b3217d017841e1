package dev.tessaline.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.checker.HistoryChecker;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ValueCodecTest {
    private static final Workload WORKLOAD = Workload.createFleet(10_000);
    private static final ValueCodec CODEC = new ValueCodec(WORKLOAD, -7);

    @Test
    void roundTripsKeysAndValueIds() {
        assertThat(CODEC.decodeValueId(42, CODEC.encodeValue(42, 9))).isEqualTo(9);
        assertThat(CODEC.decodeValueId(42, null)).isEqualTo(HistoryChecker.ABSENT);
        assertThat(ValueCodec.encodeKey(1203)).asString().isEqualTo("vehicle:0000001203");
        assertThat(ValueCodec.parseKey("vehicle:0000001203")).isEqualTo(1203);
    }

    @Test
    void detectsChangeOfAnyByte() {
        byte[] value = CODEC.encodeValue(42, 9);
        for (int index = 0; index < value.length; index++) {
            byte[] changed = value.clone();
            changed[index] ^= 1;
            assertThat(CODEC.decodeValueId(42, changed)).isIn(HistoryChecker.CORRUPT, HistoryChecker.PREEXISTING);
            assertThat(CODEC.decodeValueId(42, Arrays.copyOf(value, index))).isEqualTo(HistoryChecker.CORRUPT);
        }
    }

    @Test
    void distinguishesValuesOfOtherKeysAndRuns() {
        assertThat(CODEC.decodeValueId(43, CODEC.encodeValue(42, 9))).isEqualTo(HistoryChecker.CORRUPT);
        assertThat(CODEC.decodeValueId(42, new ValueCodec(WORKLOAD, 8).encodeValue(42, 9)))
                .isEqualTo(HistoryChecker.PREEXISTING);
    }

    @Test
    void fleetValuesHaveMedianOfAbout512Bytes() {
        int[] sizes = IntStream.range(0, 10_000)
                .map(key -> CODEC.encodeValue(key, 1).length)
                .sorted()
                .toArray();
        assertThat(sizes[sizes.length / 2]).isBetween(490, 535);
    }
}
