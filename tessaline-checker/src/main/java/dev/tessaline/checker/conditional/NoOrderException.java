package dev.tessaline.checker.conditional;

/** The analysis or the search found no order that admits a call. */
final class NoOrderException extends Exception {
    final Verdict.Kind kind;
    final transient KeyCall call;

    NoOrderException(Verdict.Kind kind, KeyCall call, String reason) {
        super("%s: %s".formatted(reason, call), null, false, false);
        this.kind = kind;
        this.call = call;
    }
}
