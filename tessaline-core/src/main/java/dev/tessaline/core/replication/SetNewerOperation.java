package dev.tessaline.core.replication;

import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.WriteInfo;
import dev.tessaline.core.time.ClusterClock;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs a batch of SETNEWER requests by storing the one with the highest version, blind. Replicas keep the highest
 * version anyway, so this needs no query.
 *
 * <p>The exception is an event time at or below a replica's purged round. The replica cannot tell such a store from one
 * that was delayed since before a DEL, and refuses it. The operation then queries, and stores the report under the
 * replicated round of that query. If the key has a higher promise or a later record, its floor decides, which is left
 * to a {@link ProposalOperation}.
 *
 * <p>A query also shows whether this node's time is behind after a pause. So one precedes the refusal of an event time,
 * and follows if replicas refuse a relative expiry as outdated.
 *
 * <p>A report below a wrong floor gets ERR only if no client can have read it. Otherwise it is UNCERTAIN, and the key's next
 * reports query first.
 */
final class SetNewerOperation extends Operation {
    /** Tombstones are purged after a minute, so a purged round above a more recent event time stems from wrong clocks. */
    private static final long RECENT_REPORT_AGE_MILLIS = 30_000;

    private @Nullable KeyRequest newest;
    private int ignoredCount;

    SetNewerOperation(Context context, KeyQueue.Batch batch) {
        super(context, batch);
    }

    @Override
    void start() {
        updateTime();
        if (!now.isKnown()) {
            timeAdmission.deferBatch(batch);
        } else if (timeAdmission.hasRefusal(batch, null, now)
                || timeAdmission.isKnownWrongFloor(batch.getKey().getToken())) {
            startQuery();
        } else {
            storeReport(selectNewest());
        }
    }

    @Override
    @Nullable
    RecordBuffer getValueBuffer() {
        return null;
    }

    private KeyRequest selectNewest() {
        KeyRequest selected = batch.getFirst();
        Versions.setReportVersion(selected, now);
        for (KeyRequest request = selected.next; request != null; request = request.next) {
            Versions.setReportVersion(request, now);
            if (request.getRecord().supersedes(selected.getRecord())) {
                selected = request;
            }
            ignoredCount +=
                    request.getRecord().getVersion().equals(selected.getRecord().getVersion()) ? 0 : 1;
        }
        newest = selected;
        return selected;
    }

    /** Replicas refuse a relative expiry once {@link #now}, from which it follows, is outdated by their time. */
    private void storeReport(KeyRequest report) {
        long deadlineMillis = report.isExpiryRelative()
                ? now.getLatestMillis() + ClusterClock.TOLERANCE.toMillis()
                : ReplicaRequest.NO_DEADLINE;
        getStoreRound().startReport(report.getRecord(), deadlineMillis);
    }

    @Override
    void handleQueryResult(QueryResult result) {
        if (newest == null) {
            if (admitBatch(null)) {
                storeUnlessBelowWrongFloor(selectNewest(), result);
            }
            return;
        }
        RecordBuffer report = newest.getRecord();
        if (newest.isExpiryRelative()) {
            updateTime();
            if (!now.isExact()) {
                rounds.getLoop().schedule(ClusterClock.UNKNOWN_TIME_RETRY_DELAY, this::repeatQuery);
                return;
            }
            report.setVersion(report.getTimestampMicros(), report.getWriteId(), newest.computeExpiresAtMillis(now));
        }
        RecordBuffer found = result.getLatest();
        boolean later = found.isAbsent()
                || report.getVersion().compareTo(found.getVersion().withoutFlags()) > 0;
        if (later && !result.getPromise().outbids(report.getVersion())) {
            getStoreRound().startAfterQuery(StoreRound.Kind.REPORT, report, result);
        } else if (!canPropose() && found.getVersion().isPendingErasure()) {
            // Only a proposal could put the report above the ordinary copies of the tombstone that may remain.
            ignoredCount = batch.countRequests();
            writeBack(StoreRound.Kind.ACKNOWLEDGED_WRITE_BACK, result, false);
        } else {
            new ProposalOperation(this).handleQueryResult(result);
        }
    }

    private void storeUnlessBelowWrongFloor(KeyRequest report, QueryResult result) {
        WriteInfo info = KeyState.of(result.getLatest().toRecord()).getWriteInfo();
        if (!info.admitsReport(report.getRecord().getVersion())
                && ResetEventTime.hasWrongFloor(info, timeAdmission.getUpdateTime(now))) {
            new ProposalOperation(this).handleQueryResult(result);
        } else {
            timeAdmission.forgetWrongFloor(batch.getKey().getToken());
            storeReport(report);
        }
    }

    @Override
    boolean needsAllReplies(Version highestVersion, boolean belowPurgedRound) {
        return ResetEventTime.mayBeWrongFloor(highestVersion, timeAdmission.getUpdateTime(now))
                || (belowPurgedRound
                        && Objects.requireNonNull(newest).getEventTimeMillis()
                                > now.getEarliestMillis() - RECENT_REPORT_AGE_MILLIS);
    }

    @Override
    void handleMissedVotes(Version promise) {
        if (promise.isNone()) {
            repeatQuery();
        } else {
            new ProposalOperation(this).handleMissedVotes(promise);
        }
    }

    /** A replica with a lower purge fence may have accepted the first store. */
    @Override
    boolean isPossiblyApplied() {
        return newest != null;
    }

    /** A record that votes for an earlier report is blind, so its version is its floor. That may stem from wrong clocks. */
    @Override
    void handleSuperseded(RecordBuffer stored, Version version) {
        if (ResetEventTime.mayBeWrongFloor(version, timeAdmission.getUpdateTime(now))) {
            new ProposalOperation(this).repeatQuery();
        } else {
            ignoredCount = batch.countRequests();
            handleStored(stored);
        }
    }

    @Override
    void handleStored(RecordBuffer stored) {
        if (ignoredCount > 0) {
            context.ignoredReports().add(ignoredCount);
        }
        for (KeyRequest request = batch.getFirst(); request != null; request = request.next) {
            request.getRecord()
                    .setVersion(stored.getTimestampMicros(), stored.getWriteId(), stored.getExpiresAtMillis());
        }
        batch.complete();
    }
}
