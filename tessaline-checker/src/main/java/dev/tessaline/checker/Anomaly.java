package dev.tessaline.checker;

/** A {@link Violation} before its key and time are attached. */
record Anomaly(Violation.Kind kind, String description) {}
