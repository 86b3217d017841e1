package dev.tessaline.simulator.client;

import dev.tessaline.checker.Outcome;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.environment.WallClockRange;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the replies for one key of a {@link ReportClient}. Each {@code begin} method returns the check of a successful reply.
 *
 * <ul>
 *   <li>A report that was read or restored disappears only through a DEL that did not precede it, or through an expiry.
 *   <li>Once a report has been read, no read goes back before a completed read, report or DEL, whatever was purged since.
 *   <li>The expiry of a report never moves to a later time, and a report that was found absent does not return.
 *   <li>A report expires within the bounds of {@link ReportExpiries}, counted from the reply that first acknowledged it.
 * </ul>
 *
 * <p>A proposal stores a report again under a new version. So the order is checked twice: by version, and by floor, which for
 * the value of a SETNEWER is the version that the report had.
 */
final class ReportChecker {
    /** The value of every RESTOREREPORT. No SETNEWER has it. */
    static final byte RESTORED_VALUE = 1;

    private final Key key;
    private final ReportExpiries expiries;
    private long tick;

    /** The DELs that are in progress or uncertain. */
    private int unresolvedDeleteCount;

    private long lastDeleteEndTick;
    private long presentSinceTick;
    private boolean reportWasRead;

    /** The record that every read from now on must find or exceed. */
    private @Nullable VersionedValue completed;

    /** Likewise, with the floor in place of the version. A tombstone means that the report of that floor is gone. */
    private @Nullable VersionedValue completedByFloor;

    ReportChecker(Key key, WallClockRange clocks) {
        this.key = key;
        this.expiries = new ReportExpiries(clocks);
    }

    /** Returns whether the key is known to have held a report, so that its records are never forgotten. */
    boolean hasReadReport() {
        return reportWasRead;
    }

    /** A {@code timeToLiveMillis} of 0 means no expiry. */
    Consumer<WriteResult> beginReport(Version version, byte[] value, long timeToLiveMillis) {
        expiries.recordCall(version, timeToLiveMillis);
        boolean ordered = reportWasRead;
        return _ -> {
            var report = new VersionedValue(version, value, expiries.computeLatestExpiry(timeToLiveMillis));
            if (ordered) {
                recordCompletion(report, report);
            }
        };
    }

    Consumer<Boolean> beginRestore() {
        long startTick = ++tick;
        return restored -> presentSinceTick = Math.max(presentSinceTick, restored ? startTick : 0);
    }

    Consumer<WriteResult> beginDelete(Call call) {
        VersionedValue replaced = completedByFloor;
        unresolvedDeleteCount++;

        call.addListener(() -> {
            if (call.getOutcome() != Outcome.UNCERTAIN) {
                unresolvedDeleteCount--;

                lastDeleteEndTick = ++tick;
            }
        });
        return result -> {
            if (replaced != null) {
                // A later restore may share the proposal of this DEL, and a later report may adopt it. So its version
                // may be that of any record, and the minimum has the latest expiry.
                recordCompletion(
                        new VersionedValue(result.version().withoutFlags(), new byte[0], Long.MAX_VALUE),
                        VersionedValue.createTombstone(replaced.version()));
            }
        };
    }

    Consumer<@Nullable VersionedValue> beginRead() {
        long startTick = ++tick;
        long presentTick = presentSinceTick;
        VersionedValue minimum = completed;
        VersionedValue minimumByFloor = completedByFloor;
        return value -> {
            if (value == null) {
                checkAbsence(presentTick, minimumByFloor);
                if (minimum != null && minimumByFloor != null) {
                    recordCompletion(
                            VersionedValue.createTombstone(minimum.version()),
                            VersionedValue.createTombstone(minimumByFloor.version()));
                }
                return;
            }
            Version reportVersion = findReportVersion(value);
            expiries.checkExpiry(key, reportVersion, value);
            var record = new VersionedValue(value.version().withoutFlags(), value.value(), value.expiresAtMillis());
            // The floors of all other writes of one microsecond reject the same reports.
            Version floor = value.getWriteInfo().floor();
            var recordByFloor = new VersionedValue(
                    floor.isReport() ? floor : new Version(floor.timestampMicros(), 0),
                    reportVersion == null ? null : value.value(),
                    value.expiresAtMillis());
            checkOrder(minimum, record, value);
            checkOrder(minimumByFloor, recordByFloor, value);
            reportWasRead = true;
            presentSinceTick = Math.max(presentSinceTick, startTick);
            recordCompletion(record, recordByFloor);
        };
    }

    /** Returns the version of the SETNEWER that wrote {@code value}, or null if that is a tombstone or was restored. */
    static @Nullable Version findReportVersion(VersionedValue value) {
        byte[] bytes = value.value();
        return bytes == null || bytes[0] == RESTORED_VALUE
                ? null
                : value.getWriteInfo().floor();
    }

    private void checkOrder(@Nullable VersionedValue minimum, VersionedValue record, VersionedValue found) {
        if (minimum != null && isLater(minimum, record)) {
            throw new CheckFailure(
                    minimum.isTombstone() ? Check.REVIVED_KEY : Check.P2_FRESH_READ,
                    "a read of key %s returned %s with expiry %d after %s with expiry %d had completed"
                            .formatted(key, found, found.expiresAtMillis(), minimum, minimum.expiresAtMillis()));
        }
    }

    private void checkAbsence(long presentTick, @Nullable VersionedValue minimumByFloor) {
        if (presentTick > lastDeleteEndTick
                && unresolvedDeleteCount == 0
                && !expiries.mayHaveExpired(minimumByFloor == null ? null : minimumByFloor.version())) {
            throw new CheckFailure(
                    Check.P1_DURABLE_WRITE, "key %s lost its report without a DEL or an expiry".formatted(key));
        }
    }

    private void recordCompletion(VersionedValue record, VersionedValue recordByFloor) {
        completed = isLater(record, completed) ? record : completed;
        completedByFloor = isLater(recordByFloor, completedByFloor) ? recordByFloor : completedByFloor;
    }

    /** Restates the documented order, so that the check does not depend on the product's merge rule. */
    private static boolean isLater(VersionedValue record, @Nullable VersionedValue other) {
        if (other == null || !record.version().equals(other.version())) {
            return other == null || record.version().compareTo(other.version()) > 0;
        }
        return !other.isTombstone() && (record.isTombstone() || record.expiresAtMillis() < other.expiresAtMillis());
    }
}
