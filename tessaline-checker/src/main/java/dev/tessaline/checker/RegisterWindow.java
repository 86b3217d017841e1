package dev.tessaline.checker;

import static dev.tessaline.checker.HistoryChecker.ABSENT;
import static dev.tessaline.checker.HistoryChecker.PREEXISTING;

import dev.tessaline.checker.Violation.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The part of one key's history whose linearization is still open. Guarded by the lock of its key.
 *
 * <p>Written values are unique, so each value's operations reduce to a {@link Zone}, and a history without deletes is
 * linearizable exactly if no zone is forced inside another's forward zone (Gibbons and Korach, "Testing Shared
 * Memories"). Absence is not unique: a read does not tell which delete it saw. A greedy sweep settles that without
 * search. It linearizes everything as late as possible; an absent read that reaches its deadline consumes the started
 * delete with the earliest deadline; and each delete is preceded by all started writes that no later read needs.
 * Postponing a delete or a write never invalidates an absent read that is still open, and a delete with a later
 * deadline can stand in for one with an earlier deadline, so the sweep fails only if every order fails.
 *
 * <p>The sweep stops at the first value that a future read could still legally return, because that read would extend
 * the value's zone. Everything before that point is final and is discarded, which bounds the memory.
 */
final class RegisterWindow {
    static final Anomaly UNEXPLAINED_ABSENCE =
            new Anomaly(Kind.LOST_WRITE, "a read found the key absent, and no delete explains it");

    private static final Comparator<Zone> BY_DEADLINE = Comparator.comparingLong(zone -> zone.earliestEnd);

    private final List<Zone> zones = new ArrayList<>(4);
    private final Map<Integer, Zone> zonesByValueId = new HashMap<>(4);
    private boolean absent = true;
    private long lastAbsentTick = Long.MIN_VALUE;
    private long lastDeleteTick = Long.MIN_VALUE;

    /** Returns a window whose register holds {@code valueId} before tick 0. */
    static RegisterWindow startingWith(int valueId) {
        RegisterWindow window = new RegisterWindow();
        if (valueId != ABSENT) {
            window.add(new Zone(Zone.Kind.VALUE, valueId, -4, -2));
        }
        return window;
    }

    /** Returns a window whose register is absent or holds PREEXISTING: the result of a write racing with a delete. */
    static RegisterWindow startingUnknown() {
        RegisterWindow window = startingWith(PREEXISTING);
        window.add(new Zone(Zone.Kind.DELETE, ABSENT, -3, -1));
        return window;
    }

    void add(Zone zone) {
        zones.add(zone);
        if (zone.kind == Zone.Kind.VALUE) {
            zonesByValueId.put(zone.valueId, zone);
        }
    }

    /** Returns the zone of a value, or null if no read may return that value any more. */
    @Nullable
    Zone findValue(int valueId) {
        return zonesByValueId.get(valueId);
    }

    void resolve(Zone zone) {
        zone.resolved = true;
        zonesByValueId.remove(zone.valueId);
    }

    int getZoneCount() {
        return zones.size();
    }

    /** Returns whether the key is absent after the swept prefix, with no acknowledged or observed value since. */
    boolean isDeleted() {
        return absent && zonesByValueId.values().stream().allMatch(zone -> zone.earliestEnd == Zone.UNBOUNDED);
    }

    /** After a sweep with no operation pending, returns the register's content if only one is possible. */
    OptionalInt findSettledValue() {
        if (zones.isEmpty()) {
            return OptionalInt.of(ABSENT);
        }
        Zone zone = zones.getFirst();
        boolean settled = zones.size() == 1
                && zone.kind == Zone.Kind.VALUE
                && zone.earliestEnd != Zone.UNBOUNDED
                && zone.latestStart > lastDeleteTick;
        return settled ? OptionalInt.of(zone.valueId) : OptionalInt.empty();
    }

