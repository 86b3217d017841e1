package dev.tessaline.core.replication;

import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.store.ChangeHistory;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RequestId;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteInfo;
import dev.tessaline.core.time.TimeBounds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The results of a batch's requests on one base, and the state in which they leave the key. They share one change.
 *
 * <p>It retains no intermediate value but those that are results, for each of which its request has reserved memory. The
 * batch ends before a request that finds no room, and after one that reaches a limit of the work.
 */
final class Evaluation {
    /** A batch ends once its updates have read or produced values of this size, since each copies or decodes one. */
    private static final int MAX_PROCESSED_BYTES = 2 * VersionedValue.MAX_VALUE_BYTES;

    /** It also ends after this time, during which the loop serves no other key. Sizes do not predict the time of all updates. */
    private static final long MAX_DURATION_NANOS = Duration.ofMillis(10).toNanos();

    /** A batch that was within the limits at its first store must not miss them on a similar base. */
    private static final int INDIVISIBLE_LIMIT_FACTOR = 4;

    private static final KeyState NO_STATE = KeyState.of(null);
    private static final UpdateResult RETURNED_TO_SENDER =
            new UpdateResult(null, 0, null, new RequestException(RequestException.Kind.OVERLOADED));

    /**
     * @param hadValue whether the key had a value before the request
     * @param observed of a read, the state that it has found
     * @param result has no value in its state
     */
    private record Step(boolean hadValue, @Nullable KeyState observed, boolean followsChange, UpdateResult result) {}

    private final List<Step> steps;
    private @Nullable VersionedValue base;
    private final TimeBounds now;
    private KeyState state;
    private boolean changed;
    private boolean earlierAttempt;
    private boolean overwritten;
    private boolean settlement;
    private long retainedBytes;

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
     * @param divisibleBatch their batch, unless it must keep its requests. If it cannot, the result is a {@linkplain
     *     #ofSettlement settlement}.
     */
    @SuppressWarnings("ReferenceEquality") // Results that share an array share its memory.
    static Evaluation evaluate(
            KeyRequest first,
            @Nullable VersionedValue base,
            KeyState state,
            UpdateTime time,
            KeyQueue.@Nullable Batch divisibleBatch,
            Clock clock) {
        var evaluation = new Evaluation(new ArrayList<>(), base, state, time.now());
        int limitFactor = divisibleBatch == null ? INDIVISIBLE_LIMIT_FACTOR : 1;
        long endNanos = first.next == null ? 0 : clock.getTimeNanos() + limitFactor * MAX_DURATION_NANOS;
        long remainingBytes = (long) limitFactor * MAX_PROCESSED_BYTES;
        // The first request has reserved the memory of the base, and a SET that of its value.
        byte[] reservedValue = state.getValue();
        byte[] retainedValue = null;
        KeyRequest last = null;
        for (KeyRequest request = first; request != null; request = request.next) {
            if (last != null
                    && last.getKind() == KeyRequest.Kind.UPDATE
                    && (remainingBytes <= 0 || clock.getTimeNanos() - endNanos >= 0)) {
                return evaluation.endBatchAfter(last, divisibleBatch, state);
            }
            int oldBytes = getLength(evaluation.state.getValue());
            UpdateResult result =
                    request.isReturnedToSender() ? RETURNED_TO_SENDER : evaluation.computeResult(request, time);
            byte[] resultValue =
                    request.isRead() && result.error() == null ? evaluation.state.getValue() : result.value();
            // The results of a forwarded request are copied into a message.
            boolean hasRoom = resultValue == null
                    || (!request.isForwarded() && (resultValue == reservedValue || resultValue == retainedValue))
                    || request.tryReserveResultBytes(resultValue.length);
            if (!hasRoom && request.isForwarded()) {
                if (divisibleBatch == null) {
                    return ofSettlement(state);
                }
                request.returnToSender();
                result = RETURNED_TO_SENDER;
                resultValue = null;
            } else if (!hasRoom && last != null) {
                return evaluation.endBatchAfter(last, divisibleBatch, state);
            }
            if (resultValue != null && resultValue != retainedValue) {
                retainedValue = resultValue;
                evaluation.retainedBytes += resultValue.length;
            }
            evaluation.addStep(request, result);
            request.expectedResultBytes = getLength(resultValue);
            request.updatedValueBytes = Math.max(oldBytes, getLength(evaluation.state.getValue()));
            if (request.getKind() == KeyRequest.Kind.UPDATE) {
                remainingBytes -= request.updatedValueBytes;
            } else if (request.getKind() == KeyRequest.Kind.SET) {
                reservedValue = evaluation.state.getValue();
            }
            last = request;
        }
        return evaluation;
    }

    private Evaluation endBatchAfter(KeyRequest last, KeyQueue.@Nullable Batch divisibleBatch, KeyState baseState) {
        if (divisibleBatch == null) {
            return ofSettlement(baseState);
        }
        divisibleBatch.postponeRequestsAfter(last);
        return this;
    }

    private static int getLength(byte @Nullable [] value) {
        return value == null ? 0 : value.length;
    }

    /**
     * Returns an evaluation without a change and without results. Once a quorum has stored it, a query can rule out the
     * stored attempts of the batch, which may then be divided.
     */
    static Evaluation ofSettlement(KeyState state) {
        var evaluation = new Evaluation(List.of(), null, state, TimeBounds.UNKNOWN);
        evaluation.settlement = true;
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
            evaluation.addStep(request, evaluation.computeResult(request, time));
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
                List.of(new Step(state.hasValue(), null, false, UpdateResult.ofNoChange(reply))),
                null,
                state,
                TimeBounds.UNKNOWN);
    }

