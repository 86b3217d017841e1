package dev.tessaline.server.resp.diagnostics;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;

/** The latest data commands of a node that took {@link #THRESHOLD} or longer. Thread-safe. */
public final class SlowLog {
    /** Redis uses 10 ms, but here a duration includes the replicas' disk syncs, and a busy node has that as its p99. */
    public static final Duration THRESHOLD = Duration.ofMillis(50);

    public static final int MAX_ENTRY_COUNT = 128;
    private static final int MAX_ARGUMENT_COUNT = 32;
    private static final byte[] REDACTED = "(redacted)".getBytes(UTF_8);

    private final Deque<Entry> entries = new ArrayDeque<>();
    private long nextId;

    /** One command. {@code arguments} has its name and keys, and a placeholder for each other argument. */
    public record Entry(long id, Timing timing, List<byte[]> arguments, String clientAddress, String clientName) {}

    /** When a command was answered, in Unix time, and how long after its arrival. */
    public record Timing(long endTimeSeconds, long durationMicros) {}

    /** Adds a command, of whose {@code arguments} it retains only the name and those that {@code isKeyIndex} accepts. */
    public void addCommand(
            Timing timing, List<byte[]> arguments, IntPredicate isKeyIndex, String clientAddress, String clientName) {
        List<byte[]> redacted = redactArguments(arguments, isKeyIndex);
        synchronized (this) {
            if (entries.size() == MAX_ENTRY_COUNT) {
                entries.removeLast();
            }
            entries.addFirst(new Entry(nextId++, timing, redacted, clientAddress, clientName));
        }
    }

    /** Returns the entries, the latest first. */
    public synchronized List<Entry> getEntries() {
        return List.copyOf(entries);
    }

    public synchronized void clearEntries() {
        entries.clear();
    }

    private static List<byte[]> redactArguments(List<byte[]> arguments, IntPredicate isKeyIndex) {
        int retainedCount = arguments.size() > MAX_ARGUMENT_COUNT ? MAX_ARGUMENT_COUNT - 1 : arguments.size();
        List<byte[]> redacted = new ArrayList<>(retainedCount + 1);
        redacted.add(arguments.getFirst());
        for (int index = 1; index < retainedCount; index++) {
            redacted.add(isKeyIndex.test(index) ? KeyText.truncateKey(arguments.get(index)) : REDACTED);
        }
        if (retainedCount < arguments.size()) {
            redacted.add(("... (" + (arguments.size() - retainedCount) + " more arguments)").getBytes(UTF_8));
        }
        return redacted;
    }
}
