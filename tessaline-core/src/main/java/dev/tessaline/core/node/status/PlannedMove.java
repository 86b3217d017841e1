package dev.tessaline.core.node.status;

/** What one node would receive if another departed: {@code rangeCount} ranges, {@code ringFraction} of all keys. */
public record PlannedMove(String sourceName, String targetName, int rangeCount, double ringFraction) {}
