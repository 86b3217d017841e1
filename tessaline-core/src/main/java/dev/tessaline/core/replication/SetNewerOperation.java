package dev.tessaline.core.replication;

import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.ClusterClock;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs a batch of SETNEWER requests by storing the one with the highest version. Replicas keep the highest version
 * anyway, so this needs no query.
 *
 * <p>The exception is an event time at or below a replica's purged round. The replica cannot tell such a store from one
 * that was delayed since before a DEL, and refuses it. The operation then queries, and stores the later of its own
 * record and the one that it found, under the replicated round of that query.
 *
 * <p>A query also shows whether this node's time is behind after a pause. So one precedes the refusal of an event time, and
 * follows if replicas refuse a relative expiry as outdated.
 */
final class SetNewerOperation extends Operation {

    private final Metrics.Counter ignoredReports;
    private @Nullable VersionedValue newest;
    private Expiry expiry = Expiry.NONE;
    private int ignoredCount;

    SetNewerOperation(
            RoundTable rounds, TimeAdmission timeAdmission, Metrics.Counter ignoredReports, KeyQueue.Batch batch) {
        super(rounds, timeAdmission, batch);
        this.ignoredReports = ignoredReports;
    }

    /** A tombstone pending erasure still rejects an earlier report here, because an ordinary copy of it may remain. */
    static VersionedValue selectLater(VersionedValue report, @Nullable VersionedValue found) {
        if (found == null) {
            return report;
        }
        return report.supersedes(found)
                        && report.version().compareTo(found.version().withoutPendingErasure()) >= 0
                ? report
                : found;
    }

    @Override
    void start() {
        updateTime();
        if (!now.isKnown()) {
            timeAdmission.deferBatch(batch);
        } else if (timeAdmission.hasRefusal(batch, null, now)) {
            QueryRound.start(this, false);
        } else {
            storeReport(selectNewest());
        }
    }

    private VersionedValue selectNewest() {
        for (ClientRequest request : batch.getRequests()) {
            EventTimeWrite report = ((ClientRequest.SetNewer) request).write();
            VersionedValue value = report.toRecord(now.getEarliestMillis());
            if (value.supersedes(newest)) {
                newest = value;
                expiry = report.expiry();
            }
            ignoredCount +=
                    value.version().equals(Objects.requireNonNull(newest).version()) ? 0 : 1;
        }
        return Objects.requireNonNull(newest);
    }

    private void storeReport(VersionedValue report) {
        StoreRound round = new StoreRound(this, StoreRound.Kind.NEW_REPORT, report, 0);
        if (expiry.relative()) {
            round.requireRecentTime(now);
        }
        round.start(rounds.getRouter().guessOwners(batch.getKey().getToken()));
    }

    @Override
    void handleQueryResult(QueryResult result) {
        if (newest == null) {
            if (admitBatch(null)) {
                storeReport(selectNewest());
            }
        } else if (expiry.relative()) {
            updateTime();
            if (now.isExact()) {
                newest = new VersionedValue(
                        newest.version(), newest.value(), expiry.toUnixTime(now.getEarliestMillis()));
                storeQueriedReport(newest, result);
            } else {
                rounds.getLoop().schedule(ClusterClock.UNKNOWN_TIME_RETRY_DELAY, this::repeatQuery);
            }
        } else {
            storeQueriedReport(newest, result);
        }
    }

    private void storeQueriedReport(VersionedValue report, QueryResult result) {
        VersionedValue value = selectLater(report, result.latest());
        if (!value.version().equals(report.version())) {
            ignoredCount = batch.getRequests().size();
        }
        new StoreRound(this, StoreRound.Kind.QUERIED_REPORT, value, result.sourceReplicatedRound())
                .start(result.descriptor());
    }

    /** A replica with a lower purge fence may have accepted the first store. */
    @Override
    boolean isPossiblyApplied() {
        return newest != null;
    }

    /**
     * A version beyond the limit on event times comes from an earlier release or from wrong clocks in two racks, and hides every
     * report. Once such a key has been restored, its reports take the restored timestamp, within which event times decide.
     */
    @Override
    void handleSuperseded(VersionedValue value, Version version) {
        if (Versions.isRestored(version)
                && !Versions.isRestored(value.version())
                && version.timestampMicros() / 1000
                        > timeAdmission.getMaxEventTimeMillis(now) + ClusterClock.TOLERANCE.toMillis()) {
            Version restoredVersion = Versions.createRestoredVersion(value.version(), version.timestampMicros());
            newest = new VersionedValue(restoredVersion, value.value(), value.expiresAtMillis());
            storeReport(newest);
        } else {
            ignoredCount = batch.getRequests().size();
            handleStored(value);
        }
    }

    @Override
    void handleStored(VersionedValue value) {
        ignoredReports.add(ignoredCount);
        WriteResult result = new WriteResult(value.version(), false);
        batch.complete(request -> ((ClientRequest.SetNewer) request).call().onSuccess(result));
    }
}
