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
 */
final class ReportChecker {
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
        return _ -> recordCompletion(
                new VersionedValue(version, value, expiries.computeLatestExpiry(timeToLiveMillis)), ordered);
    }

    Consumer<Boolean> beginRestore() {
        long startTick = ++tick;
        return restored -> presentSinceTick = Math.max(presentSinceTick, restored ? startTick : 0);
    }

    Consumer<WriteResult> beginDelete(Call call) {
        boolean ordered = reportWasRead;
        unresolvedDeleteCount++;

        call.addListener(() -> {
            if (call.getOutcome() != Outcome.UNCERTAIN) {
                unresolvedDeleteCount--;

                lastDeleteEndTick = ++tick;
            }
        });
        return result -> recordCompletion(VersionedValue.createTombstone(result.version()), ordered);
    }

    Consumer<@Nullable VersionedValue> beginRead() {
        long startTick = ++tick;
        long presentTick = presentSinceTick;
        VersionedValue minimum = completed;
        return value -> {
            if (value == null) {
                checkAbsence(presentTick, minimum);
                return;
            }
            expiries.checkExpiry(key, value);
            if (minimum != null && isLater(minimum, value)) {
                throw new CheckFailure(
                        minimum.isTombstone() ? Check.REVIVED_KEY : Check.P2_FRESH_READ,
                        "a read of key %s returned %s with expiry %d after %s with expiry %d had completed"
                                .formatted(key, value, value.expiresAtMillis(), minimum, minimum.expiresAtMillis()));
            }
            reportWasRead = true;
            presentSinceTick = Math.max(presentSinceTick, startTick);
            recordCompletion(value, true);
        };
    }

    private void checkAbsence(long presentTick, @Nullable VersionedValue minimum) {
        if (presentTick > lastDeleteEndTick
                && unresolvedDeleteCount == 0
                && !expiries.mayHaveExpired(minimum == null ? null : minimum.version())) {
            throw new CheckFailure(
                    Check.P1_DURABLE_WRITE, "key %s lost its report without a DEL or an expiry".formatted(key));
        }
        if (minimum != null) {
            recordCompletion(VersionedValue.createTombstone(minimum.version()), true);
        }
    }

    private void recordCompletion(VersionedValue record, boolean ordered) {
        if (ordered && isLater(record, completed)) {
            completed = record;
        }
    }

    /** Restates the documented order, so that the check does not depend on the product's merge rule. */
    private static boolean isLater(VersionedValue record, @Nullable VersionedValue other) {
        if (other == null || !record.version().equals(other.version())) {
            return other == null || record.version().compareTo(other.version()) > 0;
        }
        return !other.isTombstone() && (record.isTombstone() || record.expiresAtMillis() < other.expiresAtMillis());
    }
}
