package dev.tessaline.simulator.client;

import dev.tessaline.checker.Outcome;
import dev.tessaline.checker.conditional.KeyCall;
import dev.tessaline.checker.conditional.KeyHistory;
import dev.tessaline.checker.conditional.KeyReply;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One client request and, once it is done, its result. */
public final class Call {
    private final List<Runnable> listeners = new ArrayList<>();
    private @Nullable Outcome outcome;
    private @Nullable RequestException failure;
    private int valueId;
    private boolean conditionalWrite;
    private String description = "a call";
    private final Map<String, Runnable> handlersByError = new HashMap<>();
    private KeyReply reply = new KeyReply.Acknowledgement();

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

    /** Makes the error {@code message} count as a success that {@code handler} records, because it depends on the key's state. */
    void acceptError(@Nullable String message, Runnable handler) {
        handlersByError.put(message, handler);
    }

    void completeWithFailure(RequestException cause) {
        Runnable handler = handlersByError.get(cause.getMessage());
        if (handler != null) {
            handler.run();
            complete(Outcome.OK);
            return;
        }
        failure = cause;
        complete(cause.getKind() == RequestException.Kind.UNCERTAIN ? Outcome.UNCERTAIN : Outcome.REFUSED);
    }

    /** Returns what a successful call told about its key. */
    public KeyReply getReply() {
        return reply;
    }

    void setReply(KeyReply reply) {
        this.reply = reply;
    }

    /** Records the outcome of this call, once it has one, as that of {@code keyCall}. */
    void recordOutcomeIn(KeyHistory history, KeyCall keyCall) {
        addListener(() -> {
            if (outcome == Outcome.OK) {
                history.recordReply(keyCall, reply);
            } else if (outcome == Outcome.REFUSED) {
                history.recordRefusal(keyCall);
            }
        });
    }

    @Override
    public String toString() {
        return "%s: %s"
                .formatted(description, failure == null ? outcome : failure.getKind() + " " + failure.getMessage());
    }

    /** Returns this call. */
    Call markConditionalWrite() {
        conditionalWrite = true;
        return this;
    }

    boolean isConditionalWrite() {
        return conditionalWrite;
    }

    void setDescription(String description) {
        this.description = description;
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
