package dev.tessaline.core.replication;

import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Restores one report from a backup. It queries first: a value yields to the report only as it would to SETNEWER, but a
 * deleted or expired key always does. The report is then stored just above the tombstone, so that every report that the
 * tombstone rejected stays rejected, and every other one still takes effect.
 */
final class RestoreOperation extends Operation {

    private final ClientRequest.Restore request;

    /** Chosen at the first query only: a record that was stored under two versions could take effect twice. */
    private @Nullable VersionedValue restored;

    RestoreOperation(RoundTable rounds, TimeAdmission timeAdmission, KeyQueue.Batch batch) {
        super(rounds, timeAdmission, batch);
        this.request = (ClientRequest.Restore) batch.getRequests().getFirst();
    }

    @Override
    void start() {
        QueryRound.start(this, true);
    }

    @Override
    void handleQueryResult(QueryResult result) {
        if (restored == null) {
            if (!admitBatch(result.latest())) {
                return;
            }
            VersionedValue report = request.write().toRecord(now.getEarliestMillis());
            restored = new VersionedValue(
                    chooseVersion(report, result.latest()), report.value(), report.expiresAtMillis());
        }
        VersionedValue value = SetNewerOperation.selectLater(restored, result.latest());
        new StoreRound(this, StoreRound.Kind.QUERIED_REPORT, value, result.sourceReplicatedRound())
                .start(result.descriptor());
    }

    private Version chooseVersion(VersionedValue report, @Nullable VersionedValue found) {
        Version version = report.version();
        if (found == null) {
            return version;
        }
        long foundMicros = found.version().withoutPendingErasure().timestampMicros();
        if (foundMicros < version.timestampMicros()) {
            return version;
        }
        if (found.isTombstone() || Expiry.isExpired(found.expiresAtMillis(), now)) {
            return Versions.createRestoredVersion(version, foundMicros + Versions.WRITE_STEP_MICROS);
        }
        if (Versions.hasSameContents(found, report)) {
            return found.version();
        }
        // Restored reports with one timestamp are ordered by their event times.
        return Versions.isRestored(found.version()) ? Versions.createRestoredVersion(version, foundMicros) : version;
    }

    @Override
    boolean isPossiblyApplied() {
        return restored != null;
    }

    @Override
    void handleStored(VersionedValue value) {
        batch.complete(
                _ -> request.call().onSuccess(Versions.hasSameContents(value, Objects.requireNonNull(restored))));
    }
}
