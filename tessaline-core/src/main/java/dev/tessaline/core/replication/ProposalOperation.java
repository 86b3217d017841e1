package dev.tessaline.core.replication;

import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.ClusterClock;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs a batch as a proposal of single-decree Paxos on the key's record, with versions as ballots. It takes over from
 * the operation that started the batch, and serves only that batch.
 *
 * <ol>
 *   <li>A query finds the <i>base</i>, on which the requests are evaluated. If they change nothing and no promise is
 *       open, they finish as a read does.
 *   <li>A prepare raises the promise of a store quorum to a ballot above the base, and reads the record again. Each
 *       store shares a replica with that quorum, so either the prepare sees it, or it loses that replica's vote.
 *   <li>The requests are evaluated on what the prepare found. An accept stores the result under the ballot, even an
 *       unchanged one, since the base may be a store that has missed its votes.
 * </ol>
 *
 * <p>Any round that misses its votes leads back to the query. Replicas merge such a store all the same, and another
 * proposal may adopt it, so {@link StoredAttempts} decides whether the requests have taken effect already.
 *
 * <p>Before its first store, a batch on a contended key goes to the {@link Forwarder} instead of preparing.
 */
final class ProposalOperation extends Operation {
    private final Operation predecessor;
    private final boolean reports;

    /** Whether the batch began with a conditional write, which it may have postponed since, and would get back. */
    private final boolean conditional;

    private final StoredAttempts attempts = new StoredAttempts();
    private final Contention contention;

    /** The first request without a result, if the reads before a blind store have theirs. */
    private @Nullable KeyRequest firstUnanswered;

    /** The highest promise that any reply has shown, also one from outside the query's quorum. */
    private Version highestPromise = Version.NONE;

    private Version ballot = Version.NONE;
    private boolean queriesValue;

    /** Whether a read could have returned what the query before the running prepare found. */
    private boolean querySettled;

    private boolean reportAccepted;
    private boolean forwardable = true;

    /** The results that the requests get if the running store succeeds. */
    private @Nullable Evaluation outcome;

    ProposalOperation(Operation predecessor) {
        super(predecessor.context, predecessor.batch);
        this.predecessor = predecessor;
        peerTimeMillis = predecessor.peerTimeMillis;
        reports = batch.getFirst().isReport();
        conditional = hasConditionalWrite();
        queriesValue = batch.getFirst().needsValue();
        contention = new Contention(context.contention(), batch.getFirst().queuedNanos);
    }

    /** Continues a batch whose blind store has missed its votes. The record of {@code firstWrite} has its
     * version. {@code promise} exceeds that, and so every later ballot does, or the store could still replace its own repetition.
     */
    void resumeBlindWrite(KeyRequest firstWrite, Version promise) {
        firstUnanswered = firstWrite;
        queriesValue = false;
        attempts.addBlindStore(firstWrite.getRecord().getVersion());
        handleMissedVotes(promise);
    }

    @Override
    @Nullable
    RecordBuffer getValueBuffer() {
        return queriesValue ? new RecordBuffer() : null;
    }

    /** A report comes here only after its blind store. */
    @Override
    boolean isPossiblyApplied() {
        return reports || !attempts.isEmpty();
    }

    @Override
    void handleQueryResult(QueryResult result) {
        raiseHighestPromise(result.getPromise());
        updateTime();
        if (!admitRequests(result)) {
            return;
        }
        Evaluation evaluation = evaluateRequests(result);
        if (evaluation == null) {
            return;
        }
        boolean open = highestPromise.outbids(result.getLatest().getVersion());
        if (!evaluation.hasChange() && !open) {
            finishWithoutChange(result, evaluation);
            return;
        }
        if (!canPropose()) {
            // A report has come here to be rejected by a record that this query has not found, so it is stored blind.
            predecessor.repeatQuery();
            return;
        }
        if (!open && !isPossiblyApplied() && !conditional && canStoreBlind(result)) {
            // The proposals that this batch has waited for are over, so it starts again as a blind write.
            batch.failBeforeStore();
            return;
        }
        if (shouldForward(result) && context.forwarder().tryForward(this)) {
            return;
        }
        boolean accepting = result.hasPartialProposal() && !context.versions().isOwnBallot(result.getPromise());
        Duration delay = (open ? !context.versions().isOwnBallot(highestPromise) : accepting)
                ? contention.getYieldDelay(highestPromise, open, rounds, getQueryDeadlineNanos())
                : null;
        if (delay != null) {
            rounds.getLoop().schedule(delay, this::repeatQuery);
        } else if (!needsUnloadedValue(result, evaluation)) {
            startPrepare(result, evaluation);
        }
    }

