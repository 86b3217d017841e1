package dev.tessaline.checker.conditional;

/**
 * The result of {@link KeyHistory#checkLinearizability}.
 *
 * @param description empty for a linearizable history; otherwise the call that no order admits, and the calls around it
 */
public record Verdict(Kind kind, String description) {
    /** Only {@link #LINEARIZABLE} passes a check. */
    public enum Kind {
        LINEARIZABLE,
        NOT_LINEARIZABLE,
        /** The search reached its limit without finding an order. That is usually a violation among many concurrent calls. */
        UNDECIDED
    }

    public boolean isLinearizable() {
        return kind == Kind.LINEARIZABLE;
    }
}
