package dev.tessaline.bench.audit;

import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keys that are written once, and get reports after cluster time has stepped hours back. Every reply is known in advance,
 * so the calls are compared at once and not recorded.
 */
final class FloorKeys {
    private static final int KEYS_PER_KIND = 5;
    private static final BlockingConnection.ErrorReply FLOOR_ERROR =
            new BlockingConnection.ErrorReply(Call.WRONG_FLOOR);

    /** The last write before the step back. */
    private enum Kind {
        SET("1"),
        DEL(null),
        INCRBY("1"),
        /** A report from before the time to which the clocks step back. */
        OLD_REPORT("1");

        final @Nullable String value;

        Kind(@Nullable String value) {
            this.value = value;
        }
    }

    private record FloorKey(String name, Kind kind) {}

    private final AuditedCluster audit;
    private final Duration writeOffset;
    private final List<FloorKey> keys = new ArrayList<>();
    private int commandCount;

    private FloorKeys(AuditedCluster audit, Duration writeOffset) {
        this.audit = audit;
        this.writeOffset = writeOffset;
    }

    /** Cluster time must be {@code clockOffset} from the true time. */
    static FloorKeys writeKeys(AuditedCluster audit, Duration clockOffset) throws IOException {
        FloorKeys floorKeys = new FloorKeys(audit, clockOffset);
        for (int index = 0; index < KEYS_PER_KIND; index++) {
            for (Kind kind : Kind.values()) {
                floorKeys.writeKey(new FloorKey("audit:floor:" + audit.recording.createId(), kind));
            }
        }
        return floorKeys;
    }

    /** Cluster time must be {@code clockOffset} from the true time, and hours before the writes. */
    void checkRefusalsAndResets(Duration clockOffset) throws IOException {
        for (FloorKey key : keys) {
            String name = key.name();
            boolean hasWrongFloor = key.kind() != Kind.OLD_REPORT;
            if (hasWrongFloor) {
                // OK would drop a report that is later than the write. A later SET must not hide that either.
                expectReply(FLOOR_ERROR, "SETNEWER", name, getTimeMillis(clockOffset), "refused");
                expectReply(key.kind().value, "GET", name);
                expectReply("OK", "SET", name, "2");
                expectReply(FLOOR_ERROR, "SETNEWER", name, getTimeMillis(clockOffset.plusSeconds(2)), "refused");
            }
            String value = hasWrongFloor ? "2" : key.kind().value;
            expectReply(hasWrongFloor ? "1" : "0", "RESETEVENTTIME", name);
            expectReply("0", "RESETEVENTTIME", name);
            expectReply(value, "GET", name);
            expectReport(name, 0, value);
            long timeMillis = getTimeMillis(clockOffset.plus(TimedKeys.TOLERANCE));
            expectReport(name, timeMillis + 1, Long.toString(timeMillis + 1));
            expectReport(name, timeMillis, Long.toString(timeMillis + 1));
            expectReport(name, timeMillis + 2, Long.toString(timeMillis + 2));
        }
        audit.recording.logEvent("checked the reports and resets of %d keys written %d h ahead of cluster time"
                .formatted(keys.size(), writeOffset.minus(clockOffset).toHours()));
    }

    private void writeKey(FloorKey key) throws IOException {
        keys.add(key);
        // A key that has held a report keeps its tombstone.
        if (key.kind() == Kind.DEL || key.kind() == Kind.OLD_REPORT) {
            expectReport(key.name(), 1, "1");
        }
        switch (key.kind()) {
            case SET -> expectReply("OK", "SET", key.name(), "1");
            case DEL -> expectReply("1", "DEL", key.name());
            case INCRBY -> expectReply("1", "INCRBY", key.name(), 1);
            case OLD_REPORT -> {}
        }
    }

    /** Sends a report whose value is its event time. */
    private void expectReport(String key, long eventTimeMillis, @Nullable String expectedValue) throws IOException {
        expectReply("OK", "SETNEWER", key, eventTimeMillis, eventTimeMillis);
        expectReply(expectedValue, "GET", key);
    }

    /** Sends each command to the next node. */
    private void expectReply(@Nullable Object expectedReply, String name, Object... arguments) throws IOException {
        List<NodeAddress> addresses = audit.getAddresses();
        NodeAddress address = addresses.get(commandCount++ % addresses.size());
        try (BlockingConnection connection = new BlockingConnection(address)) {
            connection.writeCommand(name, List.of(arguments));
            Object reply = connection.readReply();
            reply = reply instanceof byte[] bytes ? new String(bytes, StandardCharsets.US_ASCII) : reply;
            if (!Objects.equals(reply, expectedReply)) {
                audit.recording.addViolation("%s answered %s to %s %s, expected %s"
                        .formatted(address, reply, name, List.of(arguments), expectedReply));
            }
        }
    }

    private long getTimeMillis(Duration offset) {
        return audit.recording.getTimeMicros() / 1000 + offset.toMillis();
    }
}
