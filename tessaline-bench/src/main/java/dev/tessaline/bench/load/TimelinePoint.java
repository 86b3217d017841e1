package dev.tessaline.bench.load;

/** The requests that completed in the interval that ended {@code seconds} after the creation of the generator. */
public record TimelinePoint(double seconds, long failureCount, LatencySummary latency) {}
