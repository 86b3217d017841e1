package dev.tessaline.core.replication;

import dev.tessaline.core.store.ChangeHistory;
import dev.tessaline.core.store.RequestId;
import dev.tessaline.core.store.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The stores of one batch that contained its changes and missed their votes. Another proposal may have taken any of
 * them as its base, so the batch must not be evaluated again before the key's {@link ChangeHistory} rules that out.
 * Reports need no such check, since they are idempotent.
 */
final class StoredAttempts {
    /** What a base shows of the attempts. */
    sealed interface Verdict {}

    /** The base contains the attempt of {@code evaluation}, or has overwritten it. */
    record Applied(Evaluation evaluation) implements Verdict {}

    record NotApplied() implements Verdict {}

    /** The history no longer reaches back to the attempts. */
    record Unknown() implements Verdict {}

    private record Attempt(Version version, Evaluation evaluation) {}

    /** In ascending order. */
    private final List<Attempt> attempts = new ArrayList<>();

    private @Nullable Version firstAccept;

    /** Whether no result depends on the base, so that the batch can be linearized just before any later blind write. */
    private boolean independentOfBase;

    void addBlindStore(Version version) {
        independentOfBase = true;
        attempts.add(new Attempt(version.withoutFlags(), Evaluation.ofBlindStore()));
    }

    void addAccept(Version ballot, Evaluation evaluation, boolean startsWithSet) {
        independentOfBase |= startsWithSet;
        firstAccept = firstAccept == null ? ballot : firstAccept;
        attempts.add(new Attempt(ballot, evaluation));
    }

    boolean isEmpty() {
        return attempts.isEmpty();
    }

    /** Returns whether there are attempts, and a record of {@code version} supersedes all of them. */
    boolean areBelow(Version version) {
        return !attempts.isEmpty() && version.withoutFlags().compareTo(attempts.getLast().version) > 0;
    }

    void clear() {
        attempts.clear();
        firstAccept = null;
        independentOfBase = false;
    }

    /** Judges the batch of {@code first} by {@code state}. A request id also covers the attempts of other coordinators. */
    Verdict judgeRequests(KeyRequest first, KeyState state) {
        ChangeHistory history = state.getHistory();
        for (Attempt attempt : attempts) {
            if (history.changes().stream().anyMatch(change -> change.ballot().equals(attempt.version))) {
                return new Applied(attempt.evaluation);
            }
        }
        RequestId requestId = first.getRequestId();
        if (requestId != null && first.checksRequestId()) {
            return new NotApplied();
        }
        if (requestId != null) {
            OptionalLong reply = state.findReply(requestId);
            if (reply.isPresent()) {
                return new Applied(Evaluation.ofRecordedReply(reply.getAsLong(), state));
            }
            return state.mayHideRequest(requestId) ? new Unknown() : new NotApplied();
        }
        if (attempts.isEmpty()) {
            return new NotApplied();
        }
        Attempt earliest = attempts.getFirst();
        if (independentOfBase && history.root().compareTo(earliest.version) >= 0) {
            return new Applied(earliest.evaluation);
        }
        boolean evicted = firstAccept != null && history.coveredAbove().compareTo(firstAccept) >= 0;
        boolean purged = state.getPurgedRound() >= earliest.version.timestampMicros();
        return evicted || purged ? new Unknown() : new NotApplied();
    }
}
