package dev.tessaline.core.replication;

import dev.tessaline.core.store.ChangeHistory;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RequestId;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteInfo;
import dev.tessaline.core.time.TimeBounds;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The results of a batch's requests on one base, and the state in which they leave the key. They share one change. */
final class Evaluation {
    /** A batch ends once its requests have produced values of this size, since each takes a copy and stays in memory. */
    private static final int MAX_NEW_VALUE_BYTES = 2 * VersionedValue.MAX_VALUE_BYTES;

    /** {@code observed} is the state before the request. */
    private record Step(KeyState observed, boolean followsChange, UpdateResult result) {}

    private final List<Step> steps;
    private final @Nullable VersionedValue base;
    private final TimeBounds now;
    private KeyState state;
    private boolean changed;
    private boolean earlierAttempt;
    private boolean overwritten;

    /** Whether a query has shown that the key had the base, whatever becomes of the proposal. */
    private boolean baseSettled;

    private boolean refusesWrongFloor;
    private @Nullable RequestId requestId;
    private int ignoredReportCount;

    /** The version of the reads that follow a change. */
    private Version proposalBallot = Version.NONE;

    private Evaluation(List<Step> steps, @Nullable VersionedValue base, KeyState state, TimeBounds now) {
        this.steps = steps;
        this.base = base;
        this.state = state;
        this.now = now;
    }

    /**
     * Applies {@code first} and the requests that follow it to {@code state}, which is that of {@code base}.
     *
     * @param divisibleBatch their batch, unless it must keep its requests
     */
    static Evaluation evaluate(
            KeyRequest first,
            @Nullable VersionedValue base,
            KeyState state,
            UpdateTime time,
            KeyQueue.@Nullable Batch divisibleBatch) {
        var evaluation = new Evaluation(new ArrayList<>(), base, state, time.now());
        long newValueBytes = 0;
        for (KeyRequest request = first; request != null; request = request.next) {
            KeyState newState = evaluation.applyRequest(request, time);
            byte[] value = newState == null || request.getKind() != KeyRequest.Kind.UPDATE ? null : newState.getValue();
            newValueBytes += value == null ? 0 : value.length;
            if (divisibleBatch != null && newValueBytes >= MAX_NEW_VALUE_BYTES) {
                divisibleBatch.postponeRequestsAfter(request);
            }
        }
        return evaluation;
    }

    /** Like {@link #evaluate}, for a batch of reports. Unless it {@code refusesWrongFloor}, any floor ignores them. */
    static Evaluation evaluateReports(
            KeyRequest first,
            @Nullable VersionedValue base,
            KeyState state,
            UpdateTime time,
            boolean refusesWrongFloor) {
        var evaluation = new Evaluation(new ArrayList<>(), base, state, time.now());
        evaluation.refusesWrongFloor = refusesWrongFloor;
        for (KeyRequest request = first; request != null; request = request.next) {
            var _ = evaluation.applyRequest(request, time);
        }
        return evaluation;
    }

    /** Returns the evaluation of requests that have had their results since their blind store. */
    static Evaluation ofBlindStore() {
        return new Evaluation(List.of(), null, KeyState.of(null), TimeBounds.UNKNOWN);
    }

    /** Returns the evaluation of an update whose request id the key's history has, with {@code reply}. */
    static Evaluation ofRecordedReply(long reply, KeyState state) {
        return new Evaluation(
                List.of(new Step(state, false, UpdateResult.ofNoChange(reply))), null, state, TimeBounds.UNKNOWN);
    }

    /** Returns these results without a change, for a key whose {@code present} state shows that they took effect. */
    Evaluation repeatOn(KeyState present) {
        var repetition = new Evaluation(steps, base, present, now);
        repetition.earlierAttempt = true;
        repetition.proposalBallot = proposalBallot;
        return repetition;
    }

    /**
     * Like {@link #repeatOn}, if a blind write has replaced the attempt or the record that beat it. The requests from the
     * first SET on do not depend on which, so they count as made just before that write. The others fail, apart from reads
     * of a settled base.
     */
    Evaluation repeatBeforeBlindWrite(KeyState present) {
        Evaluation repetition = repeatOn(present);
        repetition.overwritten = true;
        repetition.baseSettled = baseSettled;
        return repetition;
    }

