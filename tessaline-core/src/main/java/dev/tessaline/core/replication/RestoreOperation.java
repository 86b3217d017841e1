package dev.tessaline.core.replication;

import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Restores one report from a backup. It queries first: a value yields to the report only as it would to SETNEWER, but a
 * deleted or expired key always does. The report is then stored just above the tombstone, so that every report that the
 * tombstone rejected stays rejected, and every other one still takes effect.
 */
final class RestoreOperation extends Operation {
    private final Versions versions;
    private final ClientRequest.Restore request;

    /** Chosen at the first query only: a record that was stored under two versions could take effect twice. */
    private @Nullable VersionedValue restored;

    RestoreOperation(RoundTable rounds, Versions versions, KeyQueue.Batch batch) {
        super(rounds, batch);
        this.versions = versions;
        this.request = (ClientRequest.Restore) batch.getRequests().getFirst();
    }

    @Override
    void start() {
        QueryRound.start(this, true);
    }

    @Override
    void handleQueryResult(QueryResult result) {
        if (restored == null) {
            VersionedValue report = request.value();
            restored = new VersionedValue(chooseVersion(result.latest()), report.value(), report.expiresAtMillis());
        }
        VersionedValue value = SetNewerOperation.selectLater(restored, result.latest());
        new StoreRound(this, StoreRound.Kind.EVENT, value, result.sourceReplicatedRound()).start(result.descriptor());
    }

    private Version chooseVersion(@Nullable VersionedValue found) {
        Version version = request.value().version();
        if (found == null) {
            return version;
        }
        long foundMicros = found.version().toUnsealed().timestampMicros();
        if (foundMicros < version.timestampMicros()) {
            return version;
        }
        if (found.isTombstone() || versions.isExpired(found.expiresAtMillis())) {
            return Versions.createRestoredVersion(version, foundMicros + 1);
        }
        if (isRequestedReport(found)) {
            return found.version();
        }
        // Restored reports with one timestamp are ordered by their event times.
        return Versions.isRestored(found.version()) ? Versions.createRestoredVersion(version, foundMicros) : version;
    }

    private boolean isRequestedReport(VersionedValue record) {
        VersionedValue report = request.value();
        return Versions.getEventTimeMillis(record.version()).equals(Versions.getEventTimeMillis(report.version()))
                && record.expiresAtMillis() == report.expiresAtMillis()
                && Arrays.equals(record.value(), report.value());
    }

    @Override
    boolean isPossiblyApplied() {
        return restored != null;
    }

    @Override
    void handleStored(VersionedValue value) {
        batch.complete(_ -> request.call().onSuccess(isRequestedReport(value)));
    }
}
