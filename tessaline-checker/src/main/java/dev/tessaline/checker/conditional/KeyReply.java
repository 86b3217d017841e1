package dev.tessaline.checker.conditional;

import org.jspecify.annotations.Nullable;

/** The reply to a {@link KeyCommand} that was executed. */
public sealed interface KeyReply {
    /** The reply of a GET or of a SET with GET. {@code value} is null for an absent key. */
    record Value(@Nullable String value) implements KeyReply {}

    /** The result of an INCRBY, the length after an APPEND, the count of a DEL or EXISTS, or 1 if a SET wrote and else 0. */
    record Numeric(long number) implements KeyReply {}

    /** The error of an INCRBY on a value that is no integer. */
    record NotAnInteger() implements KeyReply {}

    /** A success that tells nothing more: that of a SET without a condition, of a report, or of a DEL with an inexact count. */
    record Acknowledgement() implements KeyReply {}

    static KeyReply ofBoolean(boolean result) {
        return new Numeric(result ? 1 : 0);
    }
}
