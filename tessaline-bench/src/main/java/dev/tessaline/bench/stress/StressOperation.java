package dev.tessaline.bench.stress;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One command, or one MULTI block. An operation on hashes has keys of its own, so none gets WRONGTYPE. */
public enum StressOperation {
    GET,
    SET,
    GETSET,
    GETEX,
    GETRANGE,
    APPEND,
    SETRANGE,
    DEL,
    MGET,
    MSET,
    STRING_BLOCK,
    WATCHED_BLOCK,
    HSET,
    HSET_MANY,
    HINCRBY,
    HINCRBYFLOAT,
    HSETNEWER,
    HGET,
    HMGET,
    HGETALL,
    HRANDFIELD,
    HASH_BLOCK;

    /** The keys of an MGET or MSET take at most this much, and so do their values unless there is only one. */
    private static final int MAX_MULTI_KEY_BYTES = 4 << 20;

    private static final int MULTI_KEY_COUNT = 17;
    private static final int MAX_ARGUMENT_PAIRS = 500;
    private static final int MAX_APPENDED_BYTES = 1000;
    private static final int REPEATED_FIELD_COUNT = 4096;
    private static final int BLOCK_READ_COUNT = 200;

    /** Returns about how many bytes one operation sends, receives or rewrites. */
    long estimateBytes(StressRound round) {
        long valueBytes = (long) round.keyBytes() + (compareTo(HSET) >= 0 ? round.getHashBytes() : round.valueBytes());
        return switch (this) {
            case MGET, MSET -> getKeyCount(round) * valueBytes;
            case HMGET -> valueBytes + (long) MAX_ARGUMENT_PAIRS * round.getFieldBytes();
            case HRANDFIELD -> valueBytes + REPEATED_FIELD_COUNT * (32L + round.getFieldBytes());
            case HASH_BLOCK -> BLOCK_READ_COUNT * valueBytes + REPEATED_FIELD_COUNT * 32L;
            default -> valueBytes;
        };
    }

    /** {@code values} has the arguments that all clients share. */
    List<List<?>> createCommands(StressRound round, StressValues values, RandomGenerator random) {
        int keyIndex = random.nextInt(round.keyCount());
        byte[] key = values.getKey(keyIndex, compareTo(HSET) >= 0);
        String field = "f" + random.nextInt(round.fieldCount());
        return switch (this) {
            case GET, DEL, HGETALL -> List.of(List.of(name(), key));
            case SET, GETSET -> List.of(List.of(name(), key, values.getValue()));
            case GETEX -> List.of(List.of("GETEX", key, "EX", 3600));
            case GETRANGE -> List.of(List.of("GETRANGE", key, 1, -1));
            case APPEND -> List.of(List.of("APPEND", key, new byte[Math.min(round.valueBytes(), MAX_APPENDED_BYTES)]));
            case SETRANGE -> List.of(List.of("SETRANGE", key, round.valueBytes() - 1, "x"));
            case MGET, MSET -> List.of(createMultiKeyCommand(round, values, keyIndex));
            case STRING_BLOCK -> createBlock(List.of(List.of("SETRANGE", key, 0, "x"), List.of("GET", key)));
            case WATCHED_BLOCK -> {
                List<List<?>> commands = createBlock(List.of(List.of("EXPIRE", key, 3600)));
                commands.addFirst(List.of("WATCH", key));
                yield commands;
            }
            case HSET -> List.of(List.of("HSET", key, field, values.getFieldValue()));
            case HSET_MANY -> List.of(createFieldsCommand(key, 0, round, values));
            case HINCRBY -> List.of(List.of("HINCRBY", key, "count", 1));
            case HINCRBYFLOAT -> List.of(List.of("HINCRBYFLOAT", key, "sum", "1e-4000"));
            case HSETNEWER -> List.of(List.of("HSETNEWER", key, 1, field, values.getFieldValue()));
            case HGET -> List.of(List.of("HGET", key, field));
            case HMGET -> {
                List<Object> command = new ArrayList<>(List.of("HMGET", key));
                command.addAll(Collections.nCopies(MAX_ARGUMENT_PAIRS, field));
                yield List.of(command);
            }
            case HRANDFIELD -> List.of(List.of("HRANDFIELD", key, -REPEATED_FIELD_COUNT, "WITHVALUES"));
            case HASH_BLOCK -> {
                int count = random.nextBoolean() ? -REPEATED_FIELD_COUNT : -1;
                int readCount =
                        Math.min(random.nextBoolean() ? BLOCK_READ_COUNT : 2, 50_000 / (round.keyBytes() + 300));
                yield createBlock(Collections.nCopies(readCount, List.of("HRANDFIELD", key, count, "WITHVALUES")));
            }
        };
    }

    /** Returns the HSETs that give a hash all fields of {@code round}. */
    static List<List<?>> createHashCommands(byte[] key, StressRound round, StressValues values) {
        return IntStream.range(0, Math.ceilDiv(round.fieldCount(), MAX_ARGUMENT_PAIRS))
                .<List<?>>mapToObj(part -> createFieldsCommand(key, part * MAX_ARGUMENT_PAIRS, round, values))
                .toList();
    }

    private static List<?> createFieldsCommand(byte[] key, int firstIndex, StressRound round, StressValues values) {
        List<Object> command = new ArrayList<>(List.of("HSET", key));
        for (int index = firstIndex; index < Math.min(firstIndex + MAX_ARGUMENT_PAIRS, round.fieldCount()); index++) {
            Collections.addAll(command, "f" + index, values.getFieldValue());
        }
        return command;
    }

    private List<?> createMultiKeyCommand(StressRound round, StressValues values, int firstIndex) {
        List<Object> command = new ArrayList<>(List.of(name()));
        for (int offset = 0; offset < getKeyCount(round); offset++) {
            command.add(values.getKey((firstIndex + offset) % round.keyCount(), false));
            if (this == MSET) {
                command.add(values.getValue());
            }
        }
        return command;
    }

    private static int getKeyCount(StressRound round) {
        return Math.clamp(MAX_MULTI_KEY_BYTES / round.valueBytes(), 1, MULTI_KEY_COUNT);
    }

    private static List<List<?>> createBlock(List<List<?>> steps) {
        List<List<?>> commands = new ArrayList<>(steps);
        commands.addFirst(List.of("MULTI"));
        commands.add(List.of("EXEC"));
        return commands;
    }
}
