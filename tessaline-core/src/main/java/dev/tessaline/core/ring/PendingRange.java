package dev.tessaline.core.ring;

/** A range that joins and leaves in progress move from {@code source} to {@code target}, both in {@code rack}. */
public record PendingRange(TokenRange range, int rack, NodeId source, NodeId target) {}