    void markBaseSettled() {
        baseSettled = true;
    }

    boolean hasChange() {
        return changed;
    }

    boolean isOfEarlierAttempt() {
        return earlierAttempt;
    }

    int getIgnoredReportCount() {
        return ignoredReportCount;
    }

    /** Returns the timestamp that a ballot for the result must exceed. */
    long getMinBallotMicros() {
        return Math.max(state.getWriteInfo().floor().timestampMicros(), requestId == null ? 0 : requestId.timeMicros());
    }

    VersionedValue createProposal(Version ballot, Versions versions) {
        proposalBallot = changed ? ballot : proposalBallot;
        ChangeHistory history = state.getHistory();
        if (changed) {
            long reply = requestId == null ? 0 : steps.getFirst().result.number();
            history = history.withChange(new ChangeHistory.Change(ballot, requestId, reply), versions::isOwnBallot);
        }
        return state.toProposal(ballot, history);
    }

    /** Gives the requests from {@code first} on their results, once a quorum has {@code storedVersion} or a later one. */
    void setResults(KeyRequest first, Version storedVersion) {
        Version version = storedVersion.withoutPendingErasure();
        KeyRequest request = first;
        boolean unknown = overwritten;
        // Reads at the end may have left the batch.
        for (int index = 0; index < steps.size() && request != null; index++, request = request.next) {
            Step step = steps.get(index);
            unknown &= request.getKind() != KeyRequest.Kind.SET;
            if (!unknown || (request.isRead() && baseSettled && !step.followsChange)) {
                setResult(request, step, version);
            } else {
                request.refusal = new RequestException(
                        request.isRead() ? RequestException.Kind.NOQUORUM : RequestException.Kind.UNCERTAIN);
            }
        }
    }

    private void setResult(KeyRequest request, Step step, Version version) {
        RecordBuffer record = request.getRecord();
        if (request.isRead()) {
            KeyState observed = step.observed;
            record.setRecord(step.followsChange ? observed.toProposal(proposalBallot, observed.getHistory()) : base);
            request.setReadResult(observed.hasValue() ? record : null, now);
            return;
        }
        record.setVersion(version.timestampMicros(), version.writeId(), request.computeExpiresAtMillis(now));
        request.keyExisted = step.observed.hasValue();
        request.setUpdateResult(step.result);
        if (step.result.error() != null) {
            request.refusal = step.result.error();
        }
    }

    /** Returns the new state, or null if {@code request} changes nothing. */
    private @Nullable KeyState applyRequest(KeyRequest request, UpdateTime time) {
        UpdateResult result = switch (request.getKind()) {
            case GET -> UpdateResult.ofNoChange(0);
            case SET ->
                UpdateResult.ofChange(
                        state.withValue(request.getRecord().toValue(), request.computeExpiresAtMillis(now), time), 0);
            // An absent key gets a tombstone too, or a late report would revive it.
            case DELETE -> UpdateResult.ofChange(state.withoutValue(time), 0);
            case SET_NEWER -> applyReport(request, time);
            case UPDATE -> request.getUpdate().apply(state, time);
        };
        steps.add(new Step(state, changed, result));
        KeyState newState = result.newState();
        if (request.getRequestId() != null
                && (newState != null || (result.error() == null && !request.checksRequestId()))) {
            // Without an entry in the history, a repetition could meet another state and take effect.
            requestId = request.getRequestId();
            changed = true;
        }
        if (newState != null) {
            state = newState.applyExpiry(now);
            changed = true;
        }
        return newState;
    }

    private UpdateResult applyReport(KeyRequest request, UpdateTime time) {
        VersionedValue report = new EventTimeWrite(
                        request.getEventTimeMillis(), request.getRecord().toValue(), request.getExpiry())
                .toRecord(time.getMillis());
        WriteInfo info = state.getWriteInfo();
        if (info.admitsReport(report.version())) {
            return UpdateResult.ofChange(state.withReport(report), 0);
        }
        if (refusesWrongFloor && ResetEventTime.hasWrongFloor(info, time)) {
            return UpdateResult.ofError(ResetEventTime.describeWrongFloor(info));
        }
        ignoredReportCount += report.version().equals(info.floor()) ? 0 : 1;
        return UpdateResult.ofNoChange(0);
    }
}
