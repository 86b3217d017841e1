package dev.tessaline.bench.stress;

import dev.tessaline.core.store.HashFields;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The shape of one load. Each client repeats a pipeline of {@code pipelineDepth} operations, which it draws from {@code
 * operations}.
 *
 * @param throughProxy whether the clients use the proxy or the first node
 * @param racing whether every fourth client uses the second node instead
 * @param fieldCount of each hash, whose fields together have about {@code valueBytes}, within the limit of a hash
 * @param afterSmallReads whether small reads precede each pipeline, so that the server expects small values
 */
public record StressRound(
        boolean throughProxy,
        boolean racing,
        int clientCount,
        int pipelineDepth,
        int keyCount,
        int keyBytes,
        int valueBytes,
        int fieldCount,
        boolean afterSmallReads,
        List<StressOperation> operations) {
    /** One pipeline of each client takes about this many bytes at most. That exceeds every heap, and still ends in seconds. */
    private static final long MAX_PIPELINED_BYTES = 1536L << 20;

    private static final long MAX_PIPELINED_OPERATIONS = 50_000;
    private static final long MAX_STORED_BYTES = 128L << 20;
    private static final int MAX_OPERATION_KINDS = 4;

    /** Leaves room for the names, and for the two counters. */
    private static final int MAX_HASH_VALUE_BYTES = HashFields.MAX_BYTES - (32 << 10);

    public static StressRound drawRound(RandomGenerator random, int maxClientCount) {
        StressOperation[] kinds = StressOperation.values();
        List<StressOperation> operations = Stream.generate(() -> kinds[random.nextInt(kinds.length)])
                .limit(1 + random.nextInt(MAX_OPERATION_KINDS))
                .toList();
        int valueBytes = drawOne(random, 10, 500, 4000, 60_000, 200_000, 1 << 20, VersionedValue.MAX_VALUE_BYTES);
        var round = new StressRound(
                random.nextInt(4) > 0,
                random.nextBoolean(),
                Math.min(drawOne(random, 1, 8, 64, 500, 3900, 3900), maxClientCount),
                drawOne(random, 3, 30, 500, 4000),
                (int) Math.min(drawOne(random, 1, 20, 2000), MAX_STORED_BYTES / valueBytes),
                drawOne(random, 16, 16, 200, Key.MAX_BYTES),
                valueBytes,
                Math.min(drawOne(random, 1, 100, HashFields.MAX_FIELD_COUNT - 2), valueBytes),
                random.nextInt(4) > 0,
                operations);
        return round.limitLoad(random.nextBoolean());
    }

    int getFieldBytes() {
        return Math.max(1, Math.min(valueBytes, MAX_HASH_VALUE_BYTES) / fieldCount);
    }

    /** Returns about the size of a hash when it is decoded. */
    int getHashBytes() {
        return fieldCount * (getFieldBytes() + 100);
    }

    private StressRound limitLoad(boolean keepsClients) {
        long meanBytes = operations.stream()
                        .mapToLong(operation -> operation.estimateBytes(this))
                        .sum()
                / operations.size();
        long maxCount = Math.clamp(MAX_PIPELINED_BYTES / meanBytes, 1, MAX_PIPELINED_OPERATIONS);
        int newClientCount = Math.clamp(maxCount / (keepsClients ? 3 : Math.min(pipelineDepth, 200)), 1, clientCount);
        return new StressRound(
                throughProxy,
                racing,
                newClientCount,
                Math.clamp(maxCount / newClientCount, 1, pipelineDepth),
                keyCount,
                keyBytes,
                valueBytes,
                fieldCount,
                afterSmallReads,
                operations);
    }

    private static int drawOne(RandomGenerator random, int... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
