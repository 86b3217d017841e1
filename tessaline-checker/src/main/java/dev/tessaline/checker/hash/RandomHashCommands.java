package dev.tessaline.checker.hash;

import dev.tessaline.checker.hash.HashCommand.Block;
import dev.tessaline.checker.hash.HashCommand.ExpiryCondition;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws the commands of one key from a random subset, so that some keys get only reports, or only blocks. Thread-safe. */
public final class RandomHashCommands {
    private static final List<String> FIELD_NAMES = List.of("a", "b", "c");
    private static final int MAX_PIPELINE_LENGTH = 3;
    private static final int MAX_BLOCK_LENGTH = 4;
    private static final int MAX_TIME_TO_LIVE_MILLIS = 3000;

    /** No sum of increments leads from one value to another. */
    private static final long VALUE_SPACING = 1_000_000;

    /** A SET above a report raises the floor by microseconds, which must not reach the next event time. */
    private static final long EVENT_TIME_STEP_MILLIS = 50;

    private static final int MAX_EVENT_AGE_STEP_COUNT = 20;
    private static final long EVENT_LEAD_MILLIS = 10_000;

    private final RandomGenerator random;
    private final LongSupplier clockMillis;
    private final List<Kind> kinds = new ArrayList<>(List.of(Kind.HGETALL));
    private final List<EventTimes> eventTimes;
    private int lastId;

    private enum Kind {
        HGETALL,
        PEXPIRETIME,
        HSET,
        HSETNX,
        HINCRBY,
        HSETNEWER,
        HDEL,
        PEXPIREAT,
        PERSIST,
        DEL,
        SET,
        WATCH,
        EXEC
    }

    /** The outcome of a report that is before or after the time of every write depends only on the order of the calls. */
    private enum EventTimes {
        BEFORE_WRITES,
        AMONG_WRITES,
        AFTER_WRITES
    }

    /** {@code clockMillis} returns Unix time. */
    public RandomHashCommands(RandomGenerator random, LongSupplier clockMillis) {
        this.random = random;
        this.clockMillis = clockMillis;
        double probability = drawElement(List.of(0.25, 0.5, 1.0));
        Stream.of(Kind.values()).filter(_ -> random.nextDouble() < probability).forEach(kinds::add);
        kinds.add(drawElement(List.copyOf(EnumSet.range(Kind.HSET, Kind.HSETNEWER))));
        eventTimes = random.nextInt(4) == 0
                ? List.of(EventTimes.values())
                : List.of(random.nextBoolean() ? EventTimes.BEFORE_WRITES : EventTimes.AFTER_WRITES);
    }

    public boolean hasReports() {
        return kinds.contains(Kind.HSETNEWER);
    }

    /** Returns reads of the whole state of a key. */
    public static List<HashCommand> createReads() {
        return List.of(new HashCommand.ReadFields(), new HashCommand.ReadExpiry());
    }

    /** Only the last command can be a WATCH. If that succeeds, the client sends {@link #createBlock} for it. */
    public synchronized List<HashCommand> createPipeline() {
        int length = random.nextBoolean() ? 1 : 1 + random.nextInt(MAX_PIPELINE_LENGTH);
        List<HashCommand> commands = new ArrayList<>();
        do {
            commands.add(createCommand(drawElement(kinds)));
        } while (commands.size() < length && !(commands.getLast() instanceof HashCommand.Watch));
        return commands;
    }

    public synchronized Block createBlock(int watchId) {
        List<Kind> allowedKinds = kinds.stream()
                .filter(kind -> kind != Kind.WATCH && kind != Kind.EXEC)
                .toList();
        return new Block(
                watchId,
                Stream.generate(() -> createCommand(drawElement(allowedKinds)))
                        .limit(1 + random.nextInt(MAX_BLOCK_LENGTH))
                        .toList());
    }

    private HashCommand createCommand(Kind kind) {
        return switch (kind) {
            case HGETALL -> new HashCommand.ReadFields();
            case PEXPIRETIME -> new HashCommand.ReadExpiry();
            case HSET -> new HashCommand.SetFields(createFields());
            case HSETNX -> new HashCommand.SetAbsentField(drawElement(FIELD_NAMES), createValue());
            case HINCRBY -> new HashCommand.IncrementField(drawElement(FIELD_NAMES), 1 + random.nextInt(2));
            case HSETNEWER -> new HashCommand.ReportFields(drawEventTimeMillis(), createFields());
            case HDEL -> new HashCommand.DeleteField(drawElement(FIELD_NAMES));
            case PEXPIREAT ->
                new HashCommand.Expire(drawExpiryMillis(), drawElement(List.of(ExpiryCondition.values())));
            case PERSIST -> new HashCommand.Persist();
            case DEL -> new HashCommand.Delete();
            // A string makes every hash command fail until it is deleted.
            case SET -> random.nextInt(3) == 0 ? new HashCommand.SetString() : new HashCommand.Delete();
            case WATCH -> new HashCommand.Watch(++lastId);
            case EXEC -> createBlock(Block.NO_WATCH);
        };
    }

    private SortedMap<String, String> createFields() {
        SortedMap<String, String> fields = new TreeMap<>();
        for (int count = 1 + random.nextInt(2); count > 0; count--) {
            fields.put(drawElement(FIELD_NAMES), createValue());
        }
        return fields;
    }

    private String createValue() {
        return Long.toString(++lastId * VALUE_SPACING);
    }

    private long drawExpiryMillis() {
        return switch (random.nextInt(8)) {
            case 0 -> 1;
            case 1, 2, 3 -> clockMillis.getAsLong() + random.nextInt(MAX_TIME_TO_LIVE_MILLIS >> random.nextInt(8));
            default -> HashCommand.MIN_FUTURE_MILLIS + random.nextInt(1000);
        };
    }

    private long drawEventTimeMillis() {
        long latestMillis = switch (drawElement(eventTimes)) {
            case BEFORE_WRITES -> (MAX_EVENT_AGE_STEP_COUNT + ++lastId) * EVENT_TIME_STEP_MILLIS;
            case AMONG_WRITES -> clockMillis.getAsLong();
            case AFTER_WRITES -> clockMillis.getAsLong() + EVENT_LEAD_MILLIS;
        };
        return (latestMillis / EVENT_TIME_STEP_MILLIS - random.nextInt(MAX_EVENT_AGE_STEP_COUNT))
                * EVENT_TIME_STEP_MILLIS;
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
