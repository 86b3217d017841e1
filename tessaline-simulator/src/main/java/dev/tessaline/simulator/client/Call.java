package dev.tessaline.simulator.client;

import dev.tessaline.checker.Outcome;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One client request and, once it is done, its result. */
public final class Call {
    private final List<Runnable> listeners = new ArrayList<>();
    private @Nullable Outcome outcome;
    private @Nullable RequestException failure;
    private int valueId;

    Call(int valueId) {
        this.valueId = valueId;
    }

    public boolean isDone() {
        return outcome != null;
    }

    public boolean isSuccessful() {
        return outcome == Outcome.OK;
    }

    /** Returns null until the call is done. A call whose coordinator crashes is UNCERTAIN. */
    public @Nullable Outcome getOutcome() {
        return outcome;
    }

    /** Returns the id of the value that was written or read, or {@link HistoryChecker#ABSENT}. */
    public int getValueId() {
        return valueId;
    }

    /** Runs {@code listener} when the call is done, which may be now. */
    public void addListener(Runnable listener) {
        if (isDone()) {
            listener.run();
        } else {
            listeners.add(listener);
        }
    }

    @Nullable
    RequestException getFailure() {
        return failure;
    }

    void completeWithFailure(RequestException cause) {
        failure = cause;
        complete(cause.getKind() == RequestException.Kind.UNCERTAIN ? Outcome.UNCERTAIN : Outcome.REFUSED);
    }

    void setValueId(int valueId) {
        this.valueId = valueId;
    }

    void complete(Outcome newOutcome) {
        if (outcome != null) {
            throw new CheckFailure(
                    Check.P3_REPLY_OUTCOME,
                    "a request was answered with %s and then %s".formatted(outcome, newOutcome));
        }
        outcome = newOutcome;
        listeners.forEach(Runnable::run);
    }
}
