package dev.tessaline.checker;

import static dev.tessaline.checker.HistoryChecker.ABSENT;
import static java.util.Objects.requireNonNull;

import dev.tessaline.checker.Violation.Kind;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * A key that has pending operations or more than one possible value. Guarded by the lock of its key.
 *
 * <p>While the key has one possible value and is only read, there is no {@link RegisterWindow} and a read costs one
 * comparison. Nor does a write need one if it is acknowledged while nothing else is pending.
 */
final class ActiveKey {
    private static final int MIN_SWEEP_ZONE_COUNT = 4;

    private int settledValueId;
    private int certainValueId;
    private int pendingMutationCount;
    private boolean mutationsOverlap;
    private boolean hasUncertainMutation;
    private @Nullable RegisterWindow window;
    /** The one pending write, while there is no window. */
    private @Nullable Zone loneWrite;

    private @Nullable Operation oldestPending;
    private @Nullable Operation newestPending;
    private int sweepZoneCount = MIN_SWEEP_ZONE_COUNT;

    ActiveKey(int settledValueId) {
        this.settledValueId = settledValueId;
        this.certainValueId = settledValueId;
    }

    /** Returns whether {@link #getSettledValueId} is all there is to know about the key. */
    boolean isSettled() {
        return window == null && oldestPending == null;
    }

    int getSettledValueId() {
        return settledValueId;
    }

    /** Returns the value that the key holds now in every linearization, or {@link KeyStates#AMBIGUOUS} if that is not evident. */
    int getCertainValueId() {
        return certainValueId;
    }

    /** Records that the write of {@code valueId}, which was not refused, has taken effect by {@code tick}. */
    void recordEffect(int valueId, long tick) {
        Zone zone = window == null && loneWrite == null ? null : openWindow().findValue(valueId);
        if (zone != null) {
            zone.addOperation(zone.firstStart, tick);
        }
    }

    void begin(Operation operation) {
        if (!operation.getType().isRead()) {
            mutationsOverlap = pendingMutationCount++ > 0;
            certainValueId = KeyStates.AMBIGUOUS;
        }
        operation.previous = newestPending;
        if (newestPending == null) {
            oldestPending = operation;
        } else {
            newestPending.next = operation;
        }
        newestPending = operation;
        if (operation.getType() == OperationType.WRITE) {
            Zone zone = new Zone(Zone.Kind.VALUE, operation.getValueId(), operation.startTick, Zone.UNBOUNDED);
            operation.zone = zone;
            if (window == null && loneWrite == null) {
                loneWrite = zone;
            } else {
                openWindow().add(zone);
            }
        }
    }

    @Nullable
    Anomaly complete(Operation operation, Outcome outcome, int valueId, long endTick) {
        unlink(operation);
        if (!operation.getType().isRead()) {
            pendingMutationCount--;
            hasUncertainMutation |= outcome == Outcome.UNCERTAIN;
            if (outcome == Outcome.OK && !mutationsOverlap && !hasUncertainMutation) {
                certainValueId = operation.getValueId();
            }
        }
        if (loneWrite != null && oldestPending == null && outcome == Outcome.OK) {
            settledValueId = loneWrite.valueId;
            loneWrite = null;
            return null;
        }
        Anomaly anomaly = switch (operation.getType()) {
            case READ, FINAL_READ -> outcome == Outcome.OK ? recordRead(operation, valueId, endTick) : null;
            case WRITE -> recordWrite(requireNonNull(operation.zone), outcome, endTick);
            case DELETE -> {
                recordDelete(operation, outcome, endTick);
                yield null;
            }
        };
        return anomaly != null ? anomaly : sweepIfDue(endTick);
    }

    /** Checks the remaining history, with pending operations counted as uncertain. */
    @Nullable
    Anomaly finish() {
        for (Operation operation = oldestPending; operation != null; operation = operation.next) {
            if (operation.getType() == OperationType.DELETE) {
                recordDelete(operation, Outcome.UNCERTAIN, Zone.UNBOUNDED);
            }
        }
        return window == null ? null : window.sweep(Zone.UNBOUNDED, true);
    }

