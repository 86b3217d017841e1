package dev.tessaline.bench.stress;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The keys and values of one round. Thread-safe. */
final class StressValues {
    private final String keyPrefix;
    private final int keyBytes;
    private final byte[] value;
    private final byte[] fieldValue;

    StressValues(String keyPrefix, StressRound round) {
        this.keyPrefix = keyPrefix;
        keyBytes = round.keyBytes();
        value = new byte[round.valueBytes()];
        fieldValue = new byte[round.getFieldBytes()];
    }

    byte[] getKey(int index, boolean hash) {
        byte[] name = (keyPrefix + (hash ? "h" : "s") + index).getBytes(StandardCharsets.US_ASCII);
        return Arrays.copyOf(name, Math.max(name.length, keyBytes));
    }

    byte[] getValue() {
        return value;
    }

    byte[] getFieldValue() {
        return fieldValue;
    }
}