    /** A key is contended if this batch has lost a race, or while another coordinator's ballot leads cluster time. */
    private boolean shouldForward(QueryResult result) {
        RecordBuffer latest = result.getLatest();
        boolean followsOtherProposal = latest.getExtension().history() != null
                && isRecentProposal(latest)
                && !context.versions().isOwnBallot(latest.getVersion().withoutFlags());
        return forwardable
                && (followsOtherProposal || contention.hasLost())
                && !isPossiblyApplied()
                && !(result.includesValue() && latest.getValueLength() > Forwarder.MAX_VALUE_BYTES);
    }

    /** A future report keeps every ballot far ahead. Only the write time then tells when the proposal was made. */
    private boolean isRecentProposal(RecordBuffer proposal) {
        long leadMicros = proposal.getTimestampMicros() - now.latestMicros();
        if (leadMicros <= contention.getMaxLeadMicros()) {
            return leadMicros > 0;
        }
        long ageMicros = now.latestMicros()
                - proposal.getExtension().getWriteInfo(proposal.getVersion()).writeTimeMicros();
        return ageMicros < contention.getUsualLeadMicros() && ageMicros > -ClusterClock.TOLERANCE.toNanos() / 1000;
    }

    /** Takes the batch back from the {@link Forwarder}. No write of it has run, or can still run. */
    void continueLocally() {
        forwardable = false;
        repeatQuery();
    }

    private void finishWithoutChange(QueryResult result, Evaluation evaluation) {
        RecordBuffer latest = result.getLatest();
        boolean expired = !reports && latest.hasValue() && Expiry.isExpired(latest.getExpiresAtMillis(), now);
        // The reply to a write promises a majority of all nodes, the pending one of the third rack included.
        boolean acknowledges =
                reports || evaluation.isOfEarlierAttempt() || batch.getFirst().getRequestId() != null;
        outcome = evaluation;
        if (latest.isAbsent()
                || (result.isStoredByQuorum() && !expired && !(acknowledges && result.namesPendingNode()))) {
            handleStored(latest);
        } else if (latest.hasValue() && !result.includesValue()) {
            queryValue();
        } else if (result.isUnconfirmedReport() && !acknowledges) {
            confirmReport(result);
        } else {
            writeBack(
                    acknowledges ? StoreRound.Kind.ACKNOWLEDGED_WRITE_BACK : StoreRound.Kind.WRITE_BACK,
                    result,
                    expired);
        }
    }

    private void startPrepare(QueryResult result, Evaluation evaluation) {
        if (evaluation.hasChange() && !admitNewVersion()) {
            return;
        }
        long aboveMicros = Math.max(
                Math.max(result.getHighestTimestampMicros(), highestPromise.timestampMicros()),
                evaluation.getMinBallotMicros());
        // A ballot at cluster time would outbid the next of a series of late reports, and so on forever.
        long timeMicros = reports ? Long.MIN_VALUE : now.earliestMicros();
        ballot = context.versions()
                .createBallot(contention.startPrepare(
                        aboveMicros,
                        timeMicros,
                        rounds.getTimeNanos(),
                        evaluation.hasChange() && !reports && !startsWithSet()));
        raiseHighestPromise(ballot);
        RecordBuffer base = result.getLatest();
        querySettled = result.isSettled() && !(base.hasValue() && Expiry.isExpired(base.getExpiresAtMillis(), now));

        new PrepareRound(this, ballot, result).start();
    }