    private @Nullable Anomaly recordRead(Operation read, int valueId, long endTick) {
        if (window == null && valueId == settledValueId) {
            return null;
        }
        RegisterWindow openWindow = openWindow();
        if (valueId == ABSENT) {
            openWindow.add(new Zone(Zone.Kind.ABSENT_READ, ABSENT, read.startTick, endTick));
            return null;
        }
        boolean finalRead = read.getType() == OperationType.FINAL_READ;
        Zone zone = openWindow.findValue(valueId);
        if (zone != null) {
            zone.addOperation(read.startTick, endTick);
            zone.hasFinalRead |= finalRead;
            return null;
        }
        if (openWindow.isDeleted()) {
            return new Anomaly(Kind.REVIVED_KEY, "value %d was read after the key was deleted".formatted(valueId));
        }
        return describeOutdatedRead(read, valueId);
    }

    static Anomaly describeOutdatedRead(Operation read, int valueId) {
        return valueId == ABSENT
                ? RegisterWindow.UNEXPLAINED_ABSENCE
                : new Anomaly(
                        read.getType() == OperationType.FINAL_READ ? Kind.LOST_WRITE : Kind.STALE_READ,
                        "value %d was read after it was replaced".formatted(valueId));
    }

    private @Nullable Anomaly recordWrite(Zone zone, Outcome outcome, long endTick) {
        RegisterWindow openWindow = openWindow();
        if (outcome == Outcome.OK) {
            zone.addOperation(zone.firstStart, endTick);
        } else if (outcome == Outcome.REFUSED) {
            if (zone.earliestEnd != Zone.UNBOUNDED) {
                return new Anomaly(
                        Kind.REFUSED_WRITE_APPLIED,
                        "value %d was read, and then its write was refused".formatted(zone.valueId));
            }
            openWindow.resolve(zone);
        }
        return null;
    }

    private void recordDelete(Operation delete, Outcome outcome, long endTick) {
        if (outcome != Outcome.REFUSED) {
            long deadline = outcome == Outcome.OK ? endTick : Zone.UNBOUNDED;
            openWindow().add(new Zone(Zone.Kind.DELETE, ABSENT, delete.startTick, deadline));
        }
    }

    /** Sweeps when the key is idle, or when the window has doubled, so that a hot key costs O(log n) per operation. */
    private @Nullable Anomaly sweepIfDue(long nowTick) {
        RegisterWindow openWindow = window;
        if (openWindow == null || (oldestPending != null && openWindow.getZoneCount() < sweepZoneCount)) {
            return null;
        }
        Anomaly anomaly = openWindow.sweep(oldestPending == null ? nowTick + 1 : oldestPending.startTick, false);
        sweepZoneCount = Math.max(MIN_SWEEP_ZONE_COUNT, 2 * openWindow.getZoneCount());
        if (oldestPending == null) {
            OptionalInt settled = openWindow.findSettledValue();
            if (settled.isPresent()) {
                settledValueId = settled.getAsInt();
                window = null;
            }
        }
        return anomaly;
    }

    private RegisterWindow openWindow() {
        if (window == null) {
            window = settledValueId == KeyStates.UNKNOWN
                    ? RegisterWindow.startingUnknown()
                    : RegisterWindow.startingWith(settledValueId);
            if (loneWrite != null) {
                window.add(loneWrite);
                loneWrite = null;
            }
        }
        return window;
    }

    private void unlink(Operation operation) {
        if (operation.previous == null) {
            oldestPending = operation.next;
        } else {
            operation.previous.next = operation.next;
        }
        if (operation.next == null) {
            newestPending = operation.previous;
        } else {
            operation.next.previous = operation.previous;
        }
        operation.previous = null;
        operation.next = null;
    }
}
