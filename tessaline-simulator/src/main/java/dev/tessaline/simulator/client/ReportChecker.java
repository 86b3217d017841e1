package dev.tessaline.simulator.client;

import dev.tessaline.checker.Outcome;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks the replies for one key of a {@link ReportClient}. Each {@code begin} method returns the check of a successful reply.
 *
 * <ul>
 *   <li>A report that was read or restored disappears only through a DEL that did not precede it, or through an expiry.
 *   <li>Once a report has been read, no read goes back before a completed read, report or DEL, whatever was purged since.
 *   <li>The expiry of a report never moves to a later time, and a report that was found absent does not return.
 * </ul>
 */
final class ReportChecker {
    private final Key key;
    private long tick;

    /** The DELs that are in progress or uncertain. */
    private int unresolvedDeleteCount;

    private long lastDeleteEndTick;
    private long presentSinceTick;
    private boolean reportWasRead;
    private @Nullable VersionedValue highestExpiringReport;

    /** The record that every read from now on must find or exceed. */
    private @Nullable VersionedValue completed;

    ReportChecker(Key key) {
        this.key = key;
    }

    /** {@code acknowledgedReport} returns, at the reply, {@code report} with an upper bound of its expiry. */
    Consumer<WriteResult> beginReport(VersionedValue report, Supplier<VersionedValue> acknowledgedReport) {
        if (report.expiresAtMillis() != VersionedValue.NO_EXPIRY && isLater(report, highestExpiringReport)) {
            highestExpiringReport = report;
        }
        boolean ordered = reportWasRead;
        return _ -> recordCompletion(acknowledgedReport.get(), ordered);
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
            } else if (minimum != null && isLater(minimum, value)) {
                throw new CheckFailure(
                        minimum.isTombstone() ? Check.REVIVED_KEY : Check.P2_FRESH_READ,
                        "a read of key %s returned %s with expiry %d after %s with expiry %d had completed"
                                .formatted(key, value, value.expiresAtMillis(), minimum, minimum.expiresAtMillis()));
            } else {
                reportWasRead = true;
                presentSinceTick = Math.max(presentSinceTick, startTick);
                recordCompletion(value, true);
            }
        };
    }

    private void checkAbsence(long presentTick, @Nullable VersionedValue minimum) {
        boolean mayHaveExpired = highestExpiringReport != null
                && (minimum == null || highestExpiringReport.version().compareTo(minimum.version()) >= 0);
        if (presentTick > lastDeleteEndTick && unresolvedDeleteCount == 0 && !mayHaveExpired) {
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