    /**
     * Continues with what the voters of the prepare hold. Since that need not be the queried record, frequent blind
     * writes cannot starve a proposal.
     */
    void handlePrepared(QueryResult result, @Nullable VersionedValue queried) {
        contention.finishPrepare(rounds.getTimeNanos());
        if (result.getHighestTimestampMicros() >= ballot.timestampMicros()) {
            if (!startsWithSet()) {
                contention.recordOvertakenBallot(rounds.getTimeNanos());
            }
            repeatQuery();
            return;
        }
        // A report that was sent after the prepare began may be older than a write that was acknowledged meanwhile.
        if (result.isUnconfirmedReport() && !result.hasRecord(queried)) {
            repeatQuery();
            return;
        }
        Evaluation evaluation = admitRequests(result) ? evaluateRequests(result) : null;
        if (evaluation == null || needsUnloadedValue(result, evaluation)) {
            return;
        }
        if (evaluation.hasChange()
                && querySettled
                && (queried == null ? result.getLatest().isAbsent() : result.hasRecord(queried))) {
            evaluation.markBaseSettled();
        }
        if (evaluation.getMinBallotMicros() >= ballot.timestampMicros()) {
            repeatQuery();
        } else if (!evaluation.hasChange() || admitNewVersion()) {
            startAccept(result, evaluation);
        }
    }

    private void startAccept(QueryResult result, Evaluation evaluation) {
        reportAccepted |= reports && evaluation.hasChange();
        outcome = evaluation;
        var record = new RecordBuffer();
        record.setRecord(evaluation.createProposal(ballot, context.versions()));
        evaluation.releaseState();
        if (evaluation.hasChange() && !reports) {
            attempts.addAccept(ballot, evaluation);
            for (KeyRequest request = batch.getFirst(); request != null; request = request.next) {
                request.recordAccept();
            }
        }
        getStoreRound().startAfterQuery(StoreRound.Kind.ACCEPT, record, result);
    }

    void handleFailedPrepare(Version promise) {
        contention.finishPrepare(rounds.getTimeNanos());
        handleMissedVotes(promise);
    }

    /** The next query may miss the replica that has this value, so it would not make room for it. */
    void handleLargePreparedValue(int valueBytes) {
        contention.finishPrepare(rounds.getTimeNanos());
        handleLargeValue(valueBytes);
    }

    @Override
    void handleMissedVotes(Version promise) {
        raiseHighestPromise(promise);
        contention.recordLoss();
        repeatQuery();
    }

    @Override
    void handleStored(RecordBuffer stored) {
        Evaluation evaluation = Objects.requireNonNull(outcome);
        if (evaluation.isSettlement()) {
            repeatQuery();
            return;
        }
        evaluation.setResults(getFirstUnanswered(), stored.getVersion());
        if (evaluation.getIgnoredReportCount() > 0) {
            context.ignoredReports().add(evaluation.getIgnoredReportCount());
        }
        for (KeyRequest request = batch.getFirst(); reports && request != null; request = request.next) {
            var _ = timeAdmission.countRefusal(request.refusal);
        }
        if (evaluation.isOverwritten()) {
            batch.completeAndRepeatReads();
        } else {
            batch.complete();
        }
    }

    /** Returns whether the requests can run at this feature level and time, or else ends or repeats this step. */
    private boolean admitRequests(QueryResult result) {
        RecordBuffer found = reports || result.getLatest().isAbsent() ? null : result.getLatest();
        if (!reports && !canPropose()) {
            batch.refuseRequests(request ->
                    request.getKind() == KeyRequest.Kind.UPDATE ? RequestException.createUpgradeError() : null);
            return false;
        }
        if (!isPossiblyApplied()) {
            return timeAdmission.admitBatch(batch, found, now);
        }
        if (now.isKnown() && !timeAdmission.hasRefusal(batch, found, now)) {
            return true;
        }
        rounds.getLoop().schedule(ClusterClock.UNKNOWN_TIME_RETRY_DELAY, this::repeatQuery);
        return false;
    }

