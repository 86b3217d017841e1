package dev.tessaline.checker.conditional;

import dev.tessaline.checker.conditional.ValueTable.Value;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A call as the search sees it: the states that its reply admits, and its effect on them. For a call without a reply,
 * these are the states that it changes. {@link HistoryAnalysis} narrows the fields.
 */
final class Step {
    /** The change of a step. */
    sealed interface Effect {}

    record Keep() implements Effect {}

    /** Replaces the value. A DEL writes the absent value. */
    record Write(Value value, boolean expiring) implements Effect {}

    record Add(long amount) implements Effect {}

    record Append(String token) implements Effect {}

    /** Steps with equal signatures are interchangeable, apart from their times. */
    record Signature(Guard guard, Effect effect, boolean required) {}

    /** Null for an expiry. */
    final @Nullable KeyCall call;

    Guard guard;
    Effect effect;
    boolean required;

    /** The tick before which the step takes place, if it does. */
    long deadlineTick;

    /** The only SET, or else first APPEND, from which the value in this step's guard can stem, if there is one. */
    @Nullable
    Step source;

    /** The number of steps whose source this is. */
    int dependentCount;

    long lastDependentCallTick;

    @Nullable
    Step predecessor;

    boolean pipelined;

    /** Whether a guard mentions a value that may contain this step's value or token. */
    boolean observed;

    /** The index among the steps that have a deadline, in the order of the deadlines. */
    int index;

    Step(@Nullable KeyCall call, Guard guard, Effect effect) {
        this.call = call;
        this.guard = guard;
        this.effect = effect;
        this.required = call != null && call.isRequired();
        this.deadlineTick = call == null ? KeyCall.NEVER : call.replyTick;
    }

    /** Translates {@code call}, which is not excluded. */
    static Step create(KeyCall call, ValueTable values) throws NoOrderException {
        KeyCommand command = call.command;
        Guard absent = new Guard.Equal(values.absent);
        Effect effect = switch (command.type()) {
            case GET, EXISTS -> new Keep();
            case SET -> new Write(values.internValue(command.operand()), command.expiring());
            case DEL -> new Write(values.absent, false);
            case INCRBY -> new Add(Long.parseLong(command.operand()));
            case APPEND -> new Append(command.operand());
        };
        Guard condition = switch (command.condition()) {
            case NONE -> effect instanceof Add ? new Guard.Numeric(true) : new Guard.Any();
            case NX -> absent;
            case XX -> new Guard.Present();
            case IFEQ -> new Guard.Equal(values.internValue(command.expectedValue()));
        };
        return switch (call.reply) {
            case null -> new Step(call, condition, effect);
            case KeyReply.Acknowledgement _ -> new Step(call, condition, effect);
            case KeyReply.NotAnInteger _ -> new Step(call, new Guard.Numeric(false), new Keep());
            case KeyReply.Value(String text) -> {
                if ("".equals(text)) {
                    throw new NoOrderException(Verdict.Kind.NOT_LINEARIZABLE, call, "no call wrote an empty value");
                }
                Value value = values.internValue(text);
                yield new Step(call, new Guard.Equal(value), condition.admitsValue(value) ? effect : new Keep());
            }
            case KeyReply.Numeric(long number)
            when effect instanceof Add(long amount) ->
                new Step(
                        call,
                        number == amount ? new Guard.Zero() : new Guard.Equal(values.internNumber(number - amount)),
                        effect);
            case KeyReply.Numeric(long number)
            when effect instanceof Append(String token) ->
                new Step(call, new Guard.Length(number - token.length()), effect);
            case KeyReply.Numeric(long number)
            when number == 1 ->
                new Step(call, command.type() == KeyCommand.Type.SET ? condition : new Guard.Present(), effect);
            case KeyReply.Numeric(long number)
            when number == 0 && command.type() != KeyCommand.Type.SET -> new Step(call, absent, new Keep());
            case KeyReply.Numeric(long number)
            when number == 0 && condition instanceof Guard.Equal(Value value) ->
                new Step(call, value.isAbsent() ? new Guard.Present() : new Guard.Unequal(value), new Keep());
            case KeyReply.Numeric(long number)
            when number == 0 && condition instanceof Guard.Present -> new Step(call, absent, new Keep());
            case KeyReply.Numeric _ ->
                throw new NoOrderException(Verdict.Kind.NOT_LINEARIZABLE, call, "no state gives this reply");
        };
    }

    KeyCall getCall() {
        return Objects.requireNonNull(call);
    }

    Signature getSignature() {
        return new Signature(guard, effect, required);
    }
}
