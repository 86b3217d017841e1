package dev.tessaline.core.health;

/** How urgent a {@link Problem} is, most urgent first. */
public enum Severity {
    /** Requests fail. */
    CRITICAL,
    /** Requests succeed, but an operator should act. */
    WARNING,
    /** A state that is expected to end by itself, or that is part of a procedure. */
    NOTICE
}