    /** Returns the outcome of the requests on the base of {@code result}, or null if this step has been ended or repeated. */
    private @Nullable Evaluation evaluateRequests(QueryResult result) {
        VersionedValue base = result.getLatest().toRecord();
        KeyState state = result.toKeyState(base).applyExpiry(now);
        UpdateTime time = timeAdmission.getUpdateTime(now);
        StoredAttempts.Verdict verdict = attempts.judgeRequests(getFirstUnanswered(), state);
        if (verdict instanceof StoredAttempts.Applied(Evaluation earlier)) {
            return earlier.repeatOn(state);
        }
        if (verdict instanceof StoredAttempts.Overwritten(Evaluation earlier)) {
            if (firstUnanswered == null) {
                batch.postponeRequestsAfter(Objects.requireNonNull(findLastWrite()));
            }
            return earlier.repeatBeforeBlindWrite(state);
        }
        if (verdict instanceof StoredAttempts.Unknown) {
            batch.failAfterStore();
            return null;
        }
        // Every later record descends from a settled one, or from a later blind write.
        if (result.isSettled() && attempts.dropIfBelow(result.getLatest().getVersion())) {
            firstUnanswered = null;
        }
        if (getFirstUnanswered().needsValue() && state.hasValue() && !result.includesValue()) {
            queryValue();
            return null;
        }
        if (reports) {
            // Once the report may have been read, a floor above it is that of a concurrent write, whatever its clock
            // said.
            boolean exposed = reportAccepted || state.getHistory().root().equals(findNewestReport());
            if (!exposed && tryFailAsUncertain(state, time, result)) {
                return null;
            }
            return Evaluation.evaluateReports(batch.getFirst(), base, state, time, !exposed);
        }
        // A write whose lease has ended must leave the batch, or it would make all the others UNCERTAIN.
        if (attempts.retainsLargeResults()
                || (!attempts.isEmpty() && batch.hasAbandonedForwardedWrite(rounds.getTimeNanos()))) {
            return Evaluation.ofSettlement(state);
        }
        return Evaluation.evaluate(
                getFirstUnanswered(), base, state, time, isPossiblyApplied() ? null : batch, context.clock());
    }

    /** Ends a batch of reports below a wrong floor, if a blind write has erased whether their own store was read. */
    private boolean tryFailAsUncertain(KeyState state, UpdateTime time, QueryResult result) {
        Version root = state.getHistory().root();
        if (root.compareTo(findNewestReport()) < 0
                || !ResetEventTime.hasWrongFloor(state.getWriteInfo(), time)
                || !predecessor.getStoreRound().mayHaveExposedReport(root, result)) {
            return false;
        }
        timeAdmission.recordWrongFloor(batch.getKey().getToken());
        var failure = new RequestException(
                RequestException.Kind.UNCERTAIN,
                "the report may or may not have been applied before the last write: "
                        + ResetEventTime.describeWrongFloor(state.getWriteInfo()));
        batch.refuseRequests(_ -> failure);
        return true;
    }

    /** Returns whether the accept would store the base's value, which a new query must load first, and starts that. */
    private boolean needsUnloadedValue(QueryResult result, Evaluation evaluation) {
        boolean needed = !evaluation.hasChange() && result.getLatest().hasValue() && !result.includesValue();
        if (needed) {
            queryValue();
        }
        return needed;
    }

    private void queryValue() {
        queriesValue = true;
        repeatQuery();
    }

    private Version findNewestReport() {
        Version newest = batch.getFirst().getRecord().getVersion();
        for (KeyRequest request = batch.getFirst(); request != null; request = request.next) {
            newest = Version.max(newest, request.getRecord().getVersion());
        }
        return newest;
    }

    private boolean startsWithSet() {
        return getFirstUnanswered().getKind() == KeyRequest.Kind.SET;
    }

    private KeyRequest getFirstUnanswered() {
        return firstUnanswered != null ? firstUnanswered : batch.getFirst();
    }

    private void raiseHighestPromise(Version promise) {
        highestPromise = Version.max(highestPromise, promise);
    }
}
