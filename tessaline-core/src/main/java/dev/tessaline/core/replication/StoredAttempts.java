package dev.tessaline.core.replication;

import dev.tessaline.core.store.ChangeHistory;
import dev.tessaline.core.store.RequestId;
import dev.tessaline.core.store.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The stores of one batch that contained its changes and missed their votes. Another proposal may have taken any of
 * them as its base, so the batch must not be evaluated again before the key's {@link ChangeHistory} rules that out.
 * Reports need no such check, since they are idempotent.
 */
final class StoredAttempts {
    private static final int MAX_RETAINED_RESULT_BYTES = 1 << 20;

    /** What a base shows of the attempts. */
    sealed interface Verdict {}

    /** The base contains the attempt of {@code evaluation}. */
    record Applied(Evaluation evaluation) implements Verdict {}

    /** The base descends from a later blind write, which has erased whether an attempt took effect. */
    record Overwritten(Evaluation evaluation) implements Verdict {}

    record NotApplied() implements Verdict {}

    /** The history no longer reaches back to the attempts. */
    record Unknown() implements Verdict {}

    private record Attempt(Version version, Evaluation evaluation) {}

    /** In ascending order. */
    private final List<Attempt> attempts = new ArrayList<>();

    /**
     * The verdict on each change that has been seen since the first attempt, by its ballot. A ballot has one line of
     * ancestors, so a later history that shares a change inherits its verdict, however many changes have followed.
     */
    private final Map<Version, Verdict> verdicts = new HashMap<>();

    private @Nullable Version firstAccept;

    void addBlindStore(Version version) {
        attempts.add(new Attempt(version.withoutFlags(), Evaluation.ofBlindStore()));
    }

    void addAccept(Version ballot, Evaluation evaluation) {
        firstAccept = firstAccept == null ? ballot : firstAccept;
        attempts.add(new Attempt(ballot, evaluation));
        verdicts.put(ballot, new Applied(evaluation));
    }

    boolean isEmpty() {
        return attempts.isEmpty();
    }

    /** Returns whether the attempts must be dropped before another is added, since the requests have room for the results of one. */
    boolean retainsLargeResults() {
        return attempts.stream()
                        .mapToLong(attempt -> attempt.evaluation.getRetainedBytes())
                        .sum()
                > MAX_RETAINED_RESULT_BYTES;
    }

    /** Forgets the attempts if a settled record of {@code version} supersedes all of them, and returns whether it did. */
    boolean dropIfBelow(Version version) {
        if (attempts.isEmpty() || version.withoutFlags().compareTo(attempts.getLast().version) <= 0) {
            return false;
        }
        attempts.clear();
        verdicts.clear();
        firstAccept = null;
        return true;
    }

    /** Judges the batch of {@code first} by {@code state}. A request id also covers the attempts of other coordinators. */
    Verdict judgeRequests(KeyRequest first, KeyState state) {
        RequestId requestId = first.getRequestId();
        if (attempts.isEmpty()) {
            return requestId == null || first.checksRequestId() ? new NotApplied() : judgeRequestId(requestId, state);
        }
        ChangeHistory history = state.getHistory();
        List<Version> ballots =
                history.changes().stream().map(ChangeHistory.Change::ballot).toList();
        int knownIndex = 0;
        while (knownIndex < ballots.size() && !verdicts.containsKey(ballots.get(knownIndex))) {
            knownIndex++;
        }
        Verdict verdict = verdicts.get(knownIndex < ballots.size() ? ballots.get(knownIndex) : history.coveredAbove());
        if (requestId != null && !(verdict instanceof Applied)) {
            return first.checksRequestId() ? new NotApplied() : judgeRequestId(requestId, state);
        }
        if (verdict == null) {
            verdict = judgeUnrelatedHistory(history, state.getPurgedRound());
        }
        for (Version ballot : ballots.subList(0, knownIndex)) {
            verdicts.put(ballot, verdict);
        }
        return verdict;
    }

    private static Verdict judgeRequestId(RequestId requestId, KeyState state) {
        OptionalLong reply = state.findReply(requestId);
        if (reply.isPresent()) {
            return new Applied(Evaluation.ofRecordedReply(reply.getAsLong(), state));
        }
        return state.mayHideRequest(requestId) ? new Unknown() : new NotApplied();
    }

    /** Judges a history that has none of the changes in {@link #verdicts}. */
    private Verdict judgeUnrelatedHistory(ChangeHistory history, long purgedRound) {
        Attempt earliest = attempts.getFirst();
        if (history.root().compareTo(earliest.version) >= 0) {
            return new Overwritten(earliest.evaluation);
        }
        boolean evicted = firstAccept != null && history.coveredAbove().compareTo(firstAccept) >= 0;
        return evicted || purgedRound >= earliest.version.timestampMicros() ? new Unknown() : new NotApplied();
    }
}