    /** Returns these results without a change, for a key whose {@code present} state shows that they took effect. */
    Evaluation repeatOn(KeyState present) {
        var repetition = new Evaluation(steps, base, present, now);
        repetition.earlierAttempt = true;
        repetition.proposalBallot = proposalBallot;
        return repetition;
    }

    /**
     * Like {@link #repeatOn}, if a blind write has replaced the attempt or the record that beat it. The requests from a
     * SET on do not depend on which, up to one that depends on the floor, so they count as made just before that write. The
     * others fail, apart from reads of a settled base.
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

    boolean isOverwritten() {
        return overwritten;
    }

    boolean isSettlement() {
        return settlement;
    }

    /** Returns the size of the values in the results. */
    long getRetainedBytes() {
        return retainedBytes;
    }

    /** Drops the values that no result needs, once the proposal has been created. */
    void releaseState() {
        state = NO_STATE;
        if (steps.stream().noneMatch(step -> step.observed != null && !step.followsChange)) {
            base = null;
        }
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
            unknown |= overwritten
                    && request.getKind() == KeyRequest.Kind.UPDATE
                    && request.getUpdate().dependsOnFloor();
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
        KeyState observed = step.observed;
        if (observed != null) {
            record.setRecord(step.followsChange ? observed.toProposal(proposalBallot, observed.getHistory()) : base);
            request.setReadResult(observed.hasValue() ? record : null, now);
            return;
        }
        record.setVersion(version.timestampMicros(), version.writeId(), request.computeExpiresAtMillis(now));
        request.keyExisted = step.hadValue;
        request.setUpdateResult(step.result);
        if (step.result.error() != null) {
            request.refusal = step.result.error();
        }
    }

    private UpdateResult computeResult(KeyRequest request, UpdateTime time) {
        return switch (request.getKind()) {
            case GET -> UpdateResult.ofNoChange(0);
            case SET ->
                UpdateResult.ofChange(
                        state.withValue(request.getRecord().toValue(), request.computeExpiresAtMillis(now), time), 0);
            // An absent key gets a tombstone too, or a late report would revive it.
            case DELETE -> UpdateResult.ofChange(state.withoutValue(time), 0);
            case SET_NEWER -> applyReport(request, time);
            case UPDATE -> request.getUpdate().apply(state, time);
        };
    }

    private void addStep(KeyRequest request, UpdateResult result) {
        KeyState newState = result.newState();
        steps.add(new Step(
                state.hasValue(),
                request.isRead() && result.error() == null ? state : null,
                changed,
                newState == null ? result : result.withState(NO_STATE)));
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