    /**
     * Linearizes and discards the zones that no future operation can change.
     *
     * @param watermarkTick no pending or future operation starts before this tick
     * @param historyEnded whether no further operation will be recorded
     */
    @Nullable
    Anomaly sweep(long watermarkTick, boolean historyEnded) {
        zones.sort(BY_DEADLINE);
        long[] laterStarts = computeLaterStarts(watermarkTick);
        for (int index = 0; index < zones.size() && zones.get(index).earliestEnd < watermarkTick; index++) {
            Zone zone = zones.get(index);
            if (zone.resolved) {
                continue;
            }
            boolean readable = zone.kind == Zone.Kind.VALUE && !historyEnded && laterStarts[index] < zone.earliestEnd;
            if (readable && !zone.isForward()) {
                break;
            }
            Anomaly anomaly = zone.isForward() ? linearizeForwardZone(index) : linearizeAt(index, zone.earliestEnd);
            if (anomaly != null) {
                return anomaly;
            }
            if (readable) {
                break;
            }
            resolve(zone);
        }
        zones.removeIf(zone -> zone.resolved);
        return null;
    }

    /** For each zone, returns the latest start among the following zones that ended before the watermark. */
    private long[] computeLaterStarts(long watermarkTick) {
        long[] laterStarts = new long[zones.size()];
        long latestStart = Long.MIN_VALUE;
        for (int index = zones.size() - 1; index >= 0; index--) {
            laterStarts[index] = latestStart;
            Zone zone = zones.get(index);
            if (zone.earliestEnd < watermarkTick) {
                latestStart = Math.max(latestStart, zone.latestStart);
            }
        }
        return laterStarts;
    }

    /** Linearizes every zone whose deadline is inside a forward zone just before that zone. Idempotent. */
    private @Nullable Anomaly linearizeForwardZone(int forwardIndex) {
        Zone forward = zones.get(forwardIndex);
        for (int index = forwardIndex + 1;
                index < zones.size() && zones.get(index).earliestEnd < forward.latestStart;
                index++) {
            Zone inner = zones.get(index);
            if (inner.resolved) {
                continue;
            }
            Anomaly anomaly = inner.latestStart > forward.earliestEnd
                    ? describeConflict(forward, inner)
                    : linearizeAt(index, forward.earliestEnd);
            if (anomaly != null) {
                return anomaly;
            }
            resolve(inner);
        }
        applyWrite(forward.earliestEnd);
        return null;
    }

    private @Nullable Anomaly linearizeAt(int index, long tick) {
        Zone zone = zones.get(index);
        switch (zone.kind) {
            case DELETE -> applyDelete(tick);
            case VALUE -> {
                // A write that began before the last delete was linearized just before that delete.
                if (zone.latestStart > lastDeleteTick) {
                    applyWrite(tick);
                }
            }
            case ABSENT_READ -> {
                if (!absent && lastAbsentTick < zone.latestStart && !consumeDelete(index, tick)) {
                    return UNEXPLAINED_ABSENCE;
                }
            }
        }
        return null;
    }

    private boolean consumeDelete(int fromIndex, long tick) {
        for (Zone zone : zones.subList(fromIndex, zones.size())) {
            if (zone.kind == Zone.Kind.DELETE && !zone.resolved && zone.latestStart < tick) {
                resolve(zone);
                applyDelete(tick);
                return true;
            }
        }
        return false;
    }

    private void applyDelete(long tick) {
        absent = true;
        lastDeleteTick = tick;
    }

    private void applyWrite(long tick) {
        if (absent) {
            absent = false;
            lastAbsentTick = tick;
        }
    }

    private static Anomaly describeConflict(Zone forward, Zone inner) {
        if (inner.kind != Zone.Kind.VALUE) {
            String cause = inner.kind == Zone.Kind.DELETE ? "an acknowledged delete" : "a read found the key absent";
            return new Anomaly(Kind.REVIVED_KEY, "value %d was read after %s".formatted(forward.valueId, cause));
        }
        if (inner.firstStart > forward.earliestEnd) {
            return new Anomaly(
                    forward.hasFinalRead ? Kind.LOST_WRITE : Kind.STALE_READ,
                    "value %d was read after value %d replaced it".formatted(forward.valueId, inner.valueId));
        }
        return new Anomaly(
                Kind.NOT_LINEARIZABLE,
                "value %d is ordered both before and after value %d".formatted(forward.valueId, inner.valueId));
    }
}
