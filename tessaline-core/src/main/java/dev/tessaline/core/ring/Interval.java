package dev.tessaline.core.ring;

/** A run of tokens that share one value. */
public record Interval<V>(TokenRange range, V value) {}
